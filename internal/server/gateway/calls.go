package gateway

import (
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "github.com/edgechase/edgechase/api/edgechase/v1"
	"github.com/edgechase/edgechase/internal/base/bufferpool"
	"github.com/edgechase/edgechase/internal/base/prefetch"
	"github.com/edgechase/edgechase/internal/base/rpcbatch"
	"github.com/edgechase/edgechase/internal/engine/coordinator"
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
	maxGroupCalls = 16
	// maxLoopDecodedBytes is the largest call that the loop decodes. For a small one, that is faster than
	// to read the objects that another core has built. A large one would delay the loop.
	maxLoopDecodedBytes = 1 << 10
)

// postedCall is a call on its way to the loop.
type postedCall struct {
	encoded []byte
	decoded *pb.Call // nil unless it exceeds maxLoopDecodedBytes
}

// callBatch is the calls of one Post.
type callBatch struct {
	calls     []postedCall
	byteCount int
	// request is set in its last batch. The calls of all its batches point into it.
	request rpcbatch.Message
}

// loopState is shared by the sessions of one loop, which owns it.
type loopState struct {
	servingShards servingShardCache
	// calls are empty outside of handleGroup.
	calls [maxGroupCalls]pb.Call
}

var callBatchPool = sync.Pool{New: func() any { return new(callBatch) }}

func (b *callBatch) release() {
	bufferpool.Release(b.request)
	clear(b.calls)
	*b = callBatch{calls: b.calls[:0]}
	callBatchPool.Put(b)
}

// decodeCall fills call, which must be empty.
func decodeCall(encoded []byte, call *pb.Call) error {
	encoded, err := truncateLists(encoded, call)
	if err == nil {
		err = call.UnmarshalVTUnsafe(encoded)
	}
	call.Label = strings.Clone(call.Label) // The transaction keeps it beyond the release of the request.
	return err
}

func makeMalformedError(cause error) error {
	return status.Errorf(codes.InvalidArgument, "malformed SessionRequest: %v", cause)
}

// receiver posts the calls of one of a session's two inputs. It belongs to one goroutine.
type receiver struct {
	*session
	isBulk      bool
	postedBytes *semaphore.Weighted
	// releaseCredits is nil unless the current request has credits of the uploadBudget.
	releaseCredits func()
	// hasClientBacklog is set if the last ping has reported one.
	hasClientBacklog bool
	// lastBacklogNoticeTime is when waitForCredits last sent a placement.
	lastBacklogNoticeTime time.Time
}

func newReceiver(s *session, isBulk bool) *receiver {
	return &receiver{session: s, isBulk: isBulk, postedBytes: semaphore.NewWeighted(maxPostedBytes)}
}

// getInput runs on the loop, and requires that the session is open.
func (r *receiver) getInput() *coordinator.Input {
	if r.isBulk {
		return &r.transactions.Bulk
	}
	return &r.transactions.Input
}

func (r *receiver) receiveRequests(stream grpc.ServerStream) error {
	reader := getMessageReader(stream.Context())
	for {
		request, release, err := r.receiveRequest(reader)
		if err != nil {
			return err
		}
		r.releaseCredits = release
		err = r.postRequest(request)
		if r.releaseCredits != nil {
			r.loop.Post(r.releaseCredits)
		} else if release != nil {
			r.outbox.addInputBytes(-len(request))
		}
		if err != nil {
			// If the session has ended, this status is discarded.
			return makeMalformedError(err)
		}
	}
}

// transferCharge moves the current request from the uploadBudget to the replyBudget, so that a client that does not read blocks no other.
func (r *receiver) transferCharge(requestBytes int) {
	if r.releaseCredits != nil {
		r.outbox.addInputBytes(requestBytes)
		r.releaseCredits()
		r.releaseCredits = nil
	}
}

// postRequest takes ownership of request, and posts its calls to the loop in batches.
func (r *receiver) postRequest(request rpcbatch.Message) error {
	batch, _ := callBatchPool.Get().(*callBatch)
	otherFields, err := request.VisitElements(func(element []byte) error {
		if len(batch.calls) == maxBatchCalls || batch.byteCount >= maxBatchBytes {
			if err := r.postCalls(batch, len(request)); err != nil {
				return err
			}
			batch, _ = callBatchPool.Get().(*callBatch)
		}
		call := postedCall{encoded: element}
		if len(element) > maxLoopDecodedBytes {
			call.decoded = pb.CallFromVTPool()
			if err := decodeCall(element, call.decoded); err != nil {
				return err
			}
			// An element can cost the loop as much as a call.
			batch.byteCount += (len(call.decoded.GetKeys()) + len(call.decoded.GetWrites()) + len(call.decoded.GetSteps())) * callOverheadBytes
		}
		batch.calls = append(batch.calls, call)
		batch.byteCount += len(element)
		return nil
	})
	if err == nil && len(batch.calls) == 0 {
		err = r.postBacklogs(otherFields)
	}
	if err != nil {
		return err
	}
	batch.request = request
	return r.postCalls(batch, len(request))
}

// postCalls blocks while the loop, the commits or the client are behind, which lets HTTP/2 flow
// control slow the client down.
func (r *receiver) postCalls(batch *callBatch, requestBytes int) error {
	if err := r.outbox.waitForSpace(r.ctx, func() { r.transferCharge(requestBytes) }); err != nil {
		return err
	}
	weight := int64(min(batch.byteCount+(len(batch.calls)+1)*callOverheadBytes, maxPostedBytes))
	if err := r.acquirePostedBytes(weight); err != nil {
		return err
	}
	if len(batch.calls) == 0 {
		batch.release()
		r.outbox.connection.uploads.pingedSession.Store(r.session)
		r.postPing(weight)
		return nil
	}
	r.loop.Post(func() {
		r.handleCalls(batch.calls)
		batch.release()
		if r.transactions != nil && r.getInput().IsBlocked() {
			r.getInput().NotifyWhenUnblocked(func() { r.postedBytes.Release(weight) })
		} else {
			r.postedBytes.Release(weight)
		}
	})
	return nil
}

// handleCalls runs on the loop.
func (r *receiver) handleCalls(calls []postedCall) {
	if r.transactions == nil {
		return
	}
	for _, posted := range calls {
		prefetch.LoadSlice(posted.encoded)
	}
	for group := range slices.Chunk(calls, maxGroupCalls) {
		if err := r.handleGroup(group); err != nil {
			r.end(makeMalformedError(err))
			r.closeTransactions(false) // A later call, such as a commit, may depend on the malformed one.
			return
		}
	}
}

// handleGroup handles all calls of group, or none if one is malformed.
func (r *receiver) handleGroup(group []postedCall) error {
	calls := make([]*pb.Call, 0, maxGroupCalls)
	for index, posted := range group {
		if posted.decoded == nil {
			posted.decoded = &r.loopState.calls[index]
			if err := decodeCall(posted.encoded, posted.decoded); err != nil {
				r.loopState.calls = [maxGroupCalls]pb.Call{}
				return err
			}
		}
		calls = append(calls, posted.decoded)
	}
	r.transactions.PrefetchTxns(calls)
	for index, call := range calls {
		switch call.Operation {
		case pb.Operation_OPERATION_CANCEL, pb.Operation_OPERATION_RESUME, pb.Operation_OPERATION_SUSPEND:
		default:
			r.pendingCount++
		}
		r.getInput().HandleCall(call)
		if call == group[index].decoded {
			call.ReturnToVTPool()
		} else {
			call.ResetVT()
		}
	}
	return nil
}
