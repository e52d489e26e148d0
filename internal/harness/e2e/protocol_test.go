package e2e

import (
	"io"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	healthpb "google.golang.org/grpc/health/grpc_health_v1"
	reflectionpb "google.golang.org/grpc/reflection/grpc_reflection_v1"
	"google.golang.org/grpc/status"

	pb "github.com/edgechase/edgechase/api/edgechase/v1"
	"github.com/edgechase/edgechase/client"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/base/rpcbatch"
	"github.com/edgechase/edgechase/internal/engine"
)

// dialNode returns a plain gRPC connection to node 1.
func (f *fixture) dialNode(t *testing.T) *grpc.ClientConn {
	channel, err := grpc.NewClient(f.getAddress(1),
		grpc.WithTransportCredentials(credentials.NewTLS(f.loadOptions(t).TLS)),
		grpc.WithDefaultCallOptions(grpc.ForceCodecV2(rpcbatch.NewCodec())))
	require.NoError(t, err)
	t.Cleanup(func() { _ = channel.Close() })
	return channel
}

func (f *fixture) openSession(t *testing.T) pb.StoreService_SessionClient {
	session, err := pb.NewStoreServiceClient(f.dialNode(t)).Session(t.Context())
	require.NoError(t, err)
	return session
}

func makeFirstCall(handle uint64, key string) *pb.Call {
	return &pb.Call{Handle: handle, Begin: true, Operation: pb.Operation_OPERATION_LOCK_SHARED, Keys: [][]byte{[]byte(key)}}
}

// sendReads begins count transactions that read key, in one request.
func sendReads(t *testing.T, session pb.StoreService_SessionClient, firstHandle, count uint64, key string) {
	var request pb.SessionRequest
	for offset := range count {
		request.Calls = append(request.Calls, makeFirstCall(firstHandle+offset, key))
	}
	require.NoError(t, session.Send(&request))
}

func receiveReplies(t *testing.T, session pb.StoreService_SessionClient, count int) (replies []*pb.Reply) {
	for len(replies) < count {
		response, err := session.Recv()
		require.NoError(t, err)
		replies = append(replies, response.Replies...)
	}
	return replies
}

func testInvalidCalls(t *testing.T, f *fixture) {
	session := f.openSession(t)
	for expectedDetail, edit := range map[string]func(*pb.Call){
		"begin":     func(call *pb.Call) { call.Begin = false },
		"operation": func(call *pb.Call) { call.Operation = 99 },
		"priority":  func(call *pb.Call) { call.Priority = 256 },
		"label":     func(call *pb.Call) { call.Label = strings.Repeat("l", model.MaxLabelBytes+1) },
		"keys":      func(call *pb.Call) { call.Keys = nil },
		"keys[0]":   func(call *pb.Call) { call.Keys[0] = make([]byte, model.MaxKeyBytes+1) },
	} {
		call := makeFirstCall(1, "invalid")
		edit(call)
		require.NoError(t, session.Send(&pb.SessionRequest{Calls: []*pb.Call{call}}))
		reply := receiveReplies(t, session, 1)[0]
		require.Equal(t, pb.Outcome_OUTCOME_INVALID_ARGUMENT, reply.Outcome)
		require.Contains(t, reply.Detail, expectedDetail)
	}
	for _, request := range []*pb.GetOutcomeRequest{{FirstWriteKey: []byte("key")}, {TxnId: strings.Repeat("0", 24)}} {
		_, err := pb.NewStoreServiceClient(f.dialNode(t)).GetOutcome(t.Context(), request)
		require.Equal(t, codes.InvalidArgument, status.Code(err))
	}
}

func testInvalidMessages(t *testing.T, f *fixture) {
	for message, expectedCode := range map[string]codes.Code{
		"\x0a\x7f":     codes.InvalidArgument, // a truncated request
		"\x0a\x01\x08": codes.InvalidArgument, // a truncated call
		strings.Repeat("\x00", model.MaxMessageBytes+1): codes.ResourceExhausted,
	} {
		session := f.openSession(t)
		require.NoError(t, session.SendMsg(new(rpcbatch.Message(message))))
		_, err := session.Recv()
		require.Equal(t, expectedCode, status.Code(err), err)
	}
}

func testHalfClose(t *testing.T, f *fixture) {
	const callCount = 2000
	holder, session := beginWriter(t, f.store, "written", "half-close"), f.openSession(t)
	sendReads(t, session, 1, callCount, "half-close")
	require.NoError(t, session.CloseSend())
	f.waitForWaiters(t, callCount)
	require.NoError(t, holder.Commit(t.Context()))
	for _, reply := range receiveReplies(t, session, callCount) {
		require.Equal(t, "written", string(reply.Rows[0].Value))
	}
	_, err := session.Recv()
	require.ErrorIs(t, err, io.EOF)
}

func testSlowReader(t *testing.T, f *fixture) {
	const callCount = 32
	writer := f.store.Begin(client.TxnOptions{})
	require.NoError(t, writer.Put(t.Context(), "slow", make([]byte, client.MaxValueBytes)))
	require.NoError(t, writer.Commit(t.Context()))
	session := f.openSession(t)
	sendReads(t, session, 1, callCount, "slow")
	f.waitForStats(t, func(stats *engine.Stats) bool { return stats.OpenTransactions == callCount })

	f.store = f.connectTo(t, f.getAddress(1))
	require.Len(t, f.readValues(t, "slow")[0], client.MaxValueBytes, "other sessions of the node are served")
	sendReads(t, session, callCount+1, callCount, "slow")
	require.Len(t, receiveReplies(t, session, 2*callCount), 2*callCount)
}

func testHealthAndReflection(t *testing.T, f *fixture) {
	const serviceName = "edgechase.v1.StoreService"
	channel := f.dialNode(t)
	health, err := healthpb.NewHealthClient(channel).Check(t.Context(), &healthpb.HealthCheckRequest{Service: serviceName})
	require.NoError(t, err)
	require.Equal(t, healthpb.HealthCheckResponse_SERVING, health.Status)

	reflection, err := reflectionpb.NewServerReflectionClient(channel).ServerReflectionInfo(t.Context())
	require.NoError(t, err)
	require.NoError(t, reflection.Send(&reflectionpb.ServerReflectionRequest{
		MessageRequest: &reflectionpb.ServerReflectionRequest_FileContainingSymbol{FileContainingSymbol: serviceName},
	}))
	response, err := reflection.Recv()
	require.NoError(t, err)
	require.Len(t, response.GetFileDescriptorResponse().GetFileDescriptorProto(), 1)
}
