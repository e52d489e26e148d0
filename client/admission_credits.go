package client

import (
	"math"
	"time"

	pb "github.com/edgechase/edgechase/api/edgechase/v1"
)

// creditOutput is the begincredit.Stream of a stream. Its methods run under that stream's mutex.
type creditOutput stream

// GetTime implements begincredit.Stream.
func (*creditOutput) GetTime() time.Duration { return time.Since(processStart) }

// GetPlacement implements begincredit.Stream.
func (o *creditOutput) GetPlacement() *pb.Placement { return o.placement.Load() }

// HasCallback implements begincredit.Stream.
func (o *creditOutput) HasCallback(handle uint64) bool {
	return !o.handles.findSlot(handle).attempt.isBlocking
}

// SendCall implements begincredit.Stream.
func (o *creditOutput) SendCall(call *pb.Call) (isSent bool) { return (*stream)(o).queueCall(call) }

// DeliverReply implements begincredit.Stream.
func (o *creditOutput) DeliverReply(reply *pb.Reply) {
	encoded, _ := reply.MarshalVT() // It has no field that can fail.
	if accepted, isDue := (*stream)(o).acceptReply(encoded); isDue {
		accepted.executor.queueReply(accepted.queuedReply)
	}
}

// submitCall needs s.mutex. It returns false if call is not sent and gets no reply.
func (s *stream) submitCall(call *pb.Call) (isAccepted bool) {
	switch call.Operation {
	case pb.Operation_OPERATION_CANCEL, pb.Operation_OPERATION_SUSPEND, pb.Operation_OPERATION_RESUME: // They have no reply of their own.
	default:
		s.handles.findSlot(call.Handle).isReplyDue = true
	}
	if call.TxnSequence = 0; s.credits.InterceptCall(call) {
		s.scheduleCreditTimer()
		return true
	}
	if isAccepted = s.queueCall(call); !isAccepted {
		s.credits.ReturnCredit(call.Handle, nil)
	}
	return isAccepted
}

// scheduleCreditTimer needs s.mutex.
func (s *stream) scheduleCreditTimer() {
	deadline := s.credits.GetNextDeadline()
	if deadline >= s.creditTimerDeadline {
		return
	}
	if s.creditTimerDeadline = deadline; s.creditTimer != nil {
		s.creditTimer.Stop()
	}
	s.creditTimer = time.AfterFunc(deadline-time.Since(processStart), func() {
		s.updateCredits(func() {
			s.creditTimerDeadline = math.MaxInt64
			s.credits.RunTimers()
		})
	})
}

func (s *stream) updateCredits(update func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	update()
	s.scheduleCreditTimer()
}
