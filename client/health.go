package client

import (
	"errors"
	"fmt"
	"time"
)

const (
	// checkInterval is the period of health checks. A node with open transactions that was silent for one is pinged.
	checkInterval = 125 * time.Millisecond
	// suspectTimeout is a node's silence after which new transactions begin elsewhere.
	suspectTimeout = 5 * checkInterval
	// placementInterval is the period at which all streams of a connection in use are pinged for their shards.
	placementInterval = 8 * checkInterval
	// idlePingInterval replaces both periods for a connection that is not in use.
	idlePingInterval = 25 * time.Second
	// retireDelay lets a transaction that has just chosen a retiring connection begin on it.
	retireDelay = 2 * checkInterval
)

var errRetired = errors.New("connection was drained")

// health is owned by the pool's goroutine. Its durations count checks, not elapsed
// time, so a pause of this process does not count against the nodes.
type health struct {
	age           time.Duration
	responseCount uint64 // at the last check
	// silence grows only while isResponseDue, because nothing makes an idle node respond.
	silence        time.Duration
	isResponseDue  bool
	openTime       time.Duration // since the last check without an open transaction
	unusedTime     time.Duration // since the last transaction
	placementAge   time.Duration
	needsPlacement bool
	idleTime       time.Duration // retiring without transactions
	drainTime      time.Duration // since the node announced its drain, or that it is avoided
	// mayHaveMovedTxns is set once a drain has begun to move transactions.
	mayHaveMovedTxns bool
	// isUnlisted retires the connection, unless its address is listed again before it closes.
	isUnlisted bool
	// isSuperseded is set once the address may be dialed again, although this connection is open.
	isSuperseded bool
}

// checkHealth runs every checkInterval.
func (c *connection) checkHealth(nodeTimeout time.Duration) {
	c.health.age += checkInterval
	c.measureUse()
	if responseCount := c.responseCount.Load(); responseCount > c.health.responseCount {
		c.health.responseCount, c.health.silence, c.health.isResponseDue = responseCount, 0, false
	} else if !c.isReady.Load() || (c.health.isResponseDue || c.health.unusedTime == 0) && !c.isPingDelayedLocally() {
		c.health.silence += checkInterval
	}
	if c.health.silence >= nodeTimeout {
		c.close(fmt.Errorf("no response for %v", nodeTimeout))
	}
	if c.isReady.Load() {
		c.sendPings()
		c.closeIfRetired()
	}
}

// isPingDelayedLocally reports whether the last check's ping still waits for a CPU or a mutex of this process.
func (c *connection) isPingDelayedLocally() bool {
	return c.streams[0].isPingDue.Load() && !c.isSending.Load()
}

func (c *connection) measureUse() {
	c.health.openTime += checkInterval
	if !c.isReady.Load() || c.countOpenTransactions() == 0 {
		c.health.openTime = 0
	}
	c.health.unusedTime += checkInterval
	if c.wasChosen.Swap(false) || c.health.openTime > 0 {
		c.health.unusedTime, c.health.needsPlacement = 0, true
	}
}

func (c *connection) sendPings() {
	var pinged []*stream
	c.health.placementAge += checkInterval
	if c.health.placementAge >= idlePingInterval || c.health.placementAge >= placementInterval && c.health.needsPlacement {
		pinged, c.health.placementAge, c.health.needsPlacement = c.streams, 0, false
	} else if c.health.silence > 0 {
		pinged = c.streams[:1]
	}
	for _, stream := range pinged {
		c.health.isResponseDue = true
		stream.sendPing()
	}
}

func (c *connection) closeIfRetired() {
	if !c.shouldRetire() || c.countOpenTransactions() > 0 {
		c.health.idleTime = 0
		return
	}
	c.health.idleTime += checkInterval
	mayAwaitResumes := c.isEvacuated.Load() || c.health.mayHaveMovedTxns
	if c.health.idleTime >= evacuatedCloseDelay && !c.isKeptForResumes() || c.health.idleTime >= retireDelay && !mayAwaitResumes {
		c.close(errRetired)
	}
}

// isKeptForResumes reports whether c is due to close, but its node could then release locks that a resume has yet to claim.
// A draining node learns from the shards that those resumes have finished, and then closes c itself.
func (c *connection) isKeptForResumes() bool {
	return c.health.idleTime >= evacuatedCloseDelay && c.movedTxnCount.Load() > 0
}

func (c *connection) shouldRetire() bool { return c.isRetiring.Load() || c.health.isUnlisted }

// isHealthy reports whether the connection takes new transactions, or is expected to soon.
func (c *connection) isHealthy() bool { return c.isWorking() && !c.isAvoided.Load() }

// isWorking is isHealthy, except that the node may be slow.
func (c *connection) isWorking() bool {
	return c.ctx.Err() == nil && !c.shouldRetire() && c.health.silence < suspectTimeout
}
