package replication

import (
	"slices"
	"time"

	"github.com/edgechase/edgechase/internal/base/codec"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/credit"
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

// creditPool has the credit that all leaders of a Host share, for each node with a replica of their shards.
type creditPool struct {
	budgets map[model.NodeID]*credit.LagBudget
	// backlogged is served in turns. lagging has the budgets of those that wait for credit.
	backlogged []*appendStream
	lagging    []*credit.LagBudget
	reserving  []*streamSet
}

func (p *creditPool) getBudget(links *credit.Links, node model.NodeID) *credit.LagBudget {
	if p.budgets[node] == nil {
		p.budgets[node] = credit.NewLagBudget(links.Get(node))
	}
	return p.budgets[node]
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
		stream := p.backlogged[index]
		result := stream.sendBacklog()
		switch {
		case result == backlogSent:
			p.backlogged = append(p.backlogged, stream)
		case stream.backlogBytes > 0:
			p.backlogged[waitingCount] = stream
			waitingCount++
		default:
			stream.isScheduled = false
		}
		stream.lacksCatchUpCredit = result == backlogLacksCredit
	}
	p.backlogged = slices.Delete(p.backlogged, waitingCount, len(p.backlogged))
	p.updateLags()
}

func (p *creditPool) updateLags() {
	for _, budget := range p.lagging {
		budget.BacklogBytes = 0
	}
	p.lagging = p.lagging[:0]
	for _, stream := range p.backlogged {
		if stream.lacksCatchUpCredit {
			stream.budget.BacklogBytes += stream.backlogBytes
			p.lagging = append(p.lagging, stream.budget)
		}
	}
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
	budget := env.credits.getBudget(env.links, node)
	s.known = append(s.known, &appendStream{leader: s.leader, node: node, budget: budget, window: budget.Window, link: env.links.Get(node)})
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

// findLimit requires credit from a quorum, with or without the leader. That quorum has no backlog, so a fence that follows waits for none.
// The other members may lag by their credit.LagBudget.
func (s *streamSet) findLimit(byteCount int) (limit credit.Limit) {
	self, voters := s.leader.env.self, s.leader.log.membership.Voters
	if s.leader.proposals.isBlocked() {
		return credit.Limit{Node: self, Resource: credit.ResourceDisk}
	}
	creditCount := 0
	for _, node := range voters {
		if found := s.get(node).findLimit(byteCount); !found.IsReached() {
			creditCount++
		} else if limit.Node != self {
			limit = found
		}
	}
	if creditCount <= len(voters)/2 {
		return limit
	}
	for _, stream := range s.known {
		if limit = stream.budget.FindLimit(); limit.IsReached() && stream.isLagBounded() {
			return limit
		}
	}
	return credit.Limit{}
}

// reserveCredit must follow a findLimit that found none.
func (s *streamSet) reserveCredit(byteCount int) {
	if pool := &s.leader.env.credits; !s.isReserving {
		s.isReserving, pool.reserving = true, append(pool.reserving, s)
	}
	for _, stream := range s.known {
		if stream.lacksCredit = stream.findLimit(byteCount).IsReached(); !stream.lacksCredit {
			stream.reserveCredit(byteCount)
		}
		if stream.isLagBounded() {
			stream.budget.Acquire(byteCount)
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

func (s *streamSet) runTick() {
	for _, stream := range s.known {
		if stream.node != s.leader.env.self {
			stream.runTick(s.leader.followers.get(stream.node))
		}
	}
}
