package client

import (
	"iter"
	"time"

	"github.com/edgechase/edgechase/internal/base/model"
)

const (
	// A stream with minMovedBacklog queued calls is checked every backlogMoveInterval, and gives up at most maxBacklogMoves, which bounds the pause of a Pipeline.
	minMovedBacklog, maxBacklogMoves = 256, 8192
	backlogMoveInterval              = 500 * time.Millisecond
)

// findLeaderElsewhere returns the stream that leads the first call of a, or nil unless that is usable and on another node than current.
func (r *routes) findLeaderElsewhere(a *attempt, current *stream) *stream {
	if int(a.routingShard) >= len(r.leaders) {
		return nil
	}
	leader := r.leaders[a.routingShard]
	if leader == nil || leader.connection == current.connection || leader.connection.ctx.Err() != nil || leader.connection.isEvacuated.Load() {
		return nil
	}
	return leader
}

// chooseMoveTarget returns the stream on which a continues, or nil.
func (r *routes) chooseMoveTarget(a *attempt) *stream {
	if leader := r.findLeaderElsewhere(a, a.stream); leader != nil && a.resume.MustCancelOnPreviousNode() {
		return leader
	}
	return r.chooseResumeStream(a.stream)
}

// chooseFirstStream is chooseStream for the first call of a.
func (r *routes) chooseFirstStream(a *attempt, key string) *stream {
	a.routingShard = model.FindShard(key, max(len(r.leaders), 1))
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
		s.postToAttempts(s.listMovableBacklog(current), func(a *attempt) {
			if a.isAwaitingGrant() && !a.isCallInactive && a.resume.MustCancelOnPreviousNode() {
				a.startMove()
			}
		})
	}
}

// listMovableBacklog yields the handles of queued calls whose leader is elsewhere. The iteration needs s.mutex.
func (s *stream) listMovableBacklog(current *routes) iter.Seq[uint64] {
	return func(yield func(uint64) bool) {
		if s.credits.CountQueuedCalls() < minMovedBacklog {
			return
		}
		moveCount := 0
		for handle := range s.credits.ListQueuedHandles() {
			if current.findLeaderElsewhere(s.handles.findSlot(handle).attempt, s) == nil {
				continue
			}
			if moveCount++; moveCount > maxBacklogMoves || !yield(handle) {
				return
			}
		}
	}
}
