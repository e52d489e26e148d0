package client

import (
	"context"
	"crypto/tls"
	"fmt"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/edgechase/edgechase/internal/base/dial"
	"github.com/edgechase/edgechase/internal/base/failover"
	"github.com/edgechase/edgechase/internal/base/pki"
	"github.com/edgechase/edgechase/internal/base/wakeup"
)

// idleAddress is an address without a connection.
type idleAddress struct {
	address   string
	retryTime time.Time
}

// pool keeps connections to the nodes that transactions need, at least one, and at most one per address.
// Its goroutine publishes them as routes, which transactions read without a lock.
type pool struct {
	ctx        context.Context
	options    *Options
	goroutines *sync.WaitGroup
	changed    wakeup.Signal
	routes     atomic.Pointer[routes]
	identity   clusterIdentity
	// nextAddresses, unless it is nil, replaces addresses.
	nextAddresses atomic.Pointer[[]string]
	// currentTLS is Options.TLS with the latest renewal of its certificate.
	currentTLS atomic.Pointer[tls.Config]

	// The pool's goroutine owns the remaining fields.
	addresses     []string // sorted
	connections   []*connection
	idleAddresses []idleAddress // in the order in which they became idle, after those that are due at once
	backoff       redialBackoff
	lastFailure   string
	demand        demandTracker
	evacuator     evacuator
	// mayHaveMovableBacklog is set from a change of the leaders until no queued call waits on another node than its leader.
	mayHaveMovableBacklog bool
	lastOpenTime          time.Time   // when a connection had open transactions at two successive checks
	connectionTLS         *tls.Config // of the connections that are not superseded
}

func newPool(ctx context.Context, options *Options, goroutines *sync.WaitGroup) *pool {
	p := &pool{ctx: ctx, options: options, goroutines: goroutines, changed: wakeup.NewSignal(), lastFailure: "no response", backoff: redialBackoff{}}
	p.identity.expected = options.ClusterID
	p.setAddresses(options.Addresses)
	p.routes.Store(p.buildRoutes())
	p.currentTLS.Store(pki.Refresh(options.TLS))
	return p
}

func (p *pool) run() {
	p.goroutines.Go(p.followCertificate)
	ticker := time.NewTicker(checkInterval)
	defer ticker.Stop()
	hasChanged := true
	for minCount := min(initialConnectionCount, p.options.MaxNodes); ; minCount = p.getMinConnectionCount() {
		p.applyNextAddresses()
		p.removeEndedConnections()
		p.supersedeConnections()
		p.evacuator.evacuateSuspects(p.connections)
		p.supersedeRetiringConnections()
		p.retireSurplusConnections()
		p.dialAnyNodes(minCount)
		p.publishRoutes(hasChanged)
		hasChanged = false
		select {
		case <-p.changed:
			hasChanged = true
			p.followDemand() // A dial may have ended.
		case <-ticker.C:
			// A timer's goroutine runs before the other runnable ones, and a socket's reader after them. Without
			// this yield, a burst of goroutines in this process would count as a node's silence.
			runtime.Gosched()
			p.checkConnections()
			p.leaveDrainingNodes()
			p.moveBacklogs()
			p.followDemand()
		case <-p.ctx.Done():
			return
		}
	}
}

func (p *pool) removeEndedConnections() {
	p.connections = slices.DeleteFunc(p.connections, func(connection *connection) bool {
		if connection.ctx.Err() == nil {
			return false
		}
		p.lastFailure = connection.describeFailure()
		if p.isListed(connection.address) && !connection.health.isSuperseded {
			isRefusal := connection.wasAccepted.Load() && !connection.isReady.Load() && connection.health.silence < p.options.NodeTimeout
			p.idleAddresses = append(p.idleAddresses, idleAddress{connection.address, p.backoff.computeRetryTime(connection.address, isRefusal, time.Now())})
		}
		return true
	})
}

// supersedeConnection retires connection, and allows another to its address at once.
func (p *pool) supersedeConnection(connection *connection) {
	if !connection.health.isSuperseded && p.isListed(connection.address) {
		p.idleAddresses = slices.Insert(p.idleAddresses, 0, idleAddress{address: connection.address})
		connection.health.isSuperseded = true
		connection.isRetiring.Store(true)
	}
}

func (p *pool) checkConnections() {
	for _, connection := range p.connections {
		connection.checkHealth(p.options.NodeTimeout)
		if connection.isKeptForResumes() && !connection.isDraining.Load() {
			p.supersedeConnection(connection)
		}
		if connection.health.openTime > checkInterval {
			p.lastOpenTime = time.Now()
		}
	}
}

