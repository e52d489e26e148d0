package client

import (
	"iter"
	"time"

	"github.com/edgechase/edgechase/internal/base/model"
)

const (
	// maxBacklogMoves is for one stream and one checkInterval. It bounds the pause of a Pipeline.
	maxBacklogMoves = 2048
	// A first call without a reply after minMovedCallDelay probably waits for admission on its node.
	minMovedCallDelay = 100 * time.Millisecond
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

// moveBacklogs lets delayed first calls follow their leaders. They would otherwise drain at the pace
// of a slow node that has given up its shards, or of the few nodes that returned first from an outage.
func (p *pool) moveBacklogs() {
	if !p.mayHaveMovableBacklog {
		return
	}
	p.mayHaveMovableBacklog = false
	current := p.routes.Load()
	for _, s := range current.streams {
		s.postToAttempts(p.listMovableBacklog(s, current), func(a *attempt) {
			if a.isAwaitingGrant() && !a.isCallInactive && a.resume.MustCancelOnPreviousNode() {
				a.startMove()
			}
		})
	}
}

// listMovableBacklog yields the handles of the delayed first calls of s whose leader is elsewhere. The iteration needs s.mutex.
func (p *pool) listMovableBacklog(s *stream, current *routes) iter.Seq[uint64] {
	return func(yield func(uint64) bool) {
		moveCount := 0
		for handle, sentDuration := range s.credits.ListUnansweredCalls {
			slot := s.handles.findSlot(handle)
			if slot == nil || !slot.isReplyDue || current.findLeaderElsewhere(slot.attempt, s) == nil {
				continue
			}
			if p.mayHaveMovableBacklog = true; sentDuration > 0 && sentDuration < minMovedCallDelay {
				continue
			}
			if moveCount++; moveCount > maxBacklogMoves || !yield(handle) {
				return
			}
		}
	}
}
