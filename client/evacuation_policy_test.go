package client

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/edgechase/edgechase/api/edgechase/v1"
)

// newBusyConnection returns a ready connection with one open transaction.
func newBusyConnection(t *testing.T, silence time.Duration) *connection {
	c := &connection{ctx: t.Context(), cancelUnaryCalls: func() {}, health: health{silence: silence}}
	c.streams = []*stream{newStream(c, nil)}
	c.streams[0].placement.Store(&pb.Placement{Timestamp: 1})
	c.streams[0].openCount.Add(1)
	c.isReady.Store(true)
	return c
}

func TestRepeatedStallsDoNotDelayAnEvacuationUntilLocksExpire(t *testing.T) {
	var suspects evacuator
	for index := range 10 {
		silent := newBusyConnection(t, 750*time.Millisecond)
		suspects.evacuateSuspects([]*connection{silent, newBusyConnection(t, 0)})
		require.True(t, silent.isEvacuated.Load(), "stall %d", index)
	}
}

func TestEvacuationBackoffEndsWithAFastAnswer(t *testing.T) {
	for roundTrip, isEvacuationExpected := range map[time.Duration]bool{time.Millisecond: true, 4*checkInterval + time.Millisecond: false} {
		synctest.Test(t, func(t *testing.T) {
			var suspects evacuator
			second, third := newBusyConnection(t, 0), newBusyConnection(t, 0)
			connections := []*connection{newBusyConnection(t, minEvacuationSilence), second, third}
			suspects.evacuateSuspects(connections)
			require.True(t, connections[0].isEvacuated.Load())
			for range 6 { // With the longer roundTrip, these pings overlap.
				time.Sleep(time.Microsecond)
				for range third.streams[0].takeMessages(nil, new(traffic)) {
					time.AfterFunc(roundTrip, third.streams[0].roundTrips.recordAnswer)
				}
				time.Sleep(checkInterval)
				if !isEvacuationExpected {
					third.streams[0].sendPing()
				}
			}
			second.health.silence = minEvacuationSilence
			suspects.evacuateSuspects(connections)
			require.Equal(t, isEvacuationExpected, second.isEvacuated.Load(), "round trip %v", roundTrip)
		})
	}
}

func TestRetiringNodeIsDialedAgainBesideAnIsolatedOneUnlessItIsIsolatedToo(t *testing.T) {
	for _, isIsolatedToo := range []bool{false, true} {
		isolated, retiring := newBusyConnection(t, 0), newBusyConnection(t, 0)
		isolated.streams[0].placement.Load().Isolated = true
		retiring.streams[0].placement.Load().Isolated, retiring.address = isIsolatedToo, "retiring"
		retiring.isRetiring.Store(true)
		connections := &pool{addresses: []string{retiring.address}, connections: []*connection{isolated, retiring}}
		connections.supersedeRetiringConnections()
		require.Equal(t, !isIsolatedToo, retiring.health.isSuperseded)
	}
}

// Each new connection to the isolated node would be evacuated and superseded at once.
func TestIsolatedNodeIsNotDialedAgainAtOnceBesideAnAvoidedOne(t *testing.T) {
	isolated, avoided := newBusyConnection(t, 0), newBusyConnection(t, 0)
	isolated.streams[0].placement.Load().Isolated, isolated.address = true, "isolated"
	avoided.isAvoided.Store(true)
	connections := &pool{addresses: []string{isolated.address}, connections: []*connection{isolated, avoided}}
	connections.evacuator.evacuateSuspects(connections.connections)
	require.True(t, isolated.isEvacuated.Load())
	connections.supersedeRetiringConnections()
	require.Empty(t, connections.idleAddresses)
}
