package client

import (
	"time"

	pb "github.com/edgechase/edgechase/api/edgechase/v1"
	"github.com/edgechase/edgechase/internal/base/beginquota"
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
	const initialReleaseCount = 256
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.applyQuotaGradually(quota, initialReleaseCount)
}

// applyQuotaGradually needs s.mutex. A node also ends its quotas if this process has merely stalled, so after
// the last one, only releaseCount calls are sent. That number grows until the backlog is gone or the node limits it again.
func (s *stream) applyQuotaGradually(quota *pb.BeginQuota, releaseCount int) {
	const growthDivisor = 4
	class := quota.GetClass()
	if delete(s.releaseTimers, class); s.pending == nil {
		return
	}
	if !quota.GetUnlimited() || s.quotas.CountQueuedCalls(class) <= releaseCount {
		s.quotas.ApplyQuota(quota, getProcessTime(), (*quotaOutput)(s))
		return
	}
	s.quotas.ApplyQuota(&pb.BeginQuota{Class: class, Count: uint32(releaseCount)}, getProcessTime(), (*quotaOutput)(s))
	if s.releaseTimers == nil {
		s.releaseTimers = map[string]*time.Timer{}
	}
	var timer *time.Timer
	timer = time.AfterFunc(beginquota.Interval, func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		if s.releaseTimers[class] == timer {
			s.applyQuotaGradually(quota, releaseCount+releaseCount/growthDivisor)
		}
	})
	s.releaseTimers[class] = timer
}
