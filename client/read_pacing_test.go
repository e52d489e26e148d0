package client

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestUnpacedReadIsRepeatedOnceItsEstimateIsLarge(t *testing.T) {
	const largeBytes = MaxValueBytes
	for name, test := range map[string]struct {
		initialBytes, sampleBytes int
		result                    error
		expectedCalls             []int
	}{
		"behind large responses":  {0, largeBytes, ErrUnavailable, []int{0, largeBytes}},
		"behind small responses":  {0, 1, ErrUnavailable, []int{0}},
		"paced from its start":    {largeBytes, largeBytes, ErrUnavailable, []int{largeBytes}},
		"of an expired snapshot":  {0, largeBytes, ErrSnapshotExpired, []int{0}},
		"with a successful reply": {0, largeBytes, nil, []int{0}},
	} {
		var windows uploadWindows
		var size sizeEstimate
		var calls []int
		size.addSample(test.initialBytes)
		err := windows.runEstimatedRead(t.Context(), size.getBytes, func(expectedBytes int) error {
			calls = append(calls, expectedBytes)
			size.addSample(test.sampleBytes)
			return test.result
		})
		require.ErrorIs(t, err, test.result, name)
		require.Equal(t, test.expectedCalls, calls, name)
	}
}
