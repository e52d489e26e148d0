package health

import (
	"slices"
	"time"

	"github.com/edgechase/edgechase/internal/base/config"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/loop"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

const (
	// A node selects selectedPeerCount peers that answer, whatever the size of the cluster.
	selectedPeerCount = 4
	// minReportCount keeps one bad link, or one slow peer, from making a node slow.
	minReportCount = 2
	// A peer that is silent for more than maxSilentTicks has failed, which is a matter for elections.
	// The late replies after a shorter pause are too few to move a median.
	maxSilentTicks = windowLength / 2
	// An outage is a series of at least minOutageTicks unanswered probes. It counts for outageExpiryTicks.
	minOutageTicks    = 2
	outageExpiryTicks = 10 * ticksPerSecond
)

type outage struct{ endTick, tickCount int }

// peer is a node with which this one exchanges probes.
type peer struct {
	node model.NodeID
	// isSelected is this node's choice. The peer is also probed until expiryTick if it has selected this node.
	isSelected bool
	expiryTick int

	lastProbe       probe
	probeExpiryTick int

	// roundTrips is answeredProbes, followed by the ages of the probes after answeredTick.
	roundTrips, answeredProbes sampleWindow
	answeredTick               int
	silentTicks                int
	hasReplied                 bool
	outages                    []outage
}

func (p *peer) isResponsive() bool { return p.hasReplied && p.silentTicks <= maxSilentTicks }

// getFlapping omits the longest outage, because a single failure says nothing about the next.
// It returns 0 soon after the last, so that a node which has recovered does not keep another from being avoided.
func (p *peer) getFlapping(tickCount int) time.Duration {
	if len(p.outages) == 0 || tickCount > p.outages[len(p.outages)-1].endTick+2*ticksPerSecond {
		return 0
	}
	totalTicks, longestTicks := 0, 0
	for _, past := range p.outages {
		totalTicks, longestTicks = totalTicks+past.tickCount, max(longestTicks, past.tickCount)
	}
	return time.Duration(totalTicks-longestTicks) * tickInterval
}

// peerSet selects and measures the peers of a node.
type peerSet struct {
	context   *loop.Context
	cluster   *config.Cluster
	known     []*peer
	tickCount int
}

func (s *peerSet) find(node model.NodeID) *peer {
	if index := slices.IndexFunc(s.known, func(p *peer) bool { return p.node == node }); index >= 0 {
		return s.known[index]
	}
	return nil
}

// renew returns the peer on node, which it adds if necessary, and postpones its expiry.
func (s *peerSet) renew(node model.NodeID) *peer {
	p := s.find(node)
	if p == nil {
		p = &peer{node: node, answeredTick: s.tickCount}
		s.known = append(s.known, p)
	}
	p.expiryTick = s.tickCount + outageExpiryTicks
	return p
}

func (s *peerSet) runTick(raftPeers []model.NodeID, selectsAll bool) {
	s.tickCount++
	for _, p := range s.known {
		p.isSelected = false
		if p.silentTicks++; !p.isResponsive() {
			p.answeredProbes, p.answeredTick = sampleWindow{}, s.tickCount
		}
		p.roundTrips = p.answeredProbes
		for ageTicks := min(s.tickCount-p.answeredTick-1, windowLength); ageTicks > 0; ageTicks-- {
			p.roundTrips.addSample(time.Duration(ageTicks) * tickInterval)
		}
		if p.isResponsive() { // An outage in progress keeps the earlier ones.
			p.outages = slices.DeleteFunc(p.outages, func(past outage) bool { return s.tickCount > past.endTick+outageExpiryTicks })
		}
	}
	candidates := s.listCandidates(raftPeers)
	firstIndex, _ := slices.BinarySearch(candidates, s.context.Node)
	for offset, selectedCount := 0, 0; offset < len(candidates) && (selectsAll || selectedCount < selectedPeerCount); offset++ {
		p := s.renew(candidates[(firstIndex+offset)%len(candidates)])
		if p.isSelected = true; p.silentTicks <= maxSilentTicks {
			selectedCount++
		}
	}
	s.known = slices.DeleteFunc(s.known, func(p *peer) bool { return s.tickCount > p.expiryTick })
}

// listCandidates adds successors in the node list if there are too few raftPeers: a node without replicas still has clients and relays.
func (s *peerSet) listCandidates(raftPeers []model.NodeID) []model.NodeID {
	nodes := s.cluster.Nodes
	if len(nodes) <= minReportCount {
		return nil
	}
	if len(raftPeers) >= minReportCount {
		return raftPeers
	}
	candidates := slices.Clone(raftPeers)
	ownIndex := slices.IndexFunc(nodes, func(node config.Node) bool { return node.ID == s.context.Node })
	for offset := range minReportCount {
		candidates = append(candidates, nodes[(ownIndex+1+offset)%len(nodes)].ID)
	}
	slices.Sort(candidates)
	return slices.Compact(candidates)
}

func (s *peerSet) handleProbe(from model.NodeID, received *probe) {
	s.context.SendOnLane(from, wire.LaneControl, monitorRoute, &received.Reply)
	if received.IsSelected {
		s.renew(from)
	}
	if p := s.find(from); p != nil {
		if received.Status.Level == Avoided && p.lastProbe.Status.Level != Avoided {
			s.context.SendOnLane(s.context.Node, wire.LaneControl, wire.RouteAllLoops, &avoidedPeer{from})
		}
		p.lastProbe, p.probeExpiryTick = *received, s.tickCount+maxSilentTicks
	}
}

func (s *peerSet) handleReply(from model.NodeID, reply *probeReply) {
	p, now := s.find(from), s.context.Now()
	if p == nil {
		return
	}
	if unansweredCount := p.silentTicks - 1; p.hasReplied && s.isOutage(p, unansweredCount) {
		p.outages = append(p.outages, outage{s.tickCount, unansweredCount})
	}
	p.silentTicks, p.hasReplied = 0, true
	// An earlier probe has waited for the end of a failure, and a later one is from before a restart.
	if reply.SendTick > p.answeredTick && reply.SendTick <= s.tickCount {
		p.answeredTick = reply.SendTick
		p.answeredProbes.addSample(max(now-reply.SendTime, 1))
	}
}

// isOutage allows for the round trips to the other peers: while all nodes pause, a few late replies are no fault of subject.
func (s *peerSet) isOutage(subject *peer, unansweredCount int) bool {
	if unansweredCount < minOutageTicks {
		return false
	}
	var comparison report
	s.comparePeer(subject, &comparison)
	return unansweredCount >= minOutageTicks+int(slowRatio*comparison.References[RoundTrip]/tickInterval)
}

// listReporters yields the peers whose lastProbe is recent.
func (s *peerSet) listReporters(yield func(*peer) bool) {
	for _, p := range s.known {
		if s.tickCount < p.probeExpiryTick && !yield(p) {
			return
		}
	}
}

// getRecentRoundTrip returns the round trip that the last two probes to most responsive peers have reached, or 0.
func (s *peerSet) getRecentRoundTrip() time.Duration {
	roundTrips := make([]time.Duration, 0, 2*selectedPeerCount)
	for _, p := range s.known {
		if p.isResponsive() {
			roundTrips = append(roundTrips, p.answeredProbes.getRecentMin())
		}
	}
	if len(roundTrips) == 0 {
		return 0
	}
	return findLowerMedian(roundTrips)
}

// comparePeer fills in what this node has measured of subject and of its other peers, if it has any.
func (s *peerSet) comparePeer(subject *peer, result *report) {
	roundTrips, flappings := make([]time.Duration, 0, 2*selectedPeerCount), make([]time.Duration, 0, 2*selectedPeerCount)
	for _, p := range s.known {
		if p != subject && p.isResponsive() {
			roundTrips, flappings = append(roundTrips, p.roundTrips.upperQuartile), append(flappings, p.getFlapping(s.tickCount))
		}
	}
	if len(roundTrips) > 0 {
		result.RoundTrip, result.References[RoundTrip] = subject.roundTrips.median, findLowerMedian(roundTrips)
		result.Flapping, result.References[Flapping] = subject.getFlapping(s.tickCount), max(findLowerMedian(flappings), 1)
	}
}
