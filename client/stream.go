package client

import (
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/encoding/protowire"

	pb "github.com/edgechase/edgechase/api/edgechase/v1"
	"github.com/edgechase/edgechase/internal/base/begincredit"
	"github.com/edgechase/edgechase/internal/base/bufferpool"
	"github.com/edgechase/edgechase/internal/base/failover"
	"github.com/edgechase/edgechase/internal/base/rpcbatch"
)

// stream multiplexes transactions over one session, which the node binds to one
// event loop. Its queue holds at most one call and one cancel per transaction.
type stream struct {
	connection *connection
	session    grpc.ClientStream
	placement  atomic.Pointer[pb.Placement]
	openCount  atomic.Int64 // transactions that have begun and not ended
	isPingDue  atomic.Bool
	clock      clusterClock
	roundTrips roundTripMeter

	mutex      sync.Mutex
	main, bulk input
	credits    *begincredit.Queue
	// creditTimer runs the timers of credits at creditTimerDeadline.
	creditTimer         *time.Timer
	creditTimerDeadline time.Duration
	// lateSequences has, by handle, the pb.Call.TxnSequence of each open transaction whose first call was sent after a wait for a credit.
	lateSequences map[uint64]uint64
	// pinnedTxns has, by handle, each open transaction that has sent values, or a resume without a reply.
	pinnedTxns       map[uint64]pinnedTxn
	mainBytesByClass map[string]int
	pending          map[uint64]replyChannel // by handle; nil once the stream has ended
	txns             map[uint64]*Txn         // the open ones that belong to no pipeline, by handle
	lastHandle       uint64
}

func newStream(c *connection, session grpc.ClientStream) *stream {
	s := &stream{
		connection: c, session: session, main: input{queued: c.queued},
		lateSequences: map[uint64]uint64{}, pinnedTxns: map[uint64]pinnedTxn{}, mainBytesByClass: map[string]int{},
		pending: map[uint64]replyChannel{}, txns: map[uint64]*Txn{}, creditTimerDeadline: math.MaxInt64,
	}
	s.credits = begincredit.NewQueue((*creditOutput)(s))
	return s
}

// sendAwaitedCall queues a call whose reply goes to txn.replies, after assigning a handle if it is the first.
// It returns false if the stream has ended.
func (s *stream) sendAwaitedCall(call *pb.Call, txn *Txn) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.pending == nil {
		return false
	}
	if call.Begin {
		s.lastHandle++
		call.Handle = s.lastHandle
	}
	if call.Operation != pb.Operation_OPERATION_RESUME {
		s.pending[call.Handle] = txn.replies
		txn.pendingMove = s.selectMove(txn, failover.PendingCall{Operation: call.Operation})
	}
	if !s.submitCall(call, txn.options.Class) {
		delete(s.pending, call.Handle)
		return false
	}
	if call.Begin {
		s.openCount.Add(1)
		s.txns[call.Handle] = txn
	}
	s.connection.pacer.expediteHolder(txn)
	return true
}

func (s *stream) removeTxn(txn *Txn) {
	s.openCount.Add(-1)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.txns, txn.handle)
	delete(s.lateSequences, txn.handle)
	s.unpinTxn(txn.handle)
	s.credits.ReturnCredit(txn.handle, nil)
	s.scheduleCreditTimer()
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

// sendCall is sendClassCall for a call without values.
func (s *stream) sendCall(call *pb.Call) { s.sendClassCall(call, "") }

// sendClassCall queues a call of a transaction in class, for which no goroutine waits. It returns false if the stream has ended.
func (s *stream) sendClassCall(call *pb.Call, class string) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.pending == nil && call.Operation == pb.Operation_OPERATION_CANCEL {
		s.queueCall(call, class)
	}
	return s.pending != nil && s.submitCall(call, class)
}

// takeMessages appends what is due to be sent to destination.
func (s *stream) takeMessages(destination []rpcbatch.Message) []rpcbatch.Message {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isPingDue.CompareAndSwap(true, false) {
		s.roundTrips.recordPing()
		ping, _ := (&pb.SessionRequest{Backlogs: s.credits.ListBacklogs()}).MarshalVT() // It has no field that can fail.
		destination = append(destination, ping)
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
	otherFields, err := message.VisitElements(s.deliverReply)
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

func (s *stream) deliverReply(encoded []byte) error {
	if pipeline := s.connection.pipelines.findOwner(encoded); pipeline != nil {
		pipeline.queueReply(encoded)
		return nil
	}
	handle := peekHandle(encoded)
	s.mutex.Lock()
	replies, isPending := s.pending[handle]
	delete(s.pending, handle)
	s.mutex.Unlock()
	if isPending {
		replies <- append([]byte{}, encoded...) // The application keeps its values, and nil would mean a lost reply.
	}
	return nil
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

// failRequests ends the pending requests without a reply, refuses later ones, and has the transactions resumed.
func (s *stream) failRequests() {
	s.mutex.Lock()
	s.credits.AbandonCalls()
	pending, txns := s.pending, s.txns
	s.pending, s.txns = nil, nil
	s.mutex.Unlock()
	for _, replies := range pending {
		replies <- nil
	}
	for _, txn := range txns {
		go txn.resumeBetweenCalls(txn.client.pool.ctx, s)
	}
	for _, pipeline := range s.connection.pipelines.list() {
		pipeline.post(func() { pipeline.resumeTxns(s) })
	}
}
