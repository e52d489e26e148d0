package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/model"
)

// listKeysOnShards returns one key on each shard from 2 to shardCount-1.
func listKeysOnShards(shardCount int) (keys []string) {
	for shard := 2; shard < shardCount; shard++ {
		keys = append(keys, fmt.Sprintf("{%d}wide", shard))
	}
	return keys
}

func TestWideVictimCostsTwoReleaseNoticesPerShard(t *testing.T) {
	const shardCount = 50
	runScript(t, func(s *script) {
		notices := s.observeMessages(anyNode, anyNode, "releaseNotice")
		victim, survivor := s.closePair(listKeysOnShards(shardCount)...)
		s.requireOutcome(model.OutcomeDeadlock, victim)
		s.requireOutcome(model.OutcomeCommitted, survivor)
		s.runFor(time.Second)
		require.Len(s.t, notices.messages, 2*(shardCount-2))
	}, func(w *world) {
		w.cluster.ShardCount, w.plan.shardCount = shardCount, shardCount
		w.locks = newLockOracle(w)
	})
}

// Each shard in turn is the late one, so that the collector is among them.
func TestWideFenceOutlastsLateReleaseAndLeaderChange(t *testing.T) {
	for lateNode := model.NodeID(3); lateNode < coordinatorNode; lateNode++ {
		t.Run(fmt.Sprint("node=", lateNode), func(t *testing.T) {
			runScript(t, func(s *script) {
				releases := s.withholdMessages(anyNode, lateNode, "Release")
				victim, survivor := s.closePair(listKeysOnShards(scriptNodeCount - 1)...)
				s.requireOutcome(model.OutcomeDeadlock, victim)
				restart := s.startFault((*faultInjector).crashNode, 3+lateNode%4)
				s.runFor(2 * time.Second)
				s.requireWaiting(survivor)
				releases.deliverMessages()
				s.requireOutcome(model.OutcomeCommitted, survivor)
				restart()
			}, func(w *world) { w.cluster.Timers.Coordinator = 20 * time.Second })
		})
	}
}
