package shard

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestGrowingPinsWaitForAtMostTwoLeaseExtensions(t *testing.T) {
	h := newProtocolHarness(t)
	waitCount := 0
	for _, pinDuration := range []time.Duration{320 * time.Millisecond, 650 * time.Millisecond, 1100 * time.Millisecond} {
		isExtended := false
		h.replica.table.lease.extendForPin(pinDuration, func() { isExtended = true })
		if !isExtended {
			waitCount++
			h.applyProposals()
		}
		require.True(t, isExtended, "pin of %v", pinDuration)
	}
	require.Equal(t, 2, waitCount)
}
