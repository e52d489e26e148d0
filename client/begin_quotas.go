package client

import (
	"time"

	pb "github.com/edgechase/edgechase/api/edgechase/v1"
)

// quotaOutput is the beginquota.Stream of a stream. Its methods run under that stream's mutex.
type quotaOutput stream

// SendCall implements beginquota.Stream.
func (o *quotaOutput) SendCall(call *pb.Call) (isSent bool) {
	s := (*stream)(o)
	selected := s.selectInput(call, call.Class)
	if !s.assignID(selected, call) { // IDs must be sent in order, so its first one stays unused.
		return false
	}
	s.replacedSequences[call.Handle] = call.TxnSequence
	if s.appendCall(selected, call, call.Class) {
		selected.queued.Notify()
	}
	return true
}

// DeliverReply implements beginquota.Stream.
func (o *quotaOutput) DeliverReply(reply *pb.Reply) {
	encoded, _ := reply.MarshalVT() // It has no field that can fail.
	if pipeline := o.connection.pipelines.findOwner(encoded); pipeline != nil {
		pipeline.queueReply(encoded)
	} else if replies, isPending := o.pending[reply.Handle]; isPending {
		delete(o.pending, reply.Handle)
		replies <- encoded
	}
}

func getProcessTime() time.Duration { return time.Since(processStart) }

// applyQuota does nothing on a failed stream, whose transactions have begun again elsewhere.
func (s *stream) applyQuota(quota *pb.BeginQuota) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.pending != nil {
		s.quotas.ApplyQuota(quota, getProcessTime(), (*quotaOutput)(s))
	}
}
