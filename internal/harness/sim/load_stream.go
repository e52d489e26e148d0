package sim

import (
	"math"
	"time"

	pb "github.com/edgechase/edgechase/api/edgechase/v1"
	"github.com/edgechase/edgechase/internal/base/begincredit"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/base/timers"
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
	client           *loadClient
	// placement has no InitialCreditCount in a client that uses no credits.
	placement *pb.Placement
	// timer runs the timers of credits at timerDeadline.
	credits       *begincredit.Queue
	timer         *timers.Timer
	timerDeadline time.Duration
	// replyHandlers has the pending calls by handle.
	replyHandlers map[uint64]func(loadReply)
	// mayHaveDeferredReads is set from the first deferral until Session.ResumeReads has no more.
	mayHaveDeferredReads bool
	// unreadCalls have arrived while the session was blocked. Each posts its call to the loop.
	unreadCalls []func()
}

// loadClient is the process that runs one loadClass.
type loadClient struct {
	isStalled bool
	// deferred has the arrivals, replies and timers of a stall, in order.
	deferred []func()
}

// stall pauses the client until resume is called.
func (c *loadClient) stall() (resume func()) {
	c.isStalled = true
	return func() {
		deferred := c.deferred
		c.isStalled, c.deferred = false, nil
		for _, callback := range deferred {
			callback()
		}
	}
}

// loadReply is the part of a pb.Reply that a loadTransaction needs.
type loadReply struct {
	outcome model.Outcome
	detail  string
	txn     model.TxnID
	// version is that of the row that the call has read.
	version uint64
}

func openLoadStream(l *eventLoop, client *loadClient) *loadStream {
	s := &loadStream{loop: l, client: client, replyHandlers: map[uint64]func(loadReply){}, timerDeadline: math.MaxInt64}
	s.placement = &pb.Placement{ShardCount: uint32(l.plan.shardCount), InitialCreditCount: coordinator.InitialCreditCount}
	s.credits = begincredit.NewQueue(s)
	s.upload.ingress, s.download.egress = &l.resources.ingress, &l.resources.egress
	s.session = l.engine.Coordinator().OpenSession(s.sendReply)
	s.session.SendNoticesWith(s.sendNotice)
	s.session.PaceRepliesBy(func() int { return s.download.queuedBytes })
	s.session.DeferReadsWhile(func() bool {
		isCongested := l.resources.replyBytes > congestedNodeBytes && s.download.queuedBytes >= congestedStreamBytes
		s.mayHaveDeferredReads = s.mayHaveDeferredReads || isCongested
		return isCongested
	})
	return s
}

func (s *loadStream) getLatency() time.Duration {
	return s.loop.plan.networkLatency + s.loop.passTunnel()
}

func (s *loadStream) startCall(call *pb.Call, handleReply func(loadReply)) {
	s.runInClient(func() {
		s.replyHandlers[call.GetHandle()] = handleReply
		if !s.credits.InterceptCall(call) {
			s.SendCall(call)
		}
	})
}

// runInClient runs callback once the client is not stalled, and then schedules the timers of its credits.
func (s *loadStream) runInClient(callback func()) {
	if s.client.isStalled {
		s.client.deferred = append(s.client.deferred, func() { s.runInClient(callback) })
		return
	}
	if callback(); s.credits.GetNextDeadline() < s.timerDeadline {
		s.timerDeadline = s.credits.GetNextDeadline()
		s.timer.Stop()
		s.timer = s.loop.schedule(max(s.timerDeadline-s.loop.now, 0), func() {
			s.timerDeadline = math.MaxInt64
			s.runInClient(s.credits.RunTimers)
		})
	}
}

// GetTime implements begincredit.Stream.
func (s *loadStream) GetTime() time.Duration { return s.loop.now }

// GetPlacement implements begincredit.Stream.
func (s *loadStream) GetPlacement() *pb.Placement { return s.placement }

// HasCallback implements begincredit.Stream.
func (*loadStream) HasCallback(uint64) bool { return true }

// DeliverReply implements begincredit.Stream.
func (s *loadStream) DeliverReply(reply *pb.Reply) {
	s.passToClient(func() { s.receiveReply(reply, loadReply{outcome: model.Outcome(reply.GetOutcome())}) })
}

func (s *loadStream) passToClient(callback func()) {
	s.loop.schedule(s.getLatency(), func() { s.runInClient(callback) })
}

func (s *loadStream) sendNotice(source *pb.WaitNotice) {
	notice := source.CloneVT()
	s.download.send(notice.SizeVT(), func() { s.passToClient(func() { s.credits.HandleNotice(notice) }) })
}

// SendCall implements begincredit.Stream.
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
	header, byteCount := &pb.Reply{Handle: source.GetHandle(), Outcome: source.GetOutcome(), Admission: source.GetAdmission().CloneVT()}, source.SizeVT()
	s.loop.useCPU(s.loop.limits.computeByteCost(byteCount))
	s.loop.resources.replyBytes += byteCount
	s.download.send(byteCount, func() {
		s.loop.resources.replyBytes -= byteCount
		if s.mayHaveDeferredReads {
			s.loop.post(func() { s.mayHaveDeferredReads = s.session.ResumeReads() })
		}
		s.passToClient(func() { s.receiveReply(header, sent) })
	})
}

func (s *loadStream) receiveReply(header *pb.Reply, received loadReply) {
	handle := header.GetHandle()
	s.credits.HandleReply(header)
	handleReply := s.replyHandlers[handle]
	if handleReply == nil {
		s.loop.reportViolation(Internal, "handle %d received a reply with outcome %s, but has no pending call", handle, received.outcome)
		return
	}
	delete(s.replyHandlers, handle)
	handleReply(received)
}
