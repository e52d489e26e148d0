package replication

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/engine/wire"
)

func TestHeartbeatsThatOvertakeAProbeDoNotRepeatItsEntries(t *testing.T) {
	const entryBytes = 48 << 10
	c := newSettledCluster(t, 1, 3, 1)
	c.isLoadStopped = true
	c.runFor(time.Second)
	for _, node := range c.nodes {
		applier := &node.host.findReplica(0).applier
		applier.machine = entryFilter{applier.machine, entryBytes}
	}
	leader, sentBytes := c.findServingMachine(0), c.sentBytes
	lastIndex := leader.node.host.findReplica(0).log.memory.getLastIndex() + 1
	c.laneDelays[wire.LaneMain] = 2 * time.Second
	leader.node.runInput(func() {
		leader.node.host.HandleLinkReset(2)
		leader.node.host.HandleLinkReset(3)
		leader.group.Propose(make([]byte, entryBytes))
	})
	c.runFor(3 * time.Second)
	require.Less(t, c.sentBytes-sentBytes, 3*entryBytes, "each of two followers gets the entry once")
	c.waitUntil(5*time.Second, func() bool { return leader.node.host.findReplica(0).log.getCommitIndex() >= lastIndex })
	require.EqualValues(t, 1, c.sumStats().ElectionsWon)
}

// entryFilter is a StateMachine that ignores entries of entryBytes.
type entryFilter struct {
	StateMachine
	entryBytes int
}

func (m entryFilter) Apply(index uint64, data []byte) {
	if len(data) != m.entryBytes {
		m.StateMachine.Apply(index, data)
	}
}
