package client

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOverlappingPingsMeasureTheWholeRoundTrip(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const roundTrip, pingInterval = 300 * time.Millisecond, 70 * time.Millisecond
		var meter roundTripMeter
		for range 2 * roundTripRetention / pingInterval {
			meter.recordPing()
			time.AfterFunc(roundTrip, meter.recordAnswer)
			time.Sleep(pingInterval)
		}
		require.Equal(t, 2*roundTrip, meter.getSilenceTimeout(0))
	})
}
