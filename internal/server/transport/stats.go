package transport

import "sync/atomic"

// Stats is a snapshot of a Transport. The unsigned fields count from its creation.
type Stats struct {
	ConnectedLinks int `json:"connected_links"`
	// StalledLinks have no connection, or one on which acknowledgments are overdue.
	StalledLinks int `json:"stalled_links"`
	QueuedBytes  int `json:"queued_bytes"`

	Writes            uint64 `json:"writes"`
	SentBytes         uint64 `json:"sent_bytes"`
	Connections       uint64 `json:"connections"`
	Resets            uint64 `json:"resets"`
	RefusedHandshakes uint64 `json:"refused_handshakes"`
}

type counters struct {
	writes, sentBytes, connections, resets, refusedHandshakes atomic.Uint64
}

// GetStats returns the current Stats.
func (t *Transport) GetStats() Stats {
	stats := Stats{
		Writes:            t.counters.writes.Load(),
		SentBytes:         t.counters.sentBytes.Load(),
		Connections:       t.counters.connections.Load(),
		Resets:            t.counters.resets.Load(),
		RefusedHandshakes: t.counters.refusedHandshakes.Load(),
	}
	for _, link := range t.listLinks() {
		link.mutex.Lock()
		stats.QueuedBytes += link.queue.getSize()
		if !link.isStalled() {
			stats.ConnectedLinks++
		} else if link.getAddress() != "" {
			stats.StalledLinks++
		}
		link.mutex.Unlock()
	}
	return stats
}
