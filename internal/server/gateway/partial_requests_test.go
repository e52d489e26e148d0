package gateway

import (
	"context"
	"encoding/binary"
	"io"
	"net/http"
	"runtime"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "github.com/edgechase/edgechase/api/edgechase/v1"
	"github.com/edgechase/edgechase/internal/base/memorybudget"
	"github.com/edgechase/edgechase/internal/base/model"
)

// partialUploads are Session streams that each send all but the last byte of the largest request.
type partialUploads struct {
	partial               []byte
	sentCount, endedCount atomic.Int64
}

func newPartialUploads() *partialUploads {
	return &partialUploads{partial: append(binary.BigEndian.AppendUint32([]byte{0}, model.MaxMessageBytes), make([]byte, model.MaxMessageBytes-1)...)}
}

func (s *stalledServer) dialHTTP(t *testing.T) *http.ClientConn {
	transport := &http.Transport{Protocols: new(http.Protocols)}
	transport.Protocols.SetUnencryptedHTTP2(true)
	connection, err := transport.NewClientConn(t.Context(), "http", s.address)
	require.NoError(t, err)
	return connection
}

func (u *partialUploads) startUploads(t *testing.T, connection *http.ClientConn, streamCount int) {
	for range streamCount {
		body, upload := io.Pipe()
		context.AfterFunc(t.Context(), func() { _ = upload.Close() })
		request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, "http://localhost"+pb.StoreService_Session_FullMethodName, body)
		require.NoError(t, err)
		request.Header.Set("Content-Type", "application/grpc")
		go func() {
			if _, err := upload.Write(u.partial); err == nil {
				u.sentCount.Add(1)
			}
		}()
		go func() {
			if response, err := connection.RoundTrip(request); err == nil {
				u.endedCount.Add(1)
				_ = response.Body.Close()
			}
		}()
	}
}

// discardUrgentCallbacks keeps the urgent queue of the server's loop from filling.
func (s *stalledServer) discardUrgentCallbacks() {
	go func() {
		for {
			select {
			case <-s.loop.urgent:
			case <-s.lifetime.Done():
				return
			}
		}
	}()
}

func TestPartlyReceivedRequestsOfStreamsAreBounded(t *testing.T) {
	connectionCount, streamsPerConnection := memorybudget.Requests.GetBytes()/model.MaxMessageBytes/2+4, 2
	server := startStalledServer(t)
	server.discardUrgentCallbacks()
	uploads := newPartialUploads()
	for range connectionCount {
		uploads.startUploads(t, server.dialHTTP(t), streamsPerConnection)
	}
	require.Eventually(t, func() bool {
		return uploads.sentCount.Load()+server.service.uploadBudget.uploads.waiterCount.Load() == int64(connectionCount*streamsPerConnection)
	}, time.Minute, time.Millisecond)
	runtime.GC()
	runtime.GC() // The second one empties gRPC's buffer pools.
	var memory runtime.MemStats
	runtime.ReadMemStats(&memory)
	require.Less(t, memory.HeapAlloc, uint64(memorybudget.Requests.GetBytes()+2*model.MaxMessageBytes))
	require.Zero(t, uploads.endedCount.Load())

	stream, err := pb.NewStoreServiceClient(server.dialServer(t)).Session(t.Context())
	require.NoError(t, err)
	require.NoError(t, stream.Send(&pb.SessionRequest{Calls: []*pb.Call{{Keys: [][]byte{make([]byte, maxBatchRequestBytes/2)}}}}))
	callbackCount := connectionCount*streamsPerConnection + 3 // Each session opens; the batch is handled, and returns its credits.
	require.Eventually(t, func() bool { return len(server.loop.ordinary) == callbackCount }, time.Minute, time.Millisecond)
}

func TestStalledRequestEndsItsStreamOnlyIfAnotherWaits(t *testing.T) {
	shareCount := memorybudget.Requests.GetBytes() / connectionShareDivisor / model.MaxMessageBytes
	server := startServerWithTimeout(t, 3*time.Second)
	server.discardUrgentCallbacks()
	alone, contended, connection := newPartialUploads(), newPartialUploads(), server.dialHTTP(t)
	alone.startUploads(t, server.dialHTTP(t), 1)
	require.Eventually(t, func() bool { return alone.sentCount.Load() == 1 }, time.Minute, time.Millisecond)
	for index := range int64(shareCount + 1) {
		require.Zero(t, contended.endedCount.Load())
		contended.startUploads(t, connection, 1)
		require.Eventually(t, func() bool { return contended.sentCount.Load() > index }, time.Minute, time.Millisecond)
	}
	require.Eventually(t, func() bool { return contended.endedCount.Load() > 0 }, time.Minute, time.Millisecond)
	require.Zero(t, alone.endedCount.Load())
}

func TestSessionsBeyondTheLimitAreRefused(t *testing.T) {
	server := startStalledServer(t)
	require.True(t, server.service.sessionSlots.TryAcquire(computeSessionLimit(0)))
	stream, err := pb.NewStoreServiceClient(server.dialServer(t)).Session(t.Context())
	require.NoError(t, err)
	_, err = stream.Recv()
	require.Equal(t, codes.ResourceExhausted, status.Code(err))
}
