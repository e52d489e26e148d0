package gateway

import (
	"context"
	"errors"
	"io"
	"sync/atomic"

	"google.golang.org/grpc"

	pb "github.com/edgechase/edgechase/api/edgechase/v1"
	"github.com/edgechase/edgechase/internal/engine/coordinator"
)

// session connects one stream to the coordinator of one loop. A receiver goroutine
// posts calls, the loop decodes them and encodes replies, and a sender goroutine writes them.
type session struct {
	stream          grpc.ServerStream
	options         *Options
	loop            Loop
	ctx             context.Context
	end             context.CancelCauseFunc // io.EOF is the cause of a normal end
	id              uint64
	outbox          *outbox
	uploadBudget    *uploadBudget // the node's
	loopState       *loopState
	hasBulkReceiver atomic.Bool

	flush          func() // flushReplies, bound once
	isFlushPending atomic.Bool
	// mayHaveDeferredReads makes the sender post resumeReads. It is set before
	// the backlog is examined, so that the end of that backlog cannot go unnoticed.
	mayHaveDeferredReads atomic.Bool

	// The loop owns the remaining fields.
	transactions  *coordinator.Session // nil once closed
	pendingCount  int                  // calls without a reply yet
	isInputClosed bool
	// placementVersion is the servingShardCache.version of the last placement, or 0.
	placementVersion uint64
}

func openSession(stream grpc.ServerStream, service *storeService, loopIndex int) *session {
	s := &session{
		stream:       stream,
		options:      &service.options,
		loop:         service.options.Loops[loopIndex],
		id:           service.lastSessionID.Add(1),
		uploadBudget: service.uploadBudget,
		loopState:    &service.loopStates[loopIndex],
	}
	s.ctx, s.end = context.WithCancelCause(stream.Context())
	s.outbox = newOutbox(&service.budget, findConnection(s.ctx), s.end)
	s.flush = s.flushReplies
	s.loop.Post(func() {
		s.transactions = s.loop.Coordinator().OpenSession(s.queueReply)
		s.transactions.SendNoticesWith(s.queueNotice)
		if isReader(s.ctx) {
			s.transactions.SetReadOnly()
		}
		s.transactions.PaceRepliesBy(s.outbox.getBacklogBytes)
		s.transactions.DeferReadsWhile(s.checkCongestion)
		s.transactions.NotifyOnIsolation(s.answerPing)
	})
	return s
}

// run returns the stream's status when the session has ended.
func (s *session) run(isStopping *atomic.Bool) error {
	go func() { s.end(s.outbox.sendUntilClosed(s.ctx, s.stream, s.scheduleResume)) }()
	go func() {
		if err := newReceiver(s, false).receiveRequests(s.stream); !errors.Is(err, io.EOF) {
			s.end(err)
			return
		}
		s.loop.Post(s.closeInput)
	}()
	<-s.ctx.Done()
	s.outbox.abandon()
	s.loop.Post(func() { s.closeTransactions(isStopping.Load()) })
	if err := context.Cause(s.ctx); !errors.Is(err, io.EOF) {
		return err
	}
	return nil
}

// receiveBulkCalls returns when stream or the session has ended. A failure ends the session, because calls may be lost.
func (s *session) receiveBulkCalls(stream grpc.ServerStream) error {
	result := make(chan error, 1)
	go func() { result <- newReceiver(s, true).receiveRequests(stream) }()
	select {
	case <-s.ctx.Done():
	case err := <-result:
		if !errors.Is(err, io.EOF) {
			s.end(err)
			return err
		}
	}
	return nil
}

// announceDrain may be called from any goroutine.
func (s *session) announceDrain() {
	s.outbox.addFields(&pb.SessionResponse{Draining: true})
	s.outbox.wakeSender()
}

// flushReplies may be called from any goroutine.
func (s *session) flushReplies() {
	s.isFlushPending.Store(false)
	s.outbox.wakeSender()
}

// scheduleResume runs on the sender whenever the backlog may have shrunk.
func (s *session) scheduleResume() {
	if s.mayHaveDeferredReads.Load() {
		s.loop.Post(s.resumeReads)
	}
}

// answerPing and the methods below run on the loop.
func (s *session) answerPing() {
	s.loopState.servingShards.expiry = 0 // An unasked placement may announce a change.
	s.sendPlacement()
}

func (s *session) sendPlacement() {
	if s.transactions == nil {
		return
	}
	placement := &pb.Placement{
		LoopCount: uint32(len(s.options.Loops)), ShardCount: uint32(s.options.ShardCount), ClusterId: s.options.ClusterID,
		Timestamp: uint64(s.loop.Coordinator().Context.NextTimestamp()), Isolated: s.loop.Coordinator().IsIsolated(),
		ReservedIds: s.transactions.ReserveIDs(), SessionId: s.id, BulkReservedIds: s.transactions.Bulk.ReserveIDs(),
		ResumesSteps: true, AcceptsPrimaryKey: true, Zone: s.loop.Coordinator().GetZone(), ClusterHistory: s.options.GetClusterHistory(),
		InitialCreditCount: coordinator.InitialCreditCount,
	}
	placement.Avoided = s.loop.IsAvoided()
	cache := &s.loopState.servingShards
	cache.refresh(s.loop)
	placement.ServingShards, s.placementVersion = cache.shards, cache.version
	s.outbox.addPlacement(placement)
	s.scheduleFlush()
}

func (s *session) queueReply(reply *pb.Reply) {
	if len(reply.GetContendedKey()) > 0 && reply.GetOutcome() == pb.Outcome_OUTCOME_UNSPECIFIED {
		s.loop.ExpectHolderCall()
	}
	s.pendingCount--
	s.outbox.addReply(reply)
	s.announceNewLeaders()
	s.scheduleFlush()
}

func (s *session) queueNotice(notice *pb.WaitNotice) {
	s.outbox.addFields(&pb.SessionResponse{WaitNotices: []*pb.WaitNotice{notice}})
	s.scheduleFlush()
}

func (s *session) checkCongestion() bool {
	if !s.outbox.budget.isCongested() {
		return false
	}
	s.mayHaveDeferredReads.Store(true)
	return s.outbox.isCongested()
}

func (s *session) resumeReads() {
	s.mayHaveDeferredReads.Store(s.transactions != nil && s.transactions.ResumeReads())
}

func (s *session) scheduleFlush() {
	if s.isInputClosed && s.pendingCount <= 0 {
		s.outbox.close()
	}
	if !s.isFlushPending.Load() && s.isFlushPending.CompareAndSwap(false, true) {
		s.loop.AfterFlush(s.flush)
	}
}

// closeInput handles the client's half-close: the stream ends after the last reply.
func (s *session) closeInput() {
	s.isInputClosed = true
	s.scheduleFlush()
}

func (s *session) closeTransactions(isStopping bool) {
	switch {
	case s.transactions == nil:
	case isStopping:
		s.transactions.CloseForStop()
	default:
		s.transactions.Close()
	}
	s.transactions = nil
}
