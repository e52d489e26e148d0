package client

import (
	"fmt"
	"time"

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

func countValueBytes(call *pb.Call) (byteCount int) {
	for _, write := range call.Writes {
		byteCount += len(write.Key) + len(write.Value)
	}
	for _, step := range call.Steps {
		byteCount += len(step.Key) + len(step.Value)
	}
	return byteCount
}

// queueCall needs s.mutex. It returns false if no ID is left for call.
func (s *stream) queueCall(call *pb.Call) (isQueued bool) {
	slot := s.handles.findSlot(call.Handle)
	if slot == nil { // A cancel follows the end of its attempt.
		s.appendCall(&s.main, call)
		return true
	}
	byteCount := countValueBytes(call)
	selected := s.selectInput(slot, byteCount)
	if !s.assignID(selected, call) {
		return false
	}
	if call.Begin {
		slot.sequence = call.TxnSequence
	}
	// A call with values is the last of its attempt, so removeAttempt follows its reply.
	if byteCount > 0 || call.Operation == pb.Operation_OPERATION_RESUME {
		slot.pinnedInput, slot.isFirstCallPinned = selected, call.Begin && call.Resume == nil
	}
	if byteCount > 0 && selected == &s.main {
		slot.commitTime = time.Since(processStart)
		slot.mainBytes += int32(byteCount)
		s.addMainBytes(slot, byteCount)
	}
	s.appendCall(selected, call)
	return true
}

// selectInput needs s.mutex. The call has byteCount bytes of values.
func (s *stream) selectInput(slot *handleSlot, byteCount int) *input {
	switch {
	case slot.pinnedInput != nil:
		return slot.pinnedInput
	case byteCount > 0 && s.mainBytesByClass.Get(slot.attempt.options.Class)+byteCount > maxMainBytesPerClass:
		return &s.bulk
	default:
		return &s.main
	}
}

// addMainBytes needs s.mutex.
func (s *stream) addMainBytes(slot *handleSlot, byteCount int) {
	class := slot.attempt.options.Class
	if total := s.mainBytesByClass.Get(class) + byteCount; total == 0 {
		s.mainBytesByClass.Delete(class)
	} else {
		s.mainBytesByClass.Set(class, total)
	}
}

func (s *stream) appendCall(selected *input, call *pb.Call) {
	if s.callCount++; selected.queued == nil {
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
	if slot := s.handles.findSlot(cancel.Handle); slot != nil && slot.isFirstCallPinned && slot.pinnedInput == &s.bulk {
		s.appendCall(&s.main, cancel)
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
