package gateway

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"

	pb "github.com/edgechase/edgechase/api/edgechase/v1"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/coordinator"
)

// storeService implements pb.StoreServiceServer.
type storeService struct {
	pb.UnimplementedStoreServiceServer

	options      Options
	sessions     *registry
	budget       replyBudget
	uploadBudget *uploadBudget
	sessionSlots *semaphore.Weighted
	loopStates   [model.MaxLoopCount]loopState
	// isStopping tells the sessions that the node, not their client, has ended them.
	isStopping     atomic.Bool
	lastSessionID  atomic.Uint64
	unaryCallCount atomic.Int64
	stopped        <-chan struct{}
}

// computeSessionLimit lets the receive windows of all sessions and their bulk streams take half of memoryBytes.
func computeSessionLimit(memoryBytes int64) int64 {
	return max(memoryBytes/(4*receiveWindowBytes), 2*maxStreamsPerConnection)
}

// Session runs one stream until either end closes it.
func (s *storeService) Session(stream pb.StoreService_SessionServer) error {
	if !s.sessionSlots.TryAcquire(1) {
		return status.Errorf(codes.ResourceExhausted, "the node has %d sessions, the limit for its memory", computeSessionLimit(s.options.MemoryBytes))
	}
	defer s.sessionSlots.Release(1)
	client, _ := peer.FromContext(stream.Context())
	address := client.Addr.String()
	session := s.sessions.add(address, func(loopIndex int) *session {
		return openSession(stream, s, loopIndex)
	})
	defer s.sessions.remove(session)
	err := session.run(&s.isStopping)
	if code := status.Code(err); code == codes.InvalidArgument || code == codes.ResourceExhausted {
		s.options.Logger.Warn("closed a client session", "client", address, "error", err)
	}
	return err
}

// SendBulkCalls feeds the bulk input of a session.
func (s *storeService) SendBulkCalls(stream pb.StoreService_SendBulkCallsServer) error {
	sessionID, err := receiveSessionID(stream)
	if err != nil {
		return err
	}
	switch target := s.sessions.findSession(findConnection(stream.Context()), sessionID); {
	case target == nil:
		return status.Errorf(codes.NotFound, "session_id %d names no open session of this connection", sessionID)
	case target.hasBulkReceiver.Swap(true):
		return status.Errorf(codes.AlreadyExists, "session_id %d has already had a SendBulkCalls stream", sessionID)
	default:
		if err := target.receiveBulkCalls(stream); err != nil {
			return err
		}
		return stream.SendAndClose(new(pb.SendBulkCallsResponse))
	}
}

// receiveSessionID reads the first request of a SendBulkCalls stream, without decoding any call.
func receiveSessionID(stream pb.StoreService_SendBulkCallsServer) (uint64, error) {
	reader := getMessageReader(stream.Context())
	byteCount, err := readRequestSize(reader)
	if err != nil {
		return 0, err
	}
	if byteCount > maxUnchargedBytes {
		return 0, status.Errorf(codes.InvalidArgument, "the first request has %d bytes, expected only session_id", byteCount)
	}
	encoded, err := readRequest(reader, byteCount, func() {})
	if err != nil {
		return 0, err
	}
	var first pb.SendBulkCallsRequest
	otherFields, err := encoded.VisitElements(func([]byte) error { return errors.New("it has calls, expected only session_id") })
	if err == nil {
		err = first.UnmarshalVT(otherFields)
	}
	if err != nil {
		return 0, status.Errorf(codes.InvalidArgument, "the first request is invalid: %v", err)
	}
	return first.SessionId, nil
}

// GetOutcome resolves a commit whose reply was lost.
func (s *storeService) GetOutcome(ctx context.Context, request *pb.GetOutcomeRequest) (*pb.GetOutcomeResponse, error) {
	var txn model.TxnID
	if err := txn.UnmarshalText([]byte(request.TxnId)); err != nil {
		return nil, status.Errorf(codes.InvalidArgument, "txn_id %.32q is not 24 hexadecimal digits", request.TxnId)
	}
	key := string(request.FirstWriteKey)
	if key == "" || len(key) > model.MaxKeyBytes {
		return nil, status.Errorf(codes.InvalidArgument,
			"first_write_key has %d bytes, expected 1 to %d", len(key), model.MaxKeyBytes)
	}
	loop := s.options.Loops[txn.Sequence%uint64(len(s.options.Loops))]
	lookup := coordinator.LookupRequest{Txn: txn, FirstWriteKey: key, IsKeyShardOnly: request.KeyShardOnly}
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		lookup.Timeout = time.Until(deadline)
	}
	result, err := queryLoop(ctx, loop, func(done func(coordinator.LookupResult)) { loop.Coordinator().LookUpOutcome(lookup, done) })
	if err != nil {
		return nil, status.FromContextError(err).Err()
	}
	if result.Outcome != model.OutcomeCommitted && !s.options.IsTxnInHistory(txn) {
		result = coordinator.LookupResult{Outcome: model.OutcomeUnknown} // it may have committed in another history or cluster
	}
	return &pb.GetOutcomeResponse{
		Outcome: pb.Outcome(result.Outcome), FirstWriteExcluded: result.IsFirstWriteExcluded, ClusterId: s.options.ClusterID,
		ClusterHistory: s.options.GetClusterHistory(),
	}, nil
}

// ListLeaders returns the leaders that this node knows, without asking any other node.
func (s *storeService) ListLeaders(ctx context.Context, _ *pb.ListLeadersRequest) (*pb.ListLeadersResponse, error) {
	loop := s.options.Loops[0]
	leaders, err := queryLoop(ctx, loop, func(done func([]model.NodeID)) { done(loop.ListLeaderHints()) })
	if err != nil {
		return nil, status.FromContextError(err).Err()
	}
	cluster, response := s.options.GetCluster(), new(pb.ListLeadersResponse)
	for _, leader := range leaders {
		node, _ := cluster.FindNode(leader)
		response.ClientAddresses = append(response.ClientAddresses, node.ClientAddress)
	}
	return response, nil
}
