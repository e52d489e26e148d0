package client

import (
	"context"
	"sync/atomic"
	"time"

	pb "github.com/edgechase/edgechase/api/edgechase/v1"
)

const (
	// sustainedMissCount misses within one demandWindow justify a connection.
	sustainedMissCount = 4
	demandWindow       = 8 * time.Second
	// hintInterval is the least time between two ListLeaders calls, and the timeout of each.
	hintInterval = time.Second
)

// missCounts has, by shard, the number of transactions that did not begin on its leader.
type missCounts []atomic.Uint32

// addMiss saturates, so that a high rate of misses causes no write contention.
func (m missCounts) addMiss(shard int) {
	if m[shard].Load() < sustainedMissCount {
		m[shard].Add(1)
	}
}

// demandTracker decides which nodes are worth a connection. The pool's goroutine owns it.
type demandTracker struct {
	misses      missCounts // shared with the routes
	windowStart time.Time
	// leaderAddresses is the last answer to ListLeaders.
	leaderAddresses atomic.Pointer[[]string]
	lastRequestTime time.Time
	// wasConnected has the addresses that have had a ready connection.
	wasConnected map[string]bool
}

// recordConnections updates wasConnected, which it keeps from growing beyond listedAddresses.
func (d *demandTracker) recordConnections(connections []*connection, listedAddresses []string) {
	if d.wasConnected == nil || len(d.wasConnected) > len(listedAddresses) {
		d.wasConnected = map[string]bool{}
	}
	for _, connection := range connections {
		if connection.isReady.Load() {
			d.wasConnected[connection.address] = true
		}
	}
}

func (d *demandTracker) getMissCounts(shardCount int) missCounts {
	if len(d.misses) != shardCount || time.Since(d.windowStart) > demandWindow {
		d.misses, d.windowStart = make(missCounts, shardCount), time.Now()
	}
	return d.misses
}

// findAddresses returns the addresses of the leaders with sustained misses. The empty
// address represents all leaders that are unknown or for which isListed is false.
func (d *demandTracker) findAddresses(isListed func(string) bool) map[string]bool {
	var leaders []string
	if loaded := d.leaderAddresses.Load(); loaded != nil {
		leaders = *loaded
	}
	totals, isDemanded := map[string]uint32{}, map[string]bool{}
	for shard := range d.misses {
		missCount, address := d.misses[shard].Load(), ""
		if missCount == 0 {
			continue
		}
		if shard < len(leaders) && isListed(leaders[shard]) {
			address = leaders[shard]
		}
		if totals[address] += missCount; totals[address] >= sustainedMissCount {
			isDemanded[address] = true
		}
	}
	return isDemanded
}

// requestHints replaces leaderAddresses. After a failure, the previous ones remain.
func (d *demandTracker) requestHints(source *connection) {
	ctx, cancel := context.WithTimeout(source.ctx, hintInterval)
	defer cancel()
	if response, err := source.service.ListLeaders(ctx, new(pb.ListLeadersRequest)); err == nil {
		d.leaderAddresses.Store(&response.ClientAddresses)
	}
}
