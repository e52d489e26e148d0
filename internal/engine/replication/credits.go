package replication

import (
	"slices"
	"time"

	"github.com/edgechase/edgechase/internal/base/codec"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/credit"
	"github.com/edgechase/edgechase/internal/engine/health"
	"github.com/edgechase/edgechase/internal/engine/loop"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

// syncReceipt is what a replica reports about its disk when it acknowledges an append.
type syncReceipt struct {
	Delay time.Duration // of the sync
	// ByteCount is what the node's log wrote during Delay.
	ByteCount int
	Debt      credit.Debt
	// InputDelay is the replica's loop.Context.GetCPUDelay.
	InputDelay time.Duration
}

func (r *syncReceipt) Code(c *codec.Codec) {
	codec.Int(c, &r.Delay)
	codec.Int(c, &r.ByteCount)
	codec.Int(c, &r.Debt)
	codec.Int(c, &r.InputDelay)
}

// creditPool has the windows that all leaders of a Host share, one for each node with a replica of their shards.
type creditPool struct {
	windows map[model.NodeID]*credit.Window
	// backlogged is served in turns.
	backlogged []*appendStream
	reserving  []*streamSet
}

func (p *creditPool) getWindow(context *loop.Context, node model.NodeID) *credit.Window {
	if p.windows[node] == nil {
		p.windows[node] = credit.NewWindow(context, node)
	}
	return p.windows[node]
}

func (p *creditPool) scheduleBacklog(stream *appendStream) {
	if !stream.isScheduled {
		stream.isScheduled = true
		p.backlogged = append(p.backlogged, stream)
	}
}

// finishFlush ends the reservations, and sends as much of the backlogs as has credit.
func (p *creditPool) finishFlush() {
	for _, set := range p.reserving {
		set.cancelReservations()
	}
	p.reserving = p.reserving[:0]
	waitingCount := 0
	for index := 0; index < len(p.backlogged); index++ {
		switch stream := p.backlogged[index]; {
		case stream.sendBacklog():
			p.backlogged = append(p.backlogged, stream)
		case stream.backlogBytes > 0:
			p.backlogged[waitingCount] = stream
			waitingCount++
		default:
			stream.isScheduled = false
		}
	}
	p.backlogged = slices.Delete(p.backlogged, waitingCount, len(p.backlogged))
}

// streamSet decides whether a leader has the credit to propose row values.
type streamSet struct {
	leader      *leadership
	known       []*appendStream
	isReserving bool // the set is in creditPool.reserving
}

// get returns the stream to node, which it adds if necessary.
func (s *streamSet) get(node model.NodeID) *appendStream {
	for _, stream := range s.known {
		if stream.node == node {
			return stream
		}
	}
	env := s.leader.env
	s.known = append(s.known, &appendStream{leader: s.leader, node: node, window: env.credits.getWindow(env.context, node), link: env.links.Get(node)})
	return s.known[len(s.known)-1]
}

// findSearching returns the stream to node if that has a logSearch, or nil.
func (s *streamSet) findSearching(node model.NodeID) *appendStream {
	for _, stream := range s.known {
		if stream.search != nil && stream.node == node {
			return stream
		}
	}
	return nil
}

// findLimit requires credit from the leader and a quorum. That quorum has no backlog, so a fence that follows waits for none.
// It also waits for every other healthy follower, which would otherwise fall behind until it needed a replica copy.
func (s *streamSet) findLimit(byteCount int) (limit credit.Limit) {
	self, voters := s.leader.env.self, s.leader.log.membership.Voters
	if s.leader.proposals.isBlocked() {
		return credit.Limit{Node: self, Resource: credit.ResourceDisk}
	}
	creditCount := 0
	for _, node := range voters {
		switch found := s.get(node).findLimit(byteCount); {
		case !found.IsReached():
			creditCount++
		case node == self:
			return found
		default:
			limit = found
		}
	}
	if creditCount <= len(voters)/2 {
		return limit
	}
	for _, stream := range s.known {
		if limit = stream.findHealthyLimit(byteCount); limit.IsReached() && !s.isSlow(stream) {
			return limit
		}
	}
	return credit.Limit{}
}

// isSlow reports whether the shard leaves a follower behind, instead of slowing down to its rate.
func (s *streamSet) isSlow(stream *appendStream) bool {
	member := s.leader.followers.get(stream.node)
	if !member.isResponsive() || member.health == health.Avoided {
		return true
	}
	if stream.isLagging() && !stream.window.HasStopped() { // A few short stalls would use up the entries that stay in memory.
		return false
	}
	return !stream.link.IsTransferringAppend() && hasQuorum(s.leader.log.membership.Voters, func(node model.NodeID) bool {
		return stream.window.IsStalled(s.get(node).window)
	})
}

// reserveCredit must follow a findLimit that found none.
func (s *streamSet) reserveCredit(byteCount int) {
	if pool := &s.leader.env.credits; !s.isReserving {
		s.isReserving, pool.reserving = true, append(pool.reserving, s)
	}
	for _, stream := range s.known {
		if stream.lacksCredit = stream.findLimit(byteCount).IsReached(); !stream.lacksCredit {
			stream.reserveCredit(byteCount)
		} else if stream.isLagging() {
			// What was proposed while the follower counted as slow is not owed.
			stream.lagCreditBytes = max(stream.lagCreditBytes, 0) - byteCount
		}
	}
}

// flushAppends ends the pacing of the fragmented appends, for which a fence would wait.
func (s *streamSet) flushAppends() {
	for _, stream := range s.known {
		stream.link.FlushAppends(wire.Route(s.leader.peers.state.shard))
	}
}

func (s *streamSet) cancelReservations() {
	s.isReserving = false
	for _, stream := range s.known {
		stream.cancelReservation()
	}
}

// remove returns all credit of the stream to node.
func (s *streamSet) remove(node model.NodeID) {
	stream := s.get(node)
	stream.reset()
	stream.cancelReservation()
	s.known = slices.DeleteFunc(s.known, func(other *appendStream) bool { return other == stream })
}

func (s *streamSet) removeAll() {
	for len(s.known) > 0 {
		s.remove(s.known[0].node)
	}
}

// runTick takes the credit back from a replica that has stopped answering, because the others on its node may still work.
func (s *streamSet) runTick() {
	for _, stream := range s.known {
		if stream.node != s.leader.env.self && s.leader.followers.get(stream.node).unresponsiveTicks > s.leader.env.electionTicks {
			stream.restart()
		}
	}
}
