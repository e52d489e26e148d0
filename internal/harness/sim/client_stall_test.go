package sim

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// The client has a backlog of about 8,000 transactions when it stalls.
func TestStalledClientDoesNotGetItsBacklogAdmitted(t *testing.T) {
	t.Parallel()
	const arguments = "--limit cpu --row-bytes 16 --target-rate 500 --load-percent 500 --seconds 3 --nodes 3 --shards 6 --loops 1 --client-stall-ms 3000"
	result := RunLoad(parseLoadCase(t, arguments), Options{}, nil)
	require.NoError(t, result.Err())
	require.Less(t, result.PeakDelayed, 500)
	require.Less(t, result.AdmittedInStall, 500)

	plain := RunLoad(parseLoadCase(t, arguments+" --no-credits"), Options{}, nil)
	require.Greater(t, plain.PeakDelayed, 5000)
	require.Less(t, plain.AdmittedInStall, 2000)
}
