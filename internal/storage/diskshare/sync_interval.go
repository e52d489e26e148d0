package diskshare

import (
	"math"
	"time"
)

const (
	// EventSyncIntervalFactor gives each loop's event log fewer operations than the Raft log, which all loops wait for.
	EventSyncIntervalFactor = 2
	// maxSyncInterval fits the logs of a node with five event loops into 1,500 operations a second.
	maxSyncInterval = 8 * time.Millisecond
	// The interval grows while stalls take more than 1/stallDivisor of the time, by 1/intervalGainDivisor of the excess.
	stallDivisor, intervalGainDivisor = 50, 50
	// minSyncInterval is negative, so that one stall of a disk that has had none changes nothing.
	minSyncInterval = -activePeriod / intervalGainDivisor
	// The interval falls fastDecayFactor times faster while the load, averaged over loadPeriod, is under half of that at the last stall.
	fastDecayFactor = 8
	loadPeriod      = 500 * time.Millisecond
)

// syncIntervalController keeps the logs within the operations of a disk that is throttled in time slices.
//
// Where requests queue evenly, a slow sync makes the next batch larger, and nothing else is needed. This
// disk is fast until the slice's quota is used, so the logs would spend that on small syncs, and then stall.
type syncIntervalController struct {
	interval, lastDuration, lastSyncTime time.Duration
	lastByteCount                        int
	// load is a decaying sum of the bytes that the log has written, and of those that the row store has read.
	load, loadAtStall float64
}

func (c *syncIntervalController) addSync(byteCount int, duration, now time.Duration) {
	elapsed := now - c.lastSyncTime
	if c.load = c.load*math.Exp(-float64(elapsed)/float64(loadPeriod)) + float64(byteCount); 2*c.load < c.loadAtStall {
		elapsed *= fastDecayFactor
	}
	c.interval = max(c.interval-elapsed/(stallDivisor*intervalGainDivisor), minSyncInterval)
	// A sync of a large row is long because of its bytes, which no interval saves.
	expectedDuration := c.lastDuration * time.Duration(max(byteCount/max(c.lastByteCount, 1), 1))
	if isStall := duration >= minStallDelay+4*expectedDuration; isStall {
		c.interval = min(c.interval+min(duration, activePeriod)/intervalGainDivisor, maxSyncInterval)
		c.loadAtStall = c.load
	}
	c.lastByteCount, c.lastDuration, c.lastSyncTime = byteCount, duration, now
}
