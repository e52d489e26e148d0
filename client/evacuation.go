package client

import (
	"errors"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/edgechase/edgechase/internal/base/failover"
)

// evacuatedCloseDelay lets the resumes reach the shards first. A node that is only slow
// would otherwise release the locks when the connection closes.
const evacuatedCloseDelay = 2 * time.Second

// minEvacuationSilence is about the election timeout, so that the resumes arrive before new leaders grant the rows to others.
const minEvacuationSilence = 3 * checkInterval

// maxEvacuationSilence exceeds the round trip of a slow network. A resume must still arrive
// before a new leader ends its reclaim period, or a shard expires the silent coordinator.
const maxEvacuationSilence = 2 * minEvacuationSilence

var errEvacuated = errors.New("the node is silent or isolated")

// evacuator moves transactions off nodes that are silent or isolated, before the shards expire them.
// Neither sign is proof of a failure, and none is needed: shards obey only a transaction's latest node.
type evacuator struct {
	// silenceTimeout is maxEvacuationSilence while evacuations follow each other, because a slow network then causes the silence.
	// A fast answer of any node after lastTime rules that out.
	silenceTimeout time.Duration
	lastTime       time.Time
}

func (e *evacuator) evacuateSuspects(connections []*connection) {
	hasFastPing := func(c *connection) bool {
		return c.isReady.Load() && c.streams[0].roundTrips.hasFastPingSince(e.lastTime)
	}
	if time.Since(e.lastTime) > 2*max(e.silenceTimeout, suspectTimeout) ||
		e.silenceTimeout > minEvacuationSilence && slices.ContainsFunc(connections, hasFastPing) {
		e.silenceTimeout = minEvacuationSilence
	}
	silenceTimeout := e.silenceTimeout
	for _, c := range connections {
		if !c.isReady.Load() || c.isEvacuated.Load() {
			continue
		}
		isSilent := c.health.silence >= silenceTimeout && c.countOpenTransactions() > 0
		if (isSilent || c.isIsolated()) && slices.ContainsFunc(connections, (*connection).acceptsResumes) {
			c.evacuate()
			if isSilent {
				e.silenceTimeout, e.lastTime = maxEvacuationSilence, time.Now()
				pingResumeTargets(connections)
			}
		}
	}
}

func pingResumeTargets(connections []*connection) {
	for _, c := range connections {
		if c.acceptsResumes() {
			c.streams[0].sendPing()
		}
	}
}

func (c *connection) evacuate() {
	c.isEvacuated.Store(true)
	c.isRetiring.Store(true)
	c.cancelUnaryCalls()
	for _, stream := range c.streams {
		stream.failRequests()
	}
}

func (c *connection) isIsolated() bool {
	return slices.ContainsFunc(c.streams, func(s *stream) bool { return s.placement.Load().Isolated })
}

// acceptsResumes is false for any connection that is due to be evacuated, so that the last usable one never is.
// An avoided node accepts them, because it is slow but serves.
func (c *connection) acceptsResumes() bool {
	return c.isReady.Load() && c.isWorking() && c.health.silence < minEvacuationSilence && !c.isIsolated()
}

// drainRedialDelay limits the dials to the address of a draining node, which may be that of a load balancer with other nodes behind it.
const drainRedialDelay = reconnectDelay

// supersedeRetiringConnections lets a pool without a usable connection dial evacuated, draining and surplus nodes again.
// Their connections keep their addresses until their last transactions have ended or left. An avoided node is usable here,
// as it is for an evacuation: otherwise each new connection to an isolated node would be evacuated and replaced at once.
func (p *pool) supersedeRetiringConnections() {
	if slices.ContainsFunc(p.connections, func(c *connection) bool { return c.isReady.Load() && c.isWorking() && !c.isIsolated() }) {
		return
	}
	hasIsolatedNode := p.countConnections().usable > 0
	for _, c := range p.connections {
		mayServeAgain := c.isEvacuated.Load() || c.isRetiring.Load() && (!c.isDraining.Load() || c.health.age >= drainRedialDelay)
		// One isolated node is no better than another, and its new connection would be surplus again at once.
		if mayServeAgain && c.isReady.Load() && (!hasIsolatedNode || !c.isIsolated()) {
			p.supersedeConnection(c)
		}
	}
}

func (s *stream) getLocation() failover.Location {
	return failover.Location{Position: s.connection.position, Zone: s.placement.Load().Zone}
}

// chooseResumeStream returns a stream that has not failed since the snapshot, or nil.
func (r *routes) chooseResumeStream(previous *stream) *stream {
	return failover.ChooseTarget(r.streams, previous.getLocation(), rand.IntN, func(s *stream) (failover.Location, bool) {
		return s.getLocation(), s.connection.ctx.Err() == nil && !s.connection.isEvacuated.Load()
	})
}

var processStart = time.Now()

// clusterClock estimates pb.Placement.Timestamp from the monotonic clock. An error only affects queue order after a failure.
type clusterClock struct{ offset atomic.Int64 }

// addSample follows lower samples slowly, because a delayed response causes one.
func (c *clusterClock) addSample(timestamp uint64) {
	const smoothingSampleCount = 16
	sample, offset := int64(timestamp)-int64(time.Since(processStart)), c.offset.Load()
	c.offset.Store(max(sample, offset-(offset-sample)/smoothingSampleCount))
}

func (c *clusterClock) getTime() uint64 {
	return uint64(c.offset.Load() + int64(time.Since(processStart)))
}
