package main

import (
	"net"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	pb "github.com/edgechase/edgechase/api/edgechase/v1"
	"github.com/edgechase/edgechase/client"
)

// rowlessNode answers each call as a node does whose predecessor had committed that call: without rows.
type rowlessNode struct {
	pb.UnimplementedStoreServiceServer
}

func (rowlessNode) Session(stream pb.StoreService_SessionServer) error {
	for {
		request, err := stream.Recv()
		if err != nil {
			return err
		}
		response := &pb.SessionResponse{Placement: &pb.Placement{ResumesSteps: true, LoopCount: 1, ShardCount: 1, ReservedIds: &pb.ReservedIDs{Coordinator: 1, FirstSequence: 1, Count: 100}}}
		for _, call := range request.Calls {
			response.Replies = append(response.Replies, &pb.Reply{Handle: call.Handle, Outcome: pb.Outcome_OUTCOME_COMMITTED})
		}
		if err := stream.Send(response); err != nil {
			return err
		}
	}
}

func TestAssignmentWhoseRowsWereLostSucceeds(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	server := grpc.NewServer()
	pb.RegisterStoreServiceServer(server, rowlessNode{})
	go func() { _ = server.Serve(listener) }()
	defer server.Stop()
	store, err := client.Connect(t.Context(), client.Options{Addresses: []string{listener.Addr().String()}})
	require.NoError(t, err)
	defer store.Close()

	_, err = store.RunSteps(t.Context(), client.TxnOptions{}, client.Add(slotsKey, -1))
	require.ErrorIs(t, err, client.ErrRowsLost)
	require.NoError(t, assignSlot(t.Context(), store, booking{customer: "acme"}))
}
