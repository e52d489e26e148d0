package credit

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestPauseAfterALargeValueFollowsTheCurrentDebt(t *testing.T) {
	const valueBytes = 2 << 20
	for debt, expectedPause := range map[float64]time.Duration{1: 8 * time.Second, 0.5: 500 * time.Millisecond, 0: 0} {
		pacer := debtPacer{level: MakeDebt(1)}
		pacer.addBytes(valueBytes, 0)
		pacer.level = MakeDebt(debt)
		var now time.Duration
		for pacer.isAhead(valueBytes, now) {
			now += time.Millisecond
		}
		require.InDelta(t, expectedPause, now, float64(20*time.Millisecond), "debt %v", debt)
	}
}
