package client

import (
	"slices"
	"time"

	pb "github.com/edgechase/edgechase/api/edgechase/v1"
	"github.com/edgechase/edgechase/internal/base/failover"
)

// drainGracePeriod lets short transactions finish on a draining node, because each resume costs a Raft entry per shard.
// An avoided node has none: its waiters would repeat their requests to the new leaders over its slow link.
const drainGracePeriod = time.Second

// leaveDrainingNodes runs every checkInterval, and also leaves avoided nodes. Unlike an evacuation, it leaves the streams
// usable, so that a transaction which cannot be resumed finishes on its node.
func (p *pool) leaveDrainingNodes() {
	for _, c := range p.connections {
		if !c.isReady.Load() || !c.isDraining.Load() && !c.isAvoided.Load() || c.isEvacuated.Load() {
			c.health.drainTime = 0
			continue
		}
		c.health.drainTime += checkInterval
		isInGracePeriod := c.health.drainTime < drainGracePeriod && !c.isAvoided.Load()
		if isInGracePeriod || c.countOpenTransactions() == 0 || !c.streams[0].supportsResume() ||
			!slices.ContainsFunc(p.connections, c.canMoveTxnsTo) {
			continue
		}
		c.health.mayHaveMovedTxns = true
		for _, stream := range c.streams {
			for _, txn := range stream.interruptMovableCalls() {
				txn.moveIfIdle(stream, p.routes.Load())
			}
		}
		for _, pipeline := range p.pipelines.list() {
			pipeline.post(func() { pipeline.moveTxns(c) })
		}
	}
}

// canMoveTxnsTo accepts an avoided target only if c is draining, because transactions would alternate between two avoided nodes.
func (c *connection) canMoveTxnsTo(target *connection) bool {
	return target.acceptsResumes() && (c.isDraining.Load() || !target.isAvoided.Load())
}

func (s *stream) selectMove(txn *Txn, call failover.PendingCall) failover.Move {
	if !s.supportsResumeOf(call) {
		return failover.MoveNever
	}
	return txn.resume.SelectMove(call)
}

// interruptMovableCalls makes the callers repeat their calls on another node. It returns the transactions without a pending call.
func (s *stream) interruptMovableCalls() (idleTxns []*Txn) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for handle, txn := range s.txns {
		if !s.interruptCall(handle, txn) {
			idleTxns = append(idleTxns, txn)
		}
	}
	return idleTxns
}

// interruptCall needs s.mutex. It does nothing to a call that cannot move.
func (s *stream) interruptCall(handle uint64, txn *Txn) (isPending bool) {
	replies, isPending := s.pending[handle]
	if isPending && txn.pendingMove == failover.MoveByResume {
		delete(s.pending, handle)
		replies <- nil // It is buffered, and only the remover of the entry sends.
	} else if isPending && txn.pendingMove == failover.MoveBySuspension {
		s.submitCall(makeSuspendCall(handle), "")
	}
	return isPending
}

// moveIfIdle leaves a transaction whose caller is in one of its methods to the next check.
func (t *Txn) moveIfIdle(draining *stream, routes *routes) {
	if !t.mutex.TryLock() {
		return
	}
	defer t.mutex.Unlock()
	if t.stream == draining && draining.selectMove(t, failover.PendingCall{}) == failover.MoveByResume && t.getContextError(t.client.pool.ctx) == nil {
		t.sendResume(routes, &pb.Call{Operation: pb.Operation_OPERATION_RESUME})
	}
}

func (p *Pipeline) moveTxns(draining *connection) {
	p.deliverReplies()
	for txn := range p.handles.visitTxns {
		if txn.state.stream != nil && txn.state.stream.connection == draining {
			txn.startMove()
		}
	}
}

func (t *AsyncTxn) startMove() {
	if move := t.state.stream.selectMove(&t.state, t.getPendingCall()); move == failover.MoveByResume {
		t.resume()
	} else if move == failover.MoveBySuspension {
		t.state.stream.sendCall(makeSuspendCall(t.state.handle))
	}
}

func makeSuspendCall(handle uint64) *pb.Call {
	return &pb.Call{Handle: handle, Operation: pb.Operation_OPERATION_SUSPEND}
}
