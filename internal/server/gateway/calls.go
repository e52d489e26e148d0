package gateway

import (
	"slices"
	"strings"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "github.com/edgechase/edgechase/api/edgechase/v1"
	"github.com/edgechase/edgechase/internal/base/prefetch"
	"github.com/edgechase/edgechase/internal/base/rpcbatch"
)

const (
	// maxPostedBytes bounds the calls that are posted but not yet handled by the loop.
	// A larger call is posted alone.
	maxPostedBytes = 1 << 20
	// callOverheadBytes is the approximate size of a decoded call without its data.
	callOverheadBytes = 256
	// maxBatchCalls and maxBatchBytes limit the calls in one Post, which the loop cannot interrupt.
	maxBatchCalls = 64
	maxBatchBytes = 64 << 10
	// maxGroupCalls are decoded together, so that the cache misses of their transactions overlap.
	maxGroupCalls = 8
	// typicalCallBytes sizes the first allocation of a batch.
	typicalCallBytes = 32
	// maxLoopDecodedBytes is the largest call that the loop decodes. For a small one, that is faster than
	// to read the objects that another core has built. A large one would delay the loop.
	maxLoopDecodedBytes = 1 << 10
)

// postedCall is a call on its way to the loop.
type postedCall struct {
	encoded []byte
	decoded *pb.Call // nil until decodeCall
}

// decodeCall does nothing after its first success.
func (c *postedCall) decodeCall() error {
	if c.decoded != nil {
		return nil
	}
	call := pb.CallFromVTPool()
	if err := call.UnmarshalVTUnsafe(c.encoded); err != nil {
		return err
	}
	call.Label = strings.Clone(call.Label) // The transaction keeps it, and must not retain the request.
	c.decoded = call
	return nil
}

func makeMalformedError(cause error) error {
	return status.Errorf(codes.InvalidArgument, "malformed SessionRequest: %v", cause)
}

func (s *session) receiveRequests() error {
	var request rpcbatch.Message
	for {
		if err := s.stream.RecvMsg(&request); err != nil {
			return err
		}
		if err := s.postRequest(request); err != nil {
			// If the session has ended, this status is discarded.
			return makeMalformedError(err)
		}
	}
}

// postRequest posts the calls of request to the loop in batches.
func (s *session) postRequest(request rpcbatch.Message) error {
	calls := make([]postedCall, 0, min(len(request)/typicalCallBytes+1, maxBatchCalls))
	byteCount := 0
	_, err := request.VisitElements(func(element []byte) error {
		if len(calls) == maxBatchCalls || byteCount >= maxBatchBytes {
			if err := s.postCalls(calls, byteCount, len(request)); err != nil {
				return err
			}
			calls, byteCount = nil, 0
		}
		call := postedCall{encoded: element}
		if len(element) > maxLoopDecodedBytes {
			if err := call.decodeCall(); err != nil {
				return err
			}
			byteCount += len(call.decoded.GetKeys()) * callOverheadBytes // A key can cost the loop as much as a call.
		}
		calls = append(calls, call)
		byteCount += len(element)
		return nil
	})
	if err != nil {
		return err
	}
	return s.postCalls(calls, byteCount, len(request))
}

// postCalls blocks while the loop, the commits or the client are behind, which lets HTTP/2 flow
// control slow the client down.
func (s *session) postCalls(calls []postedCall, byteCount, requestBytes int) error {
	if err := s.outbox.waitForSpace(s.ctx, requestBytes); err != nil {
		return err
	}
	weight := int64(min(byteCount+(len(calls)+1)*callOverheadBytes, maxPostedBytes))
	if err := s.acquirePostedBytes(weight); err != nil {
		return err
	}
	if len(calls) == 0 {
		s.outbox.connection.uploads.pingedSession.Store(s)
		s.postPing(weight)
		return nil
	}
	s.loop.Post(func() {
		s.handleCalls(calls)
		if s.transactions != nil && s.transactions.IsBlocked() {
			s.transactions.NotifyWhenUnblocked(func() { s.postedBytes.Release(weight) })
		} else {
			s.postedBytes.Release(weight)
		}
	})
	return nil
}

// handleCalls runs on the loop.
func (s *session) handleCalls(calls []postedCall) {
	if s.transactions == nil {
		return
	}
	for _, posted := range calls {
		prefetch.LoadSlice(posted.encoded)
	}
	for group := range slices.Chunk(calls, maxGroupCalls) {
		if err := s.handleGroup(group); err != nil {
			s.end(makeMalformedError(err))
			s.closeTransactions(false) // A later call, such as a commit, may depend on the malformed one.
			return
		}
	}
}

// handleGroup handles all calls of group, or none if one is malformed.
func (s *session) handleGroup(group []postedCall) error {
	calls := make([]*pb.Call, 0, maxGroupCalls)
	for _, posted := range group {
		if err := posted.decodeCall(); err != nil {
			return err
		}
		calls = append(calls, posted.decoded)
	}
	s.transactions.PrefetchTxns(calls)
	for _, call := range calls {
		switch call.Operation {
		case pb.Operation_OPERATION_CANCEL, pb.Operation_OPERATION_RESUME, pb.Operation_OPERATION_SUSPEND:
		default:
			s.pendingCount++
		}
		s.transactions.HandleCall(call)
		call.ReturnToVTPool()
	}
	return nil
}
