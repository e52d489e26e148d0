package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/model"
)

// hopLatency is long enough that all syncs and scheduling delays of one cycle add less than one hop.
const hopLatency = 15 * time.Millisecond

// hopCase is a ring in which member i holds a row on shard i, and waits for the next member's. The last member closes it.
type hopCase struct {
	size, victimIndex int
	// isFenced gives each member a second row, on a shard outside the ring.
	isFenced bool
	// isSimultaneous queues all waits before any probe arrives. Otherwise each wait's probes end before the next wait.
	isSimultaneous bool
	// hasRemoteCoordinator uses coordinatorNode instead of the leader of each member's first row.
	hasRemoteCoordinator bool
}

// countHops returns the sequential messages from the closing wait until the victim's rows are grantable on every shard.
func (c hopCase) countHops(s *script) int {
	formatKey := func(shard int) string { return fmt.Sprintf("{%d}ring", shard%c.size) }
	for _, n := range s.nodes { // Every node learns every route.
		s.waitUntil("a node to accept clients", n.acceptsClients)
		for shard := range scriptNodeCount {
			s.beginAttempt(n, 0).lockAndCommit(fmt.Sprintf("{%d}route%d", shard, n.id))
		}
	}
	members := make([]*attempt, c.size)
	for index := range members {
		coordinator, priority := model.NodeID(index+1), uint8(1)
		if c.hasRemoteCoordinator {
			coordinator = coordinatorNode
		}
		if index == c.victimIndex {
			priority = 0
		}
		members[index] = s.beginAttempt(s.getNode(coordinator), priority)
		s.acquireLocks(members[index], exclusive, formatKey(index))
		if c.isFenced {
			s.acquireLocks(members[index], exclusive, fmt.Sprintf("{5}extra%d", index))
		}
	}
	s.runFor(settleTime)
	for _, n := range s.nodes {
		n.extraSendLatency = hopLatency
	}
	for index, member := range members {
		if c.isSimultaneous {
			s.runFor(hopLatency / 30)
		} else {
			s.runFor(10 * hopLatency)
		}
		member.lockAndCommit(formatKey(index + 1))
	}
	s.waitForAbort()
	victim := members[c.victimIndex]
	s.waitUntil("the victim's rows to be grantable", func() bool {
		return !slices.ContainsFunc(s.locks.tables, func(t *trueTable) bool { return t.fences[victim.Txn] || t.grants[victim.Txn] != nil })
	})
	lifetime := s.now - s.locks.victims[victim.Txn].closeTime
	s.requireOutcome(model.OutcomeDeadlock, victim)
	return int((lifetime + hopLatency/4) / hopLatency)
}

func TestHopSurvey(t *testing.T) {
	for _, size := range []int{2, 3} {
		for _, f := range []bool{false, true} {
			for _, sim := range []bool{false, true} {
				for _, r := range []bool{false, true} {
					var hops []int
					for v := range size {
						res := collectScriptResult(t, 0, func(s *script) { hops = append(hops, hopCase{size, v, f, sim, r}.countHops(s)) }, func(w *world) { w.plan.maxLoopCount = 1 })
						require.Empty(t, res.Violations)
					}
					fmt.Println("size", size, "fenced", f, "simultaneous", sim, "remote", r, hops)
				}
			}
		}
	}
}
