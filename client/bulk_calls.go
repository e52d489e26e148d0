package client

import (
	"fmt"

	pb "github.com/edgechase/edgechase/api/edgechase/v1"
	"github.com/edgechase/edgechase/internal/base/rpcbatch"
	"github.com/edgechase/edgechase/internal/base/wakeup"
)

// minBulkValueBytes is the size of a call's values from which it takes the bulk input.
const minBulkValueBytes = 16 << 10

// input is one of a stream's two ordered sequences of calls. The node stops reading one whose commits
// it cannot keep up with, so large values have their own. The stream's mutex guards it.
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

// selectInput needs s.mutex. A call follows an unanswered one of its transaction on the same input, so that it cannot overtake.
func (s *stream) selectInput(call *pb.Call) *input {
	if pinned := s.pinnedInputs[call.Handle]; pinned != nil {
		return pinned
	}
	if countValueBytes(call) >= minBulkValueBytes && s.placement.Load().GetSessionId() != 0 {
		return &s.bulk
	}
	return &s.main
}

// queueCall needs s.mutex. It returns whether the caller must notify selected.queued.
func (s *stream) queueCall(selected *input, call *pb.Call) (wasEmpty bool) {
	if s.quotas.InterceptCall(call, getProcessTime, (*quotaOutput)(s)) {
		call.TxnSequence = 0
		return false
	}
	if selected == &s.bulk || call.Operation == pb.Operation_OPERATION_RESUME {
		s.pinnedInputs[call.Handle] = selected
	}
	if selected.queued == nil {
		selected.queued = wakeup.NewSignal()
		go func() { s.connection.close(fmt.Errorf("sending bulk calls: %w", s.sendBulkCalls())) }()
	}
	wasEmpty = selected.queue.GetByteCount() == 0
	selected.queue.AppendElement(call)
	return wasEmpty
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
