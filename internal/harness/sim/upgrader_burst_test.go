package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/harness/knownissue"
	"github.com/edgechase/edgechase/internal/storage/eventlog"
	"github.com/edgechase/edgechase/internal/verify"
)

// One event loop resolves all victims. With a hundredth of a server's speed, these stand for 100,000.
// It slows down once all wait, because on a server a request costs far less than a resolution.
func TestBurstOfUpgradersIsResolvedInTime(t *testing.T) {
	t.Parallel()
	const upgraderCount, slowdown = 1000, 100
	result := collectScriptResult(t, 0, func(s *script) {
		upgraders := make([]*attempt, upgraderCount)
		for index := range upgraders {
			upgraders[index] = s.beginHolding(0, shared, "{0}row")
		}
		waitCount := 0
		s.plan.inputCost, s.onRecord = time.Nanosecond, func(record *eventlog.Record) {
			if record.Type != eventlog.Wait {
				return
			}
			if waitCount++; waitCount == upgraderCount {
				s.plan.inputCost = slowdown * serverInputCost
			}
		}
		for _, upgrader := range upgraders {
			upgrader.lockAndCommit("{0}row")
		}
		s.runFor(30 * time.Second)
		s.requireVictimCount(upgraderCount - 1)
		t.Logf("the longest cycle took %v", s.costs.cost.LongestLifetime)
	})
	for _, violation := range result.Violations {
		require.Equal(t, verify.P3, violation.Promise)
	}
	knownissue.ExpectFailure(t, "A burst of upgraders outlasts 2 s", func(t require.TestingT) {
		require.Empty(t, result.Violations)
	})
}
