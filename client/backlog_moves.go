package client

import (
	"time"

	"github.com/edgechase/edgechase/internal/base/model"
)

const (
	// A stream with minMovedBacklog queued calls is checked every backlogMoveInterval, and gives up at most maxBacklogMoves, which bounds the pause of a Pipeline.
	minMovedBacklog, maxBacklogMoves = 256, 8192
	backlogMoveInterval              = 500 * time.Millisecond
)

// findLeaderElsewhere returns the stream that leads the first call of t, or nil unless that is usable and on another node than current.
func (r *routes) findLeaderElsewhere(t *Txn, current *stream) *stream {
	if int(t.routingShard) >= len(r.leaders) {
		return nil
	}
	leader := r.leaders[t.routingShard]
	if leader == nil || leader.connection == current.connection || leader.connection.ctx.Err() != nil || leader.connection.isEvacuated.Load() || !leader.supportsResume() {
		return nil
	}
	return leader
}

// chooseMoveTarget returns the stream on which t continues, or nil.
func (r *routes) chooseMoveTarget(t *Txn) *stream {
	if leader := r.findLeaderElsewhere(t, t.stream); leader != nil && t.resume.MustCancelOnPreviousNode() {
		return leader
	}
	return r.chooseResumeStream(t.stream)
}

// chooseFirstStream is chooseStream for the first call of t.
func (r *routes) chooseFirstStream(t *Txn, key string) *stream {
	t.routingShard = model.FindShard(key, max(len(r.leaders), 1))
	return r.chooseStream(key)
}

// moveBacklogs lets queued first calls follow their leaders. They would otherwise drain at the pace
// of a slow node that has given up its shards, or of the few nodes that returned first from an outage.
func (p *pool) moveBacklogs() {
	if time.Since(p.backlogMoveTime) < backlogMoveInterval {
		return
	}
	p.backlogMoveTime = time.Now()
	current := p.routes.Load()
	for _, s := range current.streams {
		asyncHandles := s.moveBacklog(current)
		for pipeline, handles := range asyncHandles {
			pipeline.post(func() { pipeline.moveBacklog(s, handles) })
		}
	}
}

// moveBacklog interrupts the queued calls of Txns whose leader is elsewhere, and returns the queued calls of each Pipeline.
func (s *stream) moveBacklog(current *routes) (asyncHandles map[*Pipeline][]uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.credits.CountQueuedCalls() < minMovedBacklog || !s.supportsResume() {
		return nil
	}
	asyncHandles = map[*Pipeline][]uint64{}
	moveCount := 0
	for handle := range s.credits.ListQueuedHandles() {
		if pipeline := s.connection.pipelines.findHandleOwner(handle); pipeline != nil {
			asyncHandles[pipeline] = append(asyncHandles[pipeline], handle)
		} else if txn := s.txns[handle]; txn != nil && moveCount < maxBacklogMoves && current.findLeaderElsewhere(txn, s) != nil {
			s.interruptCall(handle, txn)
			moveCount++
		}
	}
	return asyncHandles
}

func (p *Pipeline) moveBacklog(source *stream, handles []uint64) {
	p.deliverReplies()
	current, moveCount := p.client.pool.routes.Load(), 0
	for _, handle := range handles {
		txn := p.handles.findTxn(handle)
		if txn != nil && txn.state.stream == source && txn.isAwaitingGrant() && !txn.isCallInactive && txn.state.resume.MustCancelOnPreviousNode() &&
			moveCount < maxBacklogMoves && current.findLeaderElsewhere(&txn.state, source) != nil {
			txn.startMove()
			moveCount++
		}
	}
}
