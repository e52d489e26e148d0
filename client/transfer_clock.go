package client

import (
	"sync"
	"time"
)

// transferClock measures the time during which a connection receives the rows of at least one snapshot read.
type transferClock struct {
	mutex       sync.Mutex
	activeCount int
	// total is the measured time until updateTime.
	total      time.Duration
	updateTime time.Time
}

// addTransfers changes the number of transfers in progress by count, and returns the measured time.
func (c *transferClock) addTransfers(count int) time.Duration {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now := time.Now()
	if c.activeCount > 0 {
		c.total += now.Sub(c.updateTime)
	}
	c.activeCount, c.updateTime = c.activeCount+count, now
	return c.total
}

func (c *transferClock) getTotal() time.Duration { return c.addTransfers(0) }
