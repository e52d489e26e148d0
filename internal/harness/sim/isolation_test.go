package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/model"
)

func cutOutgoingLinks(f *faultInjector, target *node) ([]*node, func()) {
	var heals []func()
	for _, peer := range f.nodes {
		if peer != target {
			heals = append(heals, f.network.cutLink(target, peer))
		}
	}
	return []*node{target}, func() {
		for _, heal := range heals {
			heal()
		}
	}
}

func TestNodeThatCannotSendReportsItsIsolation(t *testing.T) {
	runScript(t, func(s *script) {
		holder := s.beginHolding(0, exclusive, "{0}a")
		isIsolated := holder.connection.loop.engine.Coordinator().IsIsolated
		require.False(s.t, s.runUntil(3*time.Second, isIsolated))
		heal := s.startFault(cutOutgoingLinks, coordinatorNode)
		require.True(s.t, s.runUntil(600*time.Millisecond, isIsolated))
		heal()
		s.waitUntil("the end of the isolation", func() bool { return !isIsolated() })
		s.requireCommitOutcome(model.OutcomeCommitted, holder)
	})
}

func TestOnlyTheNodesOfAPartitionedZoneReportIsolation(t *testing.T) {
	runScript(t, func(s *script) {
		var holders []*attempt
		var loops []*eventLoop
		for _, n := range s.nodes {
			holder := s.beginAttempt(n, 0)
			s.acquireLocks(holder, exclusive, fmt.Sprintf("{1}key%d", n.id))
			holder.enableResume()
			holders, loops = append(holders, holder), append(loops, holder.connection.loop)
		}
		s.runFor(time.Second)
		heal := s.startFault((*faultInjector).partitionZone, 1)
		s.runFor(700 * time.Millisecond)
		for index, l := range loops {
			require.Equal(s.t, index%3 == 0, l.engine.Coordinator().IsIsolated(), "node %d", index+1)
		}
		s.runFor(2 * s.cluster.Timers.Coordinator)
		for _, holder := range holders {
			s.requireCommitOutcome(model.OutcomeCommitted, holder)
		}
		heal()
	}, func(w *world) {
		w.plan.zones = []string{"a", "b", "c"}
		w.assignZones()
	})
}
