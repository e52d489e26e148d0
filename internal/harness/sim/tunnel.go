package sim

import (
	"slices"
	"time"
)

// tunnel is a machine's overlay network process. It handles the packets of all connections and both directions in
// one queue, so nothing overtakes its backlog, and the event loops see that only through GetNetworkDelay.
type tunnel struct {
	busyUntil time.Duration
	busyTime  time.Duration // since the start
	// stolenPercent is set by node.setStealTime.
	stolenPercent int
	// delaySamples has the latest queue delays of a round trip.
	delaySamples [4]time.Duration
}

// passTunnel queues one packet, and returns its delay.
func (n *node) passTunnel() time.Duration {
	if n.limits == nil {
		return 0
	}
	t, cost := &n.resources.tunnel, n.limits.packetCost*100/time.Duration(100-n.resources.tunnel.stolenPercent)
	t.busyUntil, t.busyTime = max(t.busyUntil, n.now)+cost, t.busyTime+cost
	return t.busyUntil - n.now
}

// chargePacket charges the first event loop for one system call, so a plan with a packetCost should have only one loop.
func (n *node) chargePacket() {
	const loopPercent = 60 // as measured on two-core machines
	if n.limits != nil && n.limits.packetCost > 0 && n.isRunning() && !n.isPaused {
		n.loops[0].useCPU(n.limits.packetCost * loopPercent / 100)
	}
}

// sampleTunnelsPeriodically stands for the transport's pings to idle neighbors.
func (w *world) sampleTunnelsPeriodically() {
	const pingInterval = 50 * time.Millisecond
	w.schedule(pingInterval, w.sampleTunnelsPeriodically)
	for _, n := range w.nodes {
		t := &n.resources.tunnel
		t.delaySamples[int(w.now/pingInterval)%len(t.delaySamples)] = 2 * max(t.busyUntil-w.now, 0)
		n.queueDelay = slices.Min(t.delaySamples[:])
	}
}
