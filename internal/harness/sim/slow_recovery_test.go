package sim

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/harness/knownissue"
)

func TestBacklogOfLargeReadsEndsAfterAnOverloadOfALink(t *testing.T) {
	t.Parallel()
	result := RunLoad(parseLoadCase(t, "--limit link --row-bytes 65536 --reads --target-rate 200 --load-percent 500 --seconds 3"), Options{}, nil)
	require.NotZero(t, result.Cycles.Count)
	require.Greater(t, result.Utilization, 0.5, "the limiting resource was mostly idle")
	knownissue.ExpectIntermittentFailure(t, "a backlog of large reads outlasts an overload", func(t require.TestingT) {
		require.NoError(t, result.Err())
	})
}
