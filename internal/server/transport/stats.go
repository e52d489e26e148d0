package transport

import (
	"sync/atomic"

	"github.com/edgechase/edgechase/internal/base/model"
)

// Stats is a snapshot of a Transport. The unsigned fields count from its creation.
type Stats struct {
	// ConnectedLinks work. RelayedLinks are those of them without a working direct connection.
	ConnectedLinks int `json:"connected_links"`
	RelayedLinks   int `json:"relayed_links"`
	// StalledLinks have overdue acknowledgments.
	StalledLinks    int `json:"stalled_links"`
	QueuedBytes     int `json:"queued_bytes"`
	OpenConnections int `json:"open_connections"`
	// MissingNeighbors is the number of backbone neighbors without a working direct connection.
	MissingNeighbors int `json:"missing_neighbors"`
	// BlockedNodes get small packets from this node, but not its frames.
	BlockedNodes []model.NodeID `json:"blocked_nodes,omitempty"`
	// UnreachableNodes are the listed nodes to which no path leads, in ascending order.
	UnreachableNodes []model.NodeID `json:"unreachable_nodes,omitempty"`

	Writes            uint64 `json:"writes"`
	SentBytes         uint64 `json:"sent_bytes"`
	ForwardedPackets  uint64 `json:"forwarded_packets"`
	Retransmissions   uint64 `json:"retransmissions"`
	Dials             uint64 `json:"dials"`
	Connections       uint64 `json:"connections"`
	Resets            uint64 `json:"resets"`
	RefusedHandshakes uint64 `json:"refused_handshakes"`
}

type counters struct {
	writes, sentBytes, forwardedPackets, retransmissions, dials, connections, resets, refusedHandshakes atomic.Uint64
}

// GetStats returns the current Stats.
func (t *Transport) GetStats() Stats {
	stats := Stats{
		MissingNeighbors:  t.routes.countMissingNeighbors(),
		Writes:            t.counters.writes.Load(),
		SentBytes:         t.counters.sentBytes.Load(),
		ForwardedPackets:  t.counters.forwardedPackets.Load(),
		Retransmissions:   t.counters.retransmissions.Load(),
		Dials:             t.counters.dials.Load(),
		Connections:       t.counters.connections.Load(),
		Resets:            t.counters.resets.Load(),
		RefusedHandshakes: t.counters.refusedHandshakes.Load(),
	}
	peers := t.peers.Load()
	for node := range model.NodeID(len(peers.entries)) {
		if peers.getAddress(node) != "" && !t.routes.distances.isReachable(node) {
			stats.UnreachableNodes = append(stats.UnreachableNodes, node)
		}
	}
	for _, l := range t.listLinks() {
		stats.addLink(l, peers.getAddress(l.peer) != "")
	}
	return stats
}

func (s *Stats) addLink(l *link, isListed bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	s.QueuedBytes += l.queue.getSize()
	if l.direct.Load() != nil {
		s.OpenConnections++
	}
	if l.blockage.isBlocked.Load() {
		s.BlockedNodes = append(s.BlockedNodes, l.peer)
	}
	isStalled := l.queue.getSize() > 0 && l.timeouts.stallTicks >= redialTicks
	if isStalled && isListed {
		s.StalledLinks++
	}
	if !isStalled && l.peerIncarnation != 0 && l.transport.routes.distances.isReachable(l.peer) {
		s.ConnectedLinks++
		if !l.direct.Load().isWorking() && !l.transport.findConnection(l.peer).isWorking() {
			s.RelayedLinks++
		}
	}
}
