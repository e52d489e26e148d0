package client

import (
	"cmp"
	"errors"
	"iter"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/cpu"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/encoding/protowire"

	pb "github.com/edgechase/edgechase/api/edgechase/v1"
	"github.com/edgechase/edgechase/internal/base/begincredit"
	"github.com/edgechase/edgechase/internal/base/bufferpool"
	"github.com/edgechase/edgechase/internal/base/flatmap"
	"github.com/edgechase/edgechase/internal/base/prefetch"
	"github.com/edgechase/edgechase/internal/base/rpcbatch"
)

// errNodeTooOld refuses a node that would commit a repeated pipelined call again.
var errNodeTooOld = errors.New("the node runs a release that cannot resume pipelined calls; upgrade the cluster before its clients")

// stream multiplexes transactions over one session, which the node binds to one
// event loop. Its queue holds at most one call and one cancel per transaction.
type stream struct {
	connection *connection
	session    grpc.ClientStream
	placement  atomic.Pointer[pb.Placement]
	clock      clusterClock

	_         cpu.CacheLinePad // Each call reads the fields above, and changes the next ones.
	mutex     sync.Mutex
	openCount atomic.Int64 // transactions that have begun and not ended
	// callCount counts the calls since the last takeMessages.
	callCount        int
	hasFailed        bool
	commitLatency    medianEstimate
	handles          handleTable
	main, bulk       input
	mainBytesByClass flatmap.Map[string, int]
	credits          *begincredit.Queue
	// creditTimer runs the timers of credits at creditTimerDeadline.
	creditTimer         *time.Timer
	creditTimerDeadline time.Duration

	_          cpu.CacheLinePad
	isPingDue  atomic.Bool
	roundTrips roundTripMeter
	// The receiver owns these. They have the replies of one message.
	elements [][]byte
	accepted []acceptedReply
}

// acceptedReply answers the awaited call of an attempt of executor.
type acceptedReply struct {
	queuedReply
	executor executor
}

func newStream(c *connection, session grpc.ClientStream) *stream {
	s := &stream{
		connection: c, session: session, main: input{queued: c.queued},
		handles: makeHandleTable(), creditTimerDeadline: math.MaxInt64,
	}
	s.credits = begincredit.NewQueue((*creditOutput)(s))
	return s
}

// addAttempt gives call, the first of a on this stream, a handle, and queues it. It returns false if the stream has failed or has no ID for it.
func (s *stream) addAttempt(a *attempt, call *pb.Call) (isAccepted bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.hasFailed {
		return false
	}
	if call.Handle = s.handles.allocateHandle(a); !s.submitCall(call) {
		s.handles.freeHandle(call.Handle)
		return false
	}
	s.openCount.Add(1)
	return true
}

func (s *stream) removeAttempt(handle uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.openCount.Add(-1)
	if slot := s.handles.findSlot(handle); slot.mainBytes > 0 {
		s.addMainBytes(slot, -int(slot.mainBytes))
	}
	s.handles.freeHandle(handle)
	s.credits.ReturnCredit(handle, nil)
	s.scheduleCreditTimer()
}

// postToAttempts runs callback, on its executor, for the attempt of each of handles that is still on this stream by then.
// It holds the mutex while it iterates over handles.
func (s *stream) postToAttempts(handles iter.Seq[uint64], callback func(*attempt)) {
	slotsByExecutor := map[executor][]handleSlot{}
	s.mutex.Lock()
	for handle := range handles {
		slot := s.handles.findSlot(handle)
		slotsByExecutor[slot.executor] = append(slotsByExecutor[slot.executor], *slot)
	}
	s.mutex.Unlock()
	for owner, slots := range slotsByExecutor {
		owner.postCallback(func() {
			for _, slot := range slots {
				if slot.attempt.stream == s && slot.attempt.handle == slot.handle {
					callback(slot.attempt)
				}
			}
		})
	}
}

// sendCancel queues a cancel, which has no reply of its own. An evacuated connection still sends it.
func (s *stream) sendCancel(handle uint64) {
	cancel := &pb.Call{Handle: handle, Operation: pb.Operation_OPERATION_CANCEL}
	s.sendCall(cancel)
	s.copyCancelToMainInput(cancel)
}

func (s *stream) sendPing() {
	s.isPingDue.Store(true)
	s.connection.queued.Notify()
}

// sendCall queues a later call of an attempt, or one without a handle. It returns false if the stream has failed.
func (s *stream) sendCall(call *pb.Call) (isAccepted bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.hasFailed && call.Operation == pb.Operation_OPERATION_CANCEL {
		s.queueCall(call)
	}
	return !s.hasFailed && s.submitCall(call)
}

