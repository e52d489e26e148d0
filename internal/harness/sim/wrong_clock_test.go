package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/model"
)

const year = 365 * 24 * time.Hour

// requireCorrectTimestamps resolves a deadlock, and checks every hybrid logical clock against the true time.
func (s *script) requireCorrectTimestamps() {
	s.t.Helper()
	victim, survivor := s.closePair()
	s.requireOutcome(model.OutcomeDeadlock, victim)
	s.requireOutcome(model.OutcomeCommitted, survivor)
	trueTime := startWallTime + int64(s.now)
	require.InDelta(s.t, trueTime, victim.Txn.Sequence, float64(time.Second))
	for l := range s.listLoops {
		require.InDelta(s.t, trueTime, uint64(l.context.NextTimestamp()), float64(time.Second), "node %d", l.id)
	}
}

func TestOneWrongClockDoesNotMoveTimestamps(t *testing.T) {
	const resolverLeader, follower = 2, 3
	for _, wrongNode := range []model.NodeID{resolverLeader, follower, coordinatorNode} {
		for _, offset := range []time.Duration{year, -year} {
			for _, initialOffset := range []time.Duration{0, offset} {
				t.Run(fmt.Sprintf("node=%d,offset=%s,initial=%s", wrongNode, offset, initialOffset), func(t *testing.T) {
					runScript(t, func(s *script) {
						s.requireCorrectTimestamps()
						s.getNode(wrongNode).clock.wallStep = offset
						s.requireCorrectTimestamps()
						for _, inject := range []func(*faultInjector, *node) ([]*node, func()){
							isolateNode, (*faultInjector).crashNode, (*faultInjector).crashAllNodes,
						} {
							heal := s.startFault(inject, wrongNode)
							s.runFor(5 * time.Second)
							heal()
							s.runFor(3 * time.Second)
							s.requireCorrectTimestamps()
						}
					}, func(w *world) {
						w.plan.keepsClockSteps, w.recording.HasAlignedClocks = true, false
						w.getNode(wrongNode).clock.wallStep = initialOffset
					})
				})
			}
		}
	}
}
