package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/harness/knownissue"
)

// A lagging member keeps a quarter of its lag in flight, and the syncs of pins and fences wait behind that. See journal/lag-budget.md.
func TestOverloadedDisksDelayCyclesNoMoreThanInTheSeventhRelease(t *testing.T) {
	t.Parallel()
	result := RunLoad(parseLoadCase(t, "--limit shard --row-bytes 8000 --target-rate 250 --seconds 20"), Options{}, nil)
	require.NoError(t, result.Err())
	t.Logf("cycles: %+v", result.Cycles)
	knownissue.ExpectFailure(t, "An overload of the disks", func(t require.TestingT) {
		const seventhReleaseP99 = 49 * time.Millisecond // the worst of three seeds
		require.Less(t, result.Cycles.P99, seventhReleaseP99*11/10)
	})
}