// takeMessages appends what is due to be sent to destination, and adds it to written.
func (s *stream) takeMessages(destination []rpcbatch.Message, written *traffic) []rpcbatch.Message {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isPingDue.CompareAndSwap(true, false) {
		s.roundTrips.recordPing()
		ping, _ := (&pb.SessionRequest{Backlogs: s.credits.ListBacklogs()}).MarshalVT() // It has no field that can fail.
		destination = append(destination, ping)
	}
	written.callCount, s.callCount = written.callCount+s.callCount, 0
	written.byteCount += s.main.queue.GetByteCount()
	if latency := time.Duration(s.commitLatency); latency > 0 {
		written.commitLatency = min(cmp.Or(written.commitLatency, latency), latency)
	}
	return s.main.queue.TakeMessages(destination)
}

// receiveResponses runs until the stream fails.
func (s *stream) receiveResponses() error {
	var message rpcbatch.Message
	for {
		if err := s.receiveResponse(&message); err != nil {
			return err
		}
	}
}

func (s *stream) receiveResponse(message *rpcbatch.Message) error {
	if err := s.session.RecvMsg(message); err != nil {
		return err
	}
	defer bufferpool.Release(*message)
	s.connection.recordResponse()
	otherFields, err := message.VisitElements(func(encoded []byte) error {
		s.elements = append(s.elements, encoded)
		return nil
	})
	s.deliverReplies()
	// Fields are decoded one at a time, because protobuf would merge the placements that answer several pings.
	for err == nil && len(otherFields) > 0 {
		_, _, fieldBytes := protowire.ConsumeField(otherFields) // VisitElements has validated it.
		var response pb.SessionResponse
		if err = response.UnmarshalVT(otherFields[:fieldBytes]); err == nil {
			err = s.applyStatus(&response)
		}
		otherFields = otherFields[fieldBytes:]
	}
	return err
}

// deliverReplies passes s.elements to the executors. It holds the mutex neither for a copy nor for the post function of a Pipeline.
func (s *stream) deliverReplies() {
	s.mutex.Lock()
	for _, encoded := range s.elements {
		prefetch.LoadObject(s.handles.getSlot(peekHandle(encoded)))
	}
	for _, encoded := range s.elements {
		if reply, isDue := s.acceptReply(encoded); isDue {
			s.accepted = append(s.accepted, reply)
		}
	}
	s.mutex.Unlock()
	for _, reply := range s.accepted {
		reply.executor.queueReply(reply.queuedReply)
	}
	clear(s.elements)
	clear(s.accepted)
	s.elements, s.accepted = s.elements[:0], s.accepted[:0]
}

// acceptReply needs s.mutex. A node also answers a handle that has no call, for example after a resume that has failed.
func (s *stream) acceptReply(encoded []byte) (reply acceptedReply, isDue bool) {
	slot := s.handles.findSlot(peekHandle(encoded))
	if slot == nil || !slot.isReplyDue {
		return acceptedReply{}, false
	}
	if slot.isReplyDue = false; slot.commitTime != 0 {
		s.commitLatency.addSample(time.Since(processStart) - slot.commitTime)
	}
	return acceptedReply{queuedReply{streamHandle{s, slot.handle}, slot.attempt, encoded}, slot.executor}, true
}

// peekHandle returns the handle of an encoded reply, or 0 if it has none.
func peekHandle(encoded []byte) uint64 {
	const handleField protowire.Number = 1
	for {
		number, wireType, tagSize := protowire.ConsumeTag(encoded)
		if number == handleField && wireType == protowire.VarintType {
			handle, _ := protowire.ConsumeVarint(encoded[tagSize:])
			return handle
		}
		_, _, size := protowire.ConsumeField(encoded)
		if size < 0 {
			return 0
		}
		encoded = encoded[size:]
	}
}

func (s *stream) applyStatus(response *pb.SessionResponse) error {
	for _, notice := range response.WaitNotices {
		s.updateCredits(func() { s.credits.HandleNotice(notice) })
	}
	if response.Draining {
		s.connection.isDraining.Store(true)
		s.connection.isRetiring.Store(true)
		s.connection.changed.Notify()
	}
	if placement := response.Placement; placement != nil {
		if !placement.ResumesSteps {
			return errNodeTooOld
		}
		if err := s.connection.identity.checkID(placement.ClusterId); err != nil {
			return err
		}
		s.roundTrips.recordAnswer()
		s.clock.addSample(placement.Timestamp)
		if s.connection.isAvoided.Swap(placement.Avoided) != placement.Avoided {
			s.connection.changed.Notify()
		}
		if previous := s.placement.Swap(placement); placement.Isolated || !slices.Equal(previous.GetServingShards(), placement.ServingShards) {
			s.connection.changed.Notify()
		}
	}
	return nil
}

// failRequests refuses later calls, and has the attempts continue elsewhere.
func (s *stream) failRequests() {
	s.mutex.Lock()
	s.credits.AbandonCalls()
	s.hasFailed = true
	s.mutex.Unlock()
	s.postToAttempts(s.handles.listHandles, (*attempt).continueElsewhere)
}
