package sim

import "time"

// maxMeasuredStealPercent is the most that a host took of one machine in journal/many-nodes.md.
const maxMeasuredStealPercent = 65

// setStealTime slows the tunnel of n as well as its event loops.
func (n *node) setStealTime(percent int) {
	n.tracef("node %d has %d%% steal time", n.id, percent)
	n.stolenPercent, n.resources.tunnel.stolenPercent = percent, percent
}

// varyStealTime redraws the steal time of n every 1 to 8 s. With maxPercent of maxMeasuredStealPercent, the median
// machine loses 13%, and one in twenty over 45%. The changes are no faults, so they excuse nothing.
func (n *node) varyStealTime(maxPercent int) {
	low, high := 0, 20
	switch percentile := n.random.IntN(100); {
	case percentile >= 95:
		low, high = 45, maxMeasuredStealPercent
	case percentile >= 75:
		low, high = 20, 45
	}
	n.setStealTime(n.random.drawInt(low, high) * maxPercent / maxMeasuredStealPercent)
	n.schedule(time.Second+n.random.drawDuration(7*time.Second), func() { n.varyStealTime(maxPercent) })
}

// stallPeriodically calls stallMachine about once a second while over 45% of its time is stolen.
func (n *node) stallPeriodically(maxDuration time.Duration) {
	n.schedule(n.random.drawDuration(2*time.Second), func() {
		var duration time.Duration
		if n.stolenPercent >= 45 {
			duration = n.random.drawLogUniform(maxDuration/20, maxDuration)
			n.stallMachine(duration)
		}
		n.schedule(duration, func() { n.stallPeriodically(maxDuration) })
	})
}

// stallMachine stops the tunnel and the event loops of n together. Its clients leave it as the Go client does.
func (n *node) stallMachine(duration time.Duration) {
	const clientTimeout = 400 * time.Millisecond
	n.tracef("node %d stalls for %s", n.id, duration)
	t := &n.resources.tunnel
	t.busyUntil = max(t.busyUntil, n.now) + duration
	for _, l := range n.loops {
		l.busyUntil = max(l.busyUntil, n.now) + duration
	}
	if duration <= clientTimeout {
		return
	}
	n.schedule(duration, func() { n.isSuspected = false })
	n.schedule(clientTimeout, func() {
		n.isSuspected = true
		for _, a := range n.openAttempts.listAttempts() {
			if a.connection != nil && a.connection.loop.node == n {
				a.leaveSuspectedNode()
			}
		}
	})
}
