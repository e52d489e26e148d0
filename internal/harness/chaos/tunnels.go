package chaos

import (
	"context"
	"sync"
	"time"
)

const (
	// maxSlowDialNodes bounds the listeners of a run with SlowDial, which has one for each ordered pair of nodes.
	maxSlowDialNodes = 64

	tunnelSetupTime = 500 * time.Millisecond
	// delayPerConcurrentSetup is added for each other setup at either node.
	delayPerConcurrentSetup = 100 * time.Millisecond
	// tunnelIdleTime is the silence after which a SlowDial fault closes a tunnel.
	tunnelIdleTime = 3 * time.Second
)

// tunnelSet models an overlay network, which delays the first packet between two nodes until it has set up a tunnel.
type tunnelSet struct {
	mutex   sync.Mutex
	tunnels [maxSlowDialNodes + 1][maxSlowDialNodes + 1]tunnel // symmetric; indexed by node IDs
}

type tunnel struct {
	readyTime   time.Time // zero while the tunnel is closed
	lastUseTime time.Time
}

func (s *tunnelSet) waitForSetup(ctx context.Context, traffic direction) {
	if delay := s.useTunnel(traffic, time.Now()); delay > 0 {
		_ = sleepFor(ctx, delay)
	}
}

// useTunnel returns the delay of a packet. A setup continues even if its dial is abandoned.
func (s *tunnelSet) useTunnel(traffic direction, now time.Time) time.Duration {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	used := s.tunnels[traffic.from][traffic.to]
	if used.readyTime.IsZero() {
		used.readyTime = now.Add(tunnelSetupTime)
		for _, row := range [][]tunnel{s.tunnels[traffic.from][:], s.tunnels[traffic.to][:]} {
			for _, other := range row {
				if other.readyTime.After(now) {
					used.readyTime = used.readyTime.Add(delayPerConcurrentSetup)
				}
			}
		}
	}
	delay := max(used.readyTime.Sub(now), 0)
	used.lastUseTime = now.Add(delay)
	s.tunnels[traffic.from][traffic.to], s.tunnels[traffic.to][traffic.from] = used, used
	return delay
}

func (s *tunnelSet) closeIdleTunnels() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	now := time.Now()
	for from := range s.tunnels {
		for to, existing := range &s.tunnels[from] {
			if now.Sub(existing.lastUseTime) > tunnelIdleTime {
				s.tunnels[from][to] = tunnel{}
			}
		}
	}
}
