package client

import (
	"slices"
	"time"
)

// On a large overlay network, the first packet to a peer can take seconds, and longer the more
// peers are dialed at once. See journal/client-connections.md.
const (
	// initialConnectionCount nodes are dialed at once by Connect.
	initialConnectionCount = 8
	// maxPendingDials limits the first dials of leaders. maxPendingReplacements limits the dials of leaders
	// that have been connected, whose paths exist, and those of a pool below its minimum.
	maxPendingDials        = 4
	maxPendingReplacements = 32
	// maxUnhintedConnections limits the growth of a pool that does not know which nodes lead.
	maxUnhintedConnections = 32

	// A connection closes after idleTimeout without a transaction, or unusedTimeout if it never had one.
	idleTimeout   = time.Minute
	unusedTimeout = 5 * time.Second
)

// connectionCounts describe a pool.
type connectionCounts struct {
	// healthy includes the dials that are expected to succeed soon, and usable does not. It omits
	// isolated nodes, so that a client which knows only those dials another.
	healthy, usable int
	pending         int
}

func (p *pool) countConnections() (counts connectionCounts) {
	for _, connection := range p.connections {
		isHealthy := connection.isHealthy()
		if isHealthy && (!connection.isReady.Load() || !connection.isIsolated()) {
			counts.healthy++
		}
		if !connection.isReady.Load() {
			counts.pending++
		} else if isHealthy {
			counts.usable++
		}
	}
	return counts
}

// getMinConnectionCount includes a spare after a long transaction, so that a failover does not wait for a dial.
func (p *pool) getMinConnectionCount() int {
	if time.Since(p.lastOpenTime) < idleTimeout {
		return min(2, p.options.MaxNodes)
	}
	return 1
}

// dialNext dials the first idle address that is due and for which isEligible is true. It reports whether there was one.
func (p *pool) dialNext(isEligible func(address string) bool) bool {
	now := time.Now()
	index := slices.IndexFunc(p.idleAddresses, func(idle idleAddress) bool { return !now.Before(idle.retryTime) && isEligible(idle.address) })
	if index >= 0 {
		p.startConnection(p.idleAddresses[index].address)
		p.idleAddresses = slices.Delete(p.idleAddresses, index, index+1)
	}
	return index >= 0
}

// dialAnyNodes dials until targetCount connections are healthy. A dial that has become
// slow is joined by two more, so that many unreachable nodes cost logarithmic time.
func (p *pool) dialAnyNodes(targetCount int) {
	counts := p.countConnections()
	if counts.healthy >= targetCount {
		return
	}
	for range min(targetCount-counts.healthy+counts.pending, maxPendingReplacements-counts.pending) {
		p.dialNext(func(string) bool { return true })
	}
}

// followDemand dials the leaders of the shards on which transactions keep beginning.
func (p *pool) followDemand() {
	current := p.routes.Load()
	p.demand.recordConnections(p.connections, p.addresses)
	if p.options.KeepConnections {
		current.addMissesForAllShards()
	}
	isDemanded := p.demand.findAddresses(p.isListed)
	if len(isDemanded) == 0 {
		return
	}
	if source := current.chooseRandomStream(); source != nil && !p.options.DisableShardAffinity &&
		time.Since(p.demand.lastRequestTime) >= hintInterval {
		p.demand.lastRequestTime = time.Now()
		p.goroutines.Go(func() { p.demand.requestHints(source.connection) })
	}
	for _, connection := range p.connections {
		connection.health.needsPlacement = connection.health.needsPlacement || isDemanded[connection.address]
	}
	p.dialLeaders(isDemanded, true, maxPendingReplacements)
	p.dialLeaders(isDemanded, false, maxPendingDials)
}

// dialLeaders dials the addresses for which demandTracker.wasConnected equals isRedial, until maxPendingCount of those are pending.
// So the redials of the nodes behind a partition do not delay the first dials of their successors.
func (p *pool) dialLeaders(isDemanded map[string]bool, isRedial bool, maxPendingCount int) {
	pendingCount, counts := 0, p.countConnections()
	for _, connection := range p.connections {
		if !connection.isReady.Load() && p.demand.wasConnected[connection.address] == isRedial {
			pendingCount++
		}
	}
	for totalCount := counts.usable + counts.pending; pendingCount < maxPendingCount && totalCount < p.options.MaxNodes; totalCount++ {
		acceptsAnyNode := isDemanded[""] && totalCount < maxUnhintedConnections
		if !p.dialNext(func(address string) bool {
			return p.demand.wasConnected[address] == isRedial && (acceptsAnyNode || isDemanded[address])
		}) {
			return
		}
		pendingCount++
	}
}

// retireSurplusConnections retires the newest connections above Options.MaxNodes, which
// replaced a node that has recovered, and the idle ones above the minimum.
func (p *pool) retireSurplusConnections() {
	usableCount, minCount := p.countConnections().usable, p.getMinConnectionCount()
	for _, connection := range slices.Backward(p.connections) {
		isSurplus := usableCount > p.options.MaxNodes || usableCount > minCount && connection.isIdle() && !p.options.KeepConnections
		if isSurplus && connection.isHealthy() && connection.isReady.Load() {
			connection.isRetiring.Store(true)
			usableCount--
		}
	}
}

func (c *connection) isIdle() bool {
	return c.health.unusedTime >= idleTimeout || c.health.unusedTime == c.health.age && c.health.age >= unusedTimeout
}
