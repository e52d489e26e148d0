package sim

import (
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
