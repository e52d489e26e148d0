package client_test

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	pb "github.com/edgechase/edgechase/api/edgechase/v1"
	"github.com/edgechase/edgechase/client"
)

// fakeNode grants every lock, unless a test intercepts the call. It produces the races
// and lost replies that a real cluster, as in package e2e, reaches only by chance.
type fakeNode struct {
	pb.UnimplementedStoreServiceServer

	// intercept may edit the default reply, or return nil to drop it.
	intercept func(call *pb.Call, reply *pb.Reply) *pb.Reply
	outcome   atomic.Int32 // answer of GetOutcome
	clusterID string
	// leaders has the leader of each shard. If it is empty, there is one shard, whose leader is unknown.
	leaders []*fakeNode
	// isOldRelease makes the node report that it cannot resume pipelined calls.
	isOldRelease                 bool
	initialCreditCount           uint32
	reservedIDs, bulkReservedIDs *pb.ReservedIDs
	// bulkCalls, unless it is nil, receives the calls of SendBulkCalls. They get no reply.
	bulkCalls chan *pb.Call
	// lateReply, unless it is nil, is part of the next response.
	lateReply atomic.Pointer[pb.Reply]

	address     string
	server      *grpc.Server
	pause       sync.RWMutex
	isDraining  atomic.Bool
	isIsolated  atomic.Bool
	isAvoided   atomic.Bool
	beginCount  atomic.Uint64
	streamCount atomic.Int64
	pingCount   atomic.Uint64
	// backlogCount is the number of queued calls that the last ping has reported.
	backlogCount atomic.Uint32
	// resumes has the *pb.Resume of each resumed handle, and committedResumes those that have committed, by transaction ID.
	resumes          sync.Map
	committedResumes sync.Map

	hasHadStream, isFirstStreamClosed atomic.Bool
}

// fakeHostCount gives each fakeNode its own loopback host. On a shared one, it could get the
// port of a stopped node, and count the redials of that test's client as its own connections.
var fakeHostCount atomic.Uint32

// start serves on a new address, or again on the previous one.
func (n *fakeNode) start(t testing.TB) {
	if n.address == "" {
		index := fakeHostCount.Add(1)
		n.address, n.clusterID = fmt.Sprintf("127.1.%d.%d:0", byte(index>>8), byte(index)), cmp.Or(n.clusterID, t.Name())
	}
	listener, err := net.Listen("tcp", n.address)
	require.NoError(t, err)
	server := grpc.NewServer()
	n.address, n.server = listener.Addr().String(), server
	pb.RegisterStoreServiceServer(server, n)
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(server.Stop)
}

func (n *fakeNode) Session(stream pb.StoreService_SessionServer) error {
	n.streamCount.Add(1)
	defer n.streamCount.Add(-1)
	if !n.hasHadStream.Swap(true) {
		defer n.isFirstStreamClosed.Store(true)
	}
	for {
		request, err := stream.Recv()
		if err != nil {
			return err
		}
		if err := stream.Send(n.answerRequest(request)); err != nil {
			return err
		}
	}
}

func (n *fakeNode) SendBulkCalls(stream pb.StoreService_SendBulkCallsServer) error {
	for {
		request, err := stream.Recv()
		if err != nil {
			return err
		}
		for _, call := range request.Calls {
			select {
			case n.bulkCalls <- call:
			case <-stream.Context().Done():
			}
		}
	}
}

func (n *fakeNode) answerRequest(request *pb.SessionRequest) *pb.SessionResponse {
	n.pause.RLock()
	defer n.pause.RUnlock()
	response := &pb.SessionResponse{Draining: n.isDraining.Load()}
	if reply := n.lateReply.Swap(nil); reply != nil {
		response.Replies = append(response.Replies, reply)
	}
	if len(request.Calls) == 0 {
		response.Placement = &pb.Placement{
			LoopCount: 1, ShardCount: uint32(max(len(n.leaders), 1)), ClusterId: n.clusterID, Timestamp: 1, Isolated: n.isIsolated.Load(),
			ReservedIds: n.reservedIDs, BulkReservedIds: n.bulkReservedIDs, Avoided: n.isAvoided.Load(), ResumesSteps: !n.isOldRelease,
			InitialCreditCount: n.initialCreditCount,
		}
		if shard := slices.Index(n.leaders, n); shard >= 0 {
			response.Placement.ServingShards = []uint32{uint32(shard)}
		}
		if n.bulkCalls != nil {
			response.Placement.SessionId = 1
		}
		n.pingCount.Add(1)
		for _, backlog := range request.Backlogs {
			n.backlogCount.Store(backlog.CallCount)
		}
	}
	for _, call := range request.Calls {
		if reply := n.answerCall(call); reply != nil {
			response.Replies = append(response.Replies, reply)
		}
	}
	return response
}

func (n *fakeNode) answerCall(call *pb.Call) *pb.Reply {
	reply := &pb.Reply{Handle: call.Handle}
	if call.Begin {
		reply.Age = n.beginCount.Add(1)
		reply.TxnId = fmt.Sprintf("%024x", reply.Age)
		if call.Age != 0 {
			reply.Age = call.Age
		}
	}
	for _, key := range call.Keys {
		reply.Rows, reply.ResumeState = append(reply.Rows, &pb.Row{Value: key, Exists: true}), []byte("grant")
	}
	if call.Resume != nil && call.Begin {
		n.resumes.Store(call.Handle, call.Resume)
		reply.TxnId = call.Resume.TxnId
	}
	if call.Operation == pb.Operation_OPERATION_COMMIT {
		reply.Outcome = pb.Outcome_OUTCOME_COMMITTED
		if resume, isResumed := n.resumes.Load(call.Handle); isResumed {
			n.committedResumes.Store(resume.(*pb.Resume).TxnId, resume)
		}
	}
	if call.Operation == pb.Operation_OPERATION_RESUME {
		return nil
	}
	if n.intercept != nil {
		return n.intercept(call, reply)
	}
	return reply
}

func (n *fakeNode) GetOutcome(context.Context, *pb.GetOutcomeRequest) (*pb.GetOutcomeResponse, error) {
	return &pb.GetOutcomeResponse{Outcome: pb.Outcome(n.outcome.Load()), ClusterId: n.clusterID}, nil
}

func (n *fakeNode) ListLeaders(context.Context, *pb.ListLeadersRequest) (*pb.ListLeadersResponse, error) {
	response := new(pb.ListLeadersResponse)
	for _, leader := range n.leaders {
		response.ClientAddresses = append(response.ClientAddresses, leader.address)
	}
	return response, nil
}

func connectToFakes(t testing.TB, options client.Options, nodes ...*fakeNode) *client.Client {
	for _, node := range nodes {
		node.start(t)
		options.Addresses = append(options.Addresses, node.address)
	}
	store, err := client.Connect(t.Context(), options)
	require.NoError(t, err)
	t.Cleanup(store.Close)
	return store
}

func putRow(ctx context.Context, store *client.Client, options client.TxnOptions) error {
	return store.RunTransaction(ctx, options, func(txn *client.Txn) error { return txn.Put(ctx, "key", []byte("value")) })
}
