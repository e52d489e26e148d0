package gateway

import (
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"
)

// requestStream has a request of 1 MiB, and counts the bytes that are read.
type requestStream struct {
	grpc.ServerTransportStream
	readBytes chan int
}

func (requestStream) ReadMessageHeader(header []byte) error {
	copy(header, []byte{0, 0, 0x10, 0, 0})
	return nil
}

func (s requestStream) Read(byteCount int) (mem.BufferSlice, error) {
	s.readBytes <- byteCount + <-s.readBytes
	return nil, nil
}

func TestRefusalsAreDelayedForAClientWithoutBackoff(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		socket, _ := net.Pipe()
		connection, stream := newWatchedConnection(socket), requestStream{readBytes: make(chan int, 1)}
		stream.readBytes <- 0
		require.True(t, connection.requestCredits.TryAcquire(getConnectionRequestBytes()))
		ctx := grpc.NewContextWithServerTransportStream(peer.NewContext(t.Context(), &peer.Peer{Addr: connection.RemoteAddr()}), stream)
		handler, startTime := newRequestBudget(nil).wrapHandler(nil), time.Now()
		for range maxStreamsPerConnection + 1 {
			require.Zero(t, time.Since(startTime))
			_, err := handler(nil, ctx, nil, nil)
			require.Equal(t, codes.ResourceExhausted, status.Code(err))
		}
		require.Equal(t, refusalDelay, time.Since(startTime))
		require.Equal(t, 1<<20, <-stream.readBytes)
	})
}
