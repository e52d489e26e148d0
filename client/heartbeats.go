package client

import (
	"context"
	"sync/atomic"
	"time"

	pb "github.com/edgechase/edgechase/api/edgechase/v1"
)

// heartbeatTimeout is the longest gap between the heartbeats of a running node. It is the watchdog's first ping timeout,
// so a node that was paused before that ping delays no call.
const heartbeatTimeout = replyGracePeriod - firstPingDelay

// heartbeatMonitor lets a watchdog distinguish a paused node from a round trip that has just grown.
// A heartbeat is no response, because it also arrives from a node that receives nothing.
type heartbeatMonitor struct {
	isRunning atomic.Bool
	// isRequested is set by each call with a limit, and cleared at each heartbeat.
	isRequested atomic.Bool
	lastTime    atomic.Pointer[time.Time]
}

func (m *heartbeatMonitor) isRecent() bool {
	lastTime := m.lastTime.Load()
	return lastTime != nil && time.Since(*lastTime) < heartbeatTimeout
}

// requestHeartbeats has the node send heartbeats for idlePingInterval, and then until c has no open transaction.
func (c *connection) requestHeartbeats() {
	c.heartbeats.isRequested.Store(true)
	if c.heartbeats.isRunning.CompareAndSwap(false, true) {
		go func() {
			c.receiveHeartbeats()
			c.heartbeats.isRunning.Store(false)
		}()
	}
}

func (c *connection) receiveHeartbeats() {
	ctx, cancel := context.WithCancel(c.ctx)
	defer cancel()
	heartbeats, err := c.service.WatchHeartbeats(ctx, new(pb.WatchHeartbeatsRequest))
	if err != nil {
		return
	}
	for requestTime := time.Now(); time.Since(requestTime) < idlePingInterval || c.countOpenTransactions() > 0; {
		if _, err := heartbeats.Recv(); err != nil {
			return
		}
		now := time.Now()
		c.heartbeats.lastTime.Store(&now)
		c.uncountedBytes.Store(0)
		if c.heartbeats.isRequested.Swap(false) {
			requestTime = now
		}
	}
}
