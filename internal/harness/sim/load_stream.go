package sim

import (
	"time"

	pb "github.com/edgechase/edgechase/api/edgechase/v1"
	"github.com/edgechase/edgechase/internal/base/beginquota"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/coordinator"
	"github.com/edgechase/edgechase/internal/engine/scheduler"
)

// As in the gateway, large replies are deferred while both a node and a stream have this much output.
const congestedNodeBytes, congestedStreamBytes = 128 << 20, 64 << 10

// loadStream is the stream of one class of transactions to one event loop. It shares the node's link with the peers.
type loadStream struct {
	loop             *eventLoop
	session          *coordinator.Session
	upload, download shapedConnection
	lastHandle       uint64
	quotas           beginquota.Limiter
	// replyHandlers has the pending calls by handle.
	replyHandlers map[uint64]func(loadReply)
	// mayHaveDeferredReads is set from the first deferral until Session.ResumeReads has no more.
	mayHaveDeferredReads bool
	// unreadCalls have arrived while the session was blocked. Each posts its call to the loop.
	unreadCalls []func()
}

// loadReply is the part of a pb.Reply that a loadTransaction needs.
type loadReply struct {
	outcome model.Outcome
	detail  string
	txn     model.TxnID
	// version is that of the row that the call has read.
	version uint64
}

func openLoadStream(l *eventLoop) *loadStream {
	s := &loadStream{loop: l, replyHandlers: map[uint64]func(loadReply){}}
	s.upload.ingress, s.download.egress = &l.resources.ingress, &l.resources.egress
	s.session = l.engine.Coordinator().OpenSession(s.sendReply)
	s.session.SendQuotasWith(s.sendQuota)
	s.session.PaceRepliesBy(func() int { return s.download.queuedBytes })
	s.session.DeferReadsWhile(func() bool {
		isCongested := l.resources.replyBytes > congestedNodeBytes && s.download.queuedBytes >= congestedStreamBytes
		s.mayHaveDeferredReads = s.mayHaveDeferredReads || isCongested
		return isCongested
	})
	return s
}

func (s *loadStream) getLatency() time.Duration { return s.loop.plan.networkLatency }

func (s *loadStream) startCall(call *pb.Call, handleReply func(loadReply)) {
	s.replyHandlers[call.GetHandle()] = handleReply
	if !s.quotas.InterceptCall(call, func() time.Duration { return s.loop.now }, s) {
		s.SendCall(call)
	}
}

// DeliverReply implements beginquota.Stream.
func (s *loadStream) DeliverReply(reply *pb.Reply) {
	s.loop.schedule(s.getLatency(), func() { s.receiveReply(reply.GetHandle(), loadReply{outcome: model.Outcome(reply.GetOutcome())}) })
}

func (s *loadStream) sendQuota(quota *pb.BeginQuota) {
	s.download.send(quota.SizeVT(), func() {
		s.loop.schedule(s.getLatency(), func() { s.quotas.ApplyQuota(quota, s.loop.now, s) })
	})
}

// SendCall implements beginquota.Stream.
func (s *loadStream) SendCall(call *pb.Call) (isSent bool) {
	byteCount, resources, heldBytes, handleReply := call.SizeVT(), s.loop.resources, 0, s.replyHandlers[call.GetHandle()]
	s.replyHandlers[call.GetHandle()] = func(received loadReply) {
		resources.callBytes -= heldBytes
		handleReply(received)
	}
	s.upload.send(byteCount, func() {
		s.loop.schedule(s.getLatency(), func() {
			s.readCall(func() {
				s.loop.addCallback(scheduler.ClassCall, byteCount, func() {
					heldBytes = byteCount
					resources.callBytes += heldBytes
					s.session.HandleCall(call)
				})
			})
		})
	})
	return true
}

// readCall runs postCall once the session is not blocked, as the gateway does.
func (s *loadStream) readCall(postCall func()) {
	if s.unreadCalls = append(s.unreadCalls, postCall); len(s.unreadCalls) == 1 {
		s.postUnreadCalls()
	}
}

// postUnreadCalls posts one call at a time after a block, because each may block the session again.
func (s *loadStream) postUnreadCalls() {
	if s.session.IsBlocked() {
		s.session.NotifyWhenUnblocked(func() { s.loop.post(s.postUnreadCalls) })
		return
	}
	s.unreadCalls[0]()
	if s.unreadCalls = s.unreadCalls[1:]; len(s.unreadCalls) > 0 {
		s.loop.post(s.postUnreadCalls)
	}
}

func (s *loadStream) sendReply(source *pb.Reply) {
	sent := loadReply{outcome: model.Outcome(source.GetOutcome()), detail: source.GetDetail(), txn: parseTxnID(source.GetTxnId())}
	if rows := source.GetRows(); len(rows) > 0 {
		sent.version = parseRowVersion(rows[0].GetValue())
	}
	handle, byteCount := source.GetHandle(), source.SizeVT()
	s.loop.useCPU(s.loop.limits.computeByteCost(byteCount))
	s.loop.resources.replyBytes += byteCount
	s.download.send(byteCount, func() {
		s.loop.resources.replyBytes -= byteCount
		if s.mayHaveDeferredReads {
			s.loop.post(func() { s.mayHaveDeferredReads = s.session.ResumeReads() })
		}
		s.loop.schedule(s.getLatency(), func() { s.receiveReply(handle, sent) })
	})
}

func (s *loadStream) receiveReply(handle uint64, received loadReply) {
	handleReply := s.replyHandlers[handle]
	if handleReply == nil {
		s.loop.reportViolation(Internal, "handle %d received a reply with outcome %s, but has no pending call", handle, received.outcome)
		return
	}
	delete(s.replyHandlers, handle)
	handleReply(received)
}
