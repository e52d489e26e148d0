package client

import (
	"errors"
	"fmt"
	"time"
)

const (
	// checkInterval is the period of health checks. A node that was silent for one is pinged.
	checkInterval = 125 * time.Millisecond
	// suspectTimeout is a node's silence after which new transactions begin elsewhere.
	suspectTimeout = 5 * checkInterval
	// placementInterval is the period at which all streams are pinged for their shards.
	placementInterval = 8 * checkInterval
	// retireDelay lets a transaction that has just chosen a retiring connection begin on it.
	retireDelay = 2 * checkInterval
)

var errRetired = errors.New("connection was drained")

// health is owned by the pool's goroutine. Its durations count checks, not elapsed
// time, so a pause of this process does not count against the nodes.
type health struct {
	age      time.Duration
	silence  time.Duration
	idleTime time.Duration // retiring without transactions
	// isUnlisted retires the connection, unless its address is listed again before it closes.
	isUnlisted bool
	// isSuperseded is set once the address has been given to a connection with a renewed certificate.
	isSuperseded bool
}

// checkHealth runs every checkInterval.
func (c *connection) checkHealth(nodeTimeout time.Duration) {
	c.health.age += checkInterval
	c.health.silence += checkInterval
	if c.hasResponded.Swap(false) {
		c.health.silence = 0
	}
	if c.health.silence >= nodeTimeout {
		c.close(fmt.Errorf("no response for %v", nodeTimeout))
	}
	if c.isReady.Load() {
		c.sendPings()
		c.closeIfRetired()
	}
}

func (c *connection) sendPings() {
	for index, stream := range c.streams {
		if c.health.age%placementInterval == 0 || index == 0 && c.health.silence > 0 {
			stream.sendPing()
		}
	}
}

func (c *connection) closeIfRetired() {
	if !c.shouldRetire() || c.countOpenTransactions() > 0 {
		c.health.idleTime = 0
		return
	}
	c.health.idleTime += checkInterval
	if c.health.idleTime >= retireDelay {
		c.close(errRetired)
	}
}

func (c *connection) shouldRetire() bool { return c.isRetiring.Load() || c.health.isUnlisted }

// isHealthy reports whether the connection takes new transactions, or is expected to soon.
func (c *connection) isHealthy() bool {
	return c.ctx.Err() == nil && !c.shouldRetire() && c.health.silence < suspectTimeout
}
