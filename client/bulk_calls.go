package client

import (
	"fmt"

	pb "github.com/edgechase/edgechase/api/edgechase/v1"
	"github.com/edgechase/edgechase/internal/base/rpcbatch"
	"github.com/edgechase/edgechase/internal/base/wakeup"
)

// maxMainBytesPerClass bounds the values of one class's unanswered calls on a stream's main input. Further ones take the bulk input.
const maxMainBytesPerClass = 256 << 10

// input is one of a stream's two ordered sequences of calls. The node stops reading one whose commits
// it cannot keep up with, so a flood of values has its own. The stream's mutex guards it.
type input struct {
	queue        rpcbatch.Queue
	queued       wakeup.Signal
	lastSequence uint64 // of a reserved ID
}

// pinnedTxn is a transaction whose further calls must follow an unanswered one on input, so that they cannot overtake it.
type pinnedTxn struct {
	input *input
	// isFirstCall means that the unanswered call begins the transaction.
	isFirstCall bool
	// mainBytes is its share of stream.mainBytesByClass[class].
	class     string
	mainBytes int
}

func countValueBytes(call *pb.Call) (byteCount int) {
	for _, write := range call.Writes {
		byteCount += len(write.Key) + len(write.Value)
	}
	for _, step := range call.Steps {
		byteCount += len(step.Key) + len(step.Value)
	}
	return byteCount
}

// selectInput needs s.mutex.
func (s *stream) selectInput(call *pb.Call, class string) *input {
	if pinned, isPinned := s.pinnedTxns[call.Handle]; isPinned {
		return pinned.input
	}
	byteCount := countValueBytes(call)
	if byteCount > 0 && s.mainBytesByClass[class]+byteCount > maxMainBytesPerClass && s.placement.Load().GetSessionId() != 0 {
		return &s.bulk
	}
	return &s.main
}

// pinTxn needs s.mutex. A call with values is the last of its transaction, so unpinTxn follows its reply.
func (s *stream) pinTxn(selected *input, call *pb.Call, class string) {
	byteCount := countValueBytes(call)
	if byteCount == 0 && call.Operation != pb.Operation_OPERATION_RESUME {
		return
	}
	pinned := pinnedTxn{input: selected, isFirstCall: call.Begin && call.Resume == nil, class: class, mainBytes: s.pinnedTxns[call.Handle].mainBytes}
	if selected == &s.main && byteCount > 0 {
		pinned.mainBytes += byteCount
		s.mainBytesByClass[class] += byteCount
	}
	s.pinnedTxns[call.Handle] = pinned
}

// unpinTxn needs s.mutex.
func (s *stream) unpinTxn(handle uint64) {
	pinned := s.pinnedTxns[handle]
	delete(s.pinnedTxns, handle)
	if pinned.mainBytes == 0 {
		return
	}
	if s.mainBytesByClass[pinned.class] -= pinned.mainBytes; s.mainBytesByClass[pinned.class] == 0 {
		delete(s.mainBytesByClass, pinned.class)
	}
}

// queueCall needs s.mutex. It returns false if no ID is left for call.
func (s *stream) queueCall(call *pb.Call, class string) (isQueued bool) {
	selected := s.selectInput(call, class)
	if isQueued = s.assignID(selected, call); isQueued {
		s.appendCall(selected, call, class)
	}
	return isQueued
}

func (s *stream) appendCall(selected *input, call *pb.Call, class string) {
	s.pinTxn(selected, call, class)
	if selected.queued == nil {
		selected.queued = wakeup.NewSignal()
		go func() { s.connection.close(fmt.Errorf("sending bulk calls: %w", s.sendBulkCalls())) }()
	}
	wasEmpty := selected.queue.GetByteCount() == 0
	if selected.queue.AppendElement(call); wasEmpty {
		selected.queued.Notify()
	}
}

// copyCancelToMainInput lets the cancel of a first call on the bulk input overtake the values of later calls.
// The node ignores the copy if it also overtakes that call.
func (s *stream) copyCancelToMainInput(cancel *pb.Call) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if pinned := s.pinnedTxns[cancel.Handle]; pinned.isFirstCall && pinned.input == &s.bulk {
		s.appendCall(&s.main, cancel, "")
	}
}

// sendBulkCalls runs until the connection or the bulk input fails.
func (s *stream) sendBulkCalls() error {
	c := s.connection
	upload, err := c.service.SendBulkCalls(c.ctx)
	if err == nil {
		err = upload.Send(&pb.SendBulkCallsRequest{SessionId: s.placement.Load().SessionId})
	}
	var messages []rpcbatch.Message
	for err == nil {
		s.mutex.Lock()
		messages = s.bulk.queue.TakeMessages(messages[:0])
		s.mutex.Unlock()
		if err = rpcbatch.SendMessages(upload, messages); err == nil {
			err = s.bulk.queued.Wait(c.ctx)
		}
	}
	return err
}
