package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/config"
)

func TestLeaderBehindABlackHoleIsReplacedInTime(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		stolenPercent int // 40 gives the leader a timeout extension.
		isOutgoing    bool
		// hasFallback delays the campaigns of both followers, as on slow nodes.
		hasFallback bool
	}{{0, false, false}, {0, true, false}, {40, false, false}, {40, true, false}, {0, false, true}, {40, true, true}} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			t.Parallel()
			r, voters := startStarvedShard(t, test.stolenPercent)
			for _, follower := range voters[1:] {
				follower.loops[0].engine.Replication().SetDraining(test.hasFallback)
			}
			faultyNodes, endFault := r.faults.blockDirections(voters[0], test.isOutgoing)
			heal, startTime := r.faults.trackFault("black-hole", faultyNodes, endFault), r.now
			require.True(t, r.pollUntil(5*time.Second, func() bool { return isServedByAny(voters[1:], 0) }))
			require.Less(t, r.now-startTime, config.MaxBreakTime-350*time.Millisecond)
			heal()
			r.runFor(2 * config.MaxBreakTime)
			require.Empty(t, r.violations)
		})
	}
}
