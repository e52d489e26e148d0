package gateway

import (
	"bytes"
	"context"
	"encoding/binary"
	"log/slog"
	"net"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	pb "github.com/edgechase/edgechase/api/edgechase/v1"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/base/rpcbatch"
)

// stalledServer is a Server whose event loop runs no callback.
type stalledServer struct {
	*Server
	loop    queueingLoop
	address string
}

func startStalledServer(t *testing.T) *stalledServer { return startServerWithTimeout(t, time.Hour) }

func startServerWithTimeout(t *testing.T, sessionTimeout time.Duration) *stalledServer {
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	loop := queueingLoop{ordinary: make(chan func(), 4096), urgent: make(chan func(), 4096)}
	server := NewServer(Options{Loops: []Loop{loop}, ShardCount: 1, SessionTimeout: sessionTimeout, Logger: slog.New(slog.DiscardHandler)})
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(server.Stop)
	return &stalledServer{server, loop, listener.Addr().String()}
}

func (s *stalledServer) dialServer(t *testing.T) *grpc.ClientConn {
	channel, err := grpc.NewClient(s.address,
		grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithDefaultCallOptions(grpc.ForceCodecV2(rpcbatch.NewCodec())))
	require.NoError(t, err)
	t.Cleanup(func() { _ = channel.Close() })
	return channel
}

// repeatEncoding returns as many copies of the encoding of message as fit in half of model.MaxMessageBytes.
func repeatEncoding(t *testing.T, message proto.Message) []byte {
	encoded, err := proto.Marshal(message)
	require.NoError(t, err)
	return bytes.Repeat(encoded, model.MaxMessageBytes/2/len(encoded))
}

func measureAllocatedBytes(run func()) uint64 {
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	run()
	runtime.ReadMemStats(&after)
	return after.TotalAlloc - before.TotalAlloc
}

func TestOversizedListsOfACallAreNotDecoded(t *testing.T) {
	last, err := (&pb.Call{Handle: 7, Label: "last"}).MarshalVT()
	require.NoError(t, err)
	call, encoded := new(pb.Call), append(repeatEncoding(t, &pb.Call{Keys: [][]byte{{1}}, Writes: []*pb.Write{{}}, Steps: []*pb.Step{{}}}), last...)
	require.NoError(t, decodeCall(encoded, call))
	for _, elementCount := range []int{len(call.Keys), len(call.Writes), len(call.Steps)} {
		require.Equal(t, model.MaxTxnLocks+1, elementCount)
	}
	require.EqualValues(t, 7, call.Handle)
	require.Equal(t, "last", call.Label)
}

func TestOversizedKeysOfGetRowsAreNotDecoded(t *testing.T) {
	var request pb.GetRowsRequest
	encoded := repeatEncoding(t, &pb.GetRowsRequest{Keys: [][]byte{{1}}})
	require.NoError(t, decodeRequest(encoded, &request))
	require.Equal(t, model.MaxTxnLocks+1, len(request.Keys))
}

func TestCallsOfTheFirstBulkRequestAreNotDecoded(t *testing.T) {
	stream, err := pb.NewStoreServiceClient(startStalledServer(t).dialServer(t)).SendBulkCalls(t.Context())
	require.NoError(t, err)
	request := rpcbatch.Message(repeatEncoding(t, &pb.SendBulkCallsRequest{Calls: []*pb.Call{{}}}))
	allocatedBytes := measureAllocatedBytes(func() {
		require.NoError(t, stream.SendMsg(&request))
		_, err = stream.CloseAndRecv()
	})
	require.Equal(t, codes.InvalidArgument, status.Code(err))
	require.Less(t, allocatedBytes, uint64(10*len(request)))
}

func TestRestoreRequestsAreChargedUntilTheirShardAnswers(t *testing.T) {
	server := startStalledServer(t)
	service := pb.NewRestoreServiceClient(server.dialServer(t))
	request := &pb.RestoreShardRequest{
		State: &pb.RestoreState{Run: 1, Phase: pb.RestorePhase_RESTORE_PHASE_LOADING},
		Rows:  append(binary.AppendUvarint([]byte("\x01k"), model.MaxValueBytes), make([]byte, model.MaxValueBytes)...),
	}
	for range getConnectionRequestBytes()/model.MaxValueBytes + 1 {
		ctx, cancel := context.WithCancel(t.Context())
		errs := make(chan error, 1)
		go func() {
			_, err := service.RestoreShard(ctx, request)
			errs <- err
		}()
		select {
		case <-server.loop.ordinary:
			cancel()
			require.Equal(t, codes.Canceled, status.Code(<-errs))
		case err := <-errs:
			cancel()
			require.Equal(t, codes.ResourceExhausted, status.Code(err))
			return
		}
	}
	require.Fail(t, "the node accepted more than a connection's share of the requests")
}

func TestStopClosesAConnectionThatHasSentNothing(t *testing.T) {
	server := startStalledServer(t)
	connection, err := new(net.Dialer).DialContext(t.Context(), "tcp", server.address)
	require.NoError(t, err)
	defer func() { _ = connection.Close() }()
	_, err = connection.Read(make([]byte, 1)) // The server's SETTINGS frame shows that its handshake has begun.
	require.NoError(t, err)
	startTime := time.Now()
	server.Stop()
	require.Less(t, time.Since(startTime), time.Minute) // gRPC's own handshake timeout is two minutes.
}