func (p *pool) startConnection(address string) {
	started := &connection{
		address: address, position: failover.ComputeNodePosition(address),
		queued: wakeup.NewSignal(), changed: p.changed, identity: &p.identity, pacer: newPacer(),
		onceCallSlots: make(chan struct{}, maxOnceCallsPerConnection),
	}
	started.ctx, started.close = context.WithCancelCause(p.ctx)
	started.unaryContext, started.cancelUnaryCalls = context.WithCancel(started.ctx)
	p.connections = append(p.connections, started)
	tlsConfig := p.connectionTLS
	p.goroutines.Go(func() { started.run(tlsConfig) })
}

// publishRoutes wakes no waiter while no stream is usable. An outage collects a waiter per
// transaction, and waking them all after each failed dial would delay the dial that succeeds.
func (p *pool) publishRoutes(mayHaveNewLeaders bool) {
	previous, next := p.routes.Load(), p.buildRoutes()
	if mayHaveNewLeaders || !slices.Equal(next.streams, previous.streams) {
		p.indexRoutes(next)
		p.mayHaveMovableBacklog = true
	} else {
		next.leaders, next.nodeCount = previous.leaders, previous.nodeCount
	}
	if len(next.streams) > 0 {
		next.misses = p.demand.getMissCounts(len(next.leaders))
	}
	if len(next.streams) == 0 {
		next.replaced = previous.replaced
	} else {
		defer close(previous.replaced)
	}
	p.routes.Store(next)
}

func (p *pool) buildRoutes() *routes {
	built := &routes{replaced: make(chan struct{}), lastFailure: p.lastFailure}
	for _, connection := range p.connections {
		switch {
		case !connection.isHealthy():
		case connection.isReady.Load():
			built.streams = append(built.streams, connection.streams...)
		default:
			built.isConnecting = true
		}
	}
	for _, connection := range p.connections {
		if len(built.streams) == 0 && connection.isReady.Load() && connection.isWorking() { // A slow node is better than none.
			built.streams = connection.streams
		}
	}
	return built
}

func (p *pool) indexRoutes(built *routes) {
	if len(built.streams) > 0 {
		built.leaders = make([]*stream, built.streams[0].placement.Load().ShardCount)
	}
	if !p.options.DisableShardAffinity {
		built.indexLeaders()
	}
}

// waitUntilConnected waits for one usable node, and briefly for the others, so
// that the first transactions do not all begin on the fastest.
func (p *pool) waitUntilConnected(ctx context.Context) error {
	p.waitForNameServer(ctx)
	start := time.Now()
	return p.waitForRoutes(ctx, func(routes *routes) bool {
		return len(routes.streams) > 0 && (!routes.isConnecting || time.Since(start) > checkInterval)
	})
}

// waitForNameServer returns once the lookup of any of a few addresses has ended, so that a dead name server does not use up Options.NodeTimeout.
func (p *pool) waitForNameServer(ctx context.Context) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	for _, address := range p.options.Addresses[:min(len(p.options.Addresses), initialConnectionCount)] {
		go func() {
			_ = dial.WaitUntilResolved(ctx, address) // Its dial reports the error.
			cancel()
		}()
	}
	<-ctx.Done()
}

// waitForRoutes passes the current routes and each later version with a stream to accept, until
// it returns true or Options.NodeTimeout has passed.
func (p *pool) waitForRoutes(ctx context.Context, accept func(*routes) bool) error {
	var deadline time.Time
	for routes := p.routes.Load(); !accept(routes); routes = p.routes.Load() {
		if deadline.IsZero() {
			deadline = time.Now().Add(p.options.NodeTimeout)
		}
		if err := p.waitForNextRoutes(ctx, routes, deadline); err != nil {
			return err
		}
	}
	return nil
}

// waitForNextRoutes returns nil once a version with a stream has replaced previous. deadline is Options.NodeTimeout after the first wait.
func (p *pool) waitForNextRoutes(ctx context.Context, previous *routes, deadline time.Time) error {
	select {
	case <-previous.replaced:
		return nil
	case <-time.After(time.Until(deadline)):
		return fmt.Errorf("%w: no node was usable for %v: %s", ErrUnavailable, p.options.NodeTimeout, p.routes.Load().lastFailure)
	case <-ctx.Done():
		return makeContextError(ctx)
	case <-p.ctx.Done():
		return ErrClosed
	}
}
