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

func TestOnlyLateHeartbeatsExtendTheElectionTimeout(t *testing.T) {
	h := newProtocolHarness(t)
	lease := h.replica.table.lease
	lease.extendForPin(time.Second, func() {})
	h.applyProposals()
	require.Positive(t, lease.proposed)
	require.Zero(t, h.group.leaseExtension)

	for _, lease.heartbeatDelay = range []time.Duration{h.replica.cluster.Timers.Heartbeat, 0} {
		lease.reportExtension()
		require.Equal(t, lease.proposed, h.group.leaseExtension)
	}
}
