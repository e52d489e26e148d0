package client

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	pb "github.com/edgechase/edgechase/api/edgechase/v1"
	"github.com/edgechase/edgechase/internal/base/rpcbatch"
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

// scriptedSession returns one message from each RecvMsg.
type scriptedSession struct {
	grpc.ClientStream
	message rpcbatch.Message
}

func (s scriptedSession) RecvMsg(destination any) error {
	*destination.(*rpcbatch.Message) = s.message
	return nil
}

func TestEachPlacementOfOneResponseAnswersAPing(t *testing.T) {
	var batch rpcbatch.Queue
	c := &connection{identity: new(clusterIdentity)}
	s := newStream(c, nil)
	for _, isAvoided := range []bool{true, false} {
		s.roundTrips.recordPing()
		batch.AppendFields(&pb.SessionResponse{Placement: &pb.Placement{LoopCount: 1, ResumesSteps: true, Avoided: isAvoided}})
	}
	s.session = scriptedSession{message: batch.TakeMessages(nil)[0]}
	require.NoError(t, s.receiveResponse(new(rpcbatch.Message)))
	require.Empty(t, s.roundTrips.pingTimes)
	require.False(t, c.isAvoided.Load(), "the last placement applies")
}
