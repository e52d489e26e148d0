package balancer

import (
	"fmt"
	"math"
	"time"

	"github.com/edgechase/edgechase/internal/base/codec"
	"github.com/edgechase/edgechase/internal/base/config"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/loop"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

const (
	// roundInterval is a multiple of the default heartbeat interval, so that reports share the packets of health probes.
	roundInterval = 200 * time.Millisecond
	// A shard's work is its bytes, plus these for each message. They give a leader of 1 KB rows the measured five times the work of a follower.
	requestWork, raftMessageWork = 2048, 256
	// A busy share says little near 1, because batches grow with the work. So each doubling of the queue delay
	// from unitQueueDelay on adds queueLoadPerDoubling. It is averaged for longer, because it varies tenfold in an even overload.
	unitQueueDelay                             = time.Millisecond
	queueLoadPerDoubling, queueSmoothingWeight = 0.06, 0.2
	// An accepted shard waits up to a round for a moment without a resolution.
	handoverPollInterval = 10 * time.Millisecond
)

// Replicas are the Raft groups of an event loop.
type Replicas interface {
	// ListLedShards yields each shard that the loop leads, with the voters to which it could hand over now.
	ListLedShards(yield func(shard model.ShardID, targets []model.NodeID) bool)
	// ListLeaderNodes returns the other nodes that lead one of the loop's replicas.
	ListLeaderNodes() []model.NodeID
	// HandOver does nothing unless ListLedShards would yield target for shard.
	HandOver(shard model.ShardID, target model.NodeID) (isStarted bool)
}

// Tables are the lock tables of an event loop.
type Tables interface {
	// IsCheapToMove is false for a large table, and for one that still accepts the claims of an earlier epoch, which a move would end.
	IsCheapToMove(shard model.ShardID) bool
	// IsResolving reports whether a move would cancel the resolution of a deadlock.
	IsResolving(shard model.ShardID) bool
	// TakeMissCount returns the number of row reads that have missed the cache since the previous call.
	TakeMissCount(shard model.ShardID) int
}

// Options are the dependencies of an Agent.
type Options struct {
	Context  *loop.Context
	Cluster  *config.Cluster
	Replicas Replicas
	Tables   Tables
	// GetMissTime, unless nil, returns the summed duration of all reads of single rows on the node's disk.
	GetMissTime func() time.Duration
}

// traffic is what a shard has received in the current round.
type traffic struct{ requestCount, raftMessageCount, byteCount int }

// rates are moving averages per second.
type rates struct{ requests, bytes, work, misses float64 }

// Agent is the part of the balancer that each event loop runs.
type Agent struct {
	options    Options
	planner    *planner // nil except on the loop of plannerRoute
	codec      codec.Codec
	moveCounts [reasonLimit]uint64

	// traffic and rates are indexed by shard.
	traffic []traffic
	rates   []rates
	// load and work are the moving averages of the whole loop.
	load, work float64

	queueLoad float64
	overload  overloadDetector

	// roundStart and busyTime are the readings at the start of the round. queueDelaySum covers its messageCount messages.
	roundStart, busyTime, queueDelaySum time.Duration
	messageCount                        int
}

// StartAgent schedules the rounds of an Agent.
func StartAgent(options Options) *Agent {
	shardCount := options.Cluster.ShardCount
	a := &Agent{options: options, traffic: make([]traffic, shardCount), rates: make([]rates, shardCount), roundStart: options.Context.Now()}
	if options.Context.LoopIndex == int(plannerRoute) {
		a.planner = newPlanner(&a.options)
	}
	options.Context.SchedulePeriodic(roundInterval, a.runRound)
	options.Context.SchedulePeriodic(overloadCheckInterval, a.checkOverload)
	return a
}

// ObserveMessage must see each message to a shard or to its Raft group.
func (a *Agent) ObserveMessage(envelope wire.Envelope) {
	if int(envelope.Route) >= len(a.traffic) || envelope.Kind == wire.HeartbeatKind {
		return
	}
	counts := &a.traffic[envelope.Route]
	if counts.byteCount += len(envelope.Payload); envelope.Kind >= wire.FirstReplicationKind {
		counts.raftMessageCount++
	} else {
		counts.requestCount++
	}
	a.queueDelaySum += a.options.Context.QueueDelay()
	a.messageCount++
	a.overload.addMessage(max(a.options.Context.QueueDelay(), a.options.Context.StartDelay), a.options.Context.Now())
}

func (a *Agent) runRound() {
	context := a.options.Context
	elapsed := max(context.Now()-a.roundStart, roundInterval/2) // The first round can be very short.
	a.updateRates(elapsed)
	load := a.measureLoad(elapsed)
	addToAverage(&a.load, load)
	a.sendSample(loopSample{Load: load})
	if a.planner != nil {
		a.planner.runRound(elapsed)
	}
}

// sendSample completes sample.
func (a *Agent) sendSample(sample loopSample) {
	sample.Work, sample.Leaders = a.work, a.options.Replicas.ListLeaderNodes()
	for shard, targets := range a.options.Replicas.ListLedShards {
		if !a.options.Tables.IsCheapToMove(shard) {
			targets = nil
		}
		sample.Shards = append(sample.Shards, shardSample{shard, a.rates[shard].work, a.rates[shard].misses, targets})
	}
	if context := a.options.Context; a.planner == nil {
		context.SendOnLane(context.Node, wire.LaneControl, plannerRoute, &sample)
	} else {
		a.planner.addLoopSample(context.LoopIndex, &sample)
	}
}

func (a *Agent) updateRates(elapsed time.Duration) {
	a.work = 0
	for shard, counts := range a.traffic {
		averages, work := &a.rates[shard], counts.byteCount+requestWork*counts.requestCount+raftMessageWork*counts.raftMessageCount
		addToAverage(&averages.requests, float64(counts.requestCount)/elapsed.Seconds())
		addToAverage(&averages.bytes, float64(counts.byteCount)/elapsed.Seconds())
		addToAverage(&averages.work, float64(work)/elapsed.Seconds())
		a.work += averages.work
	}
	clear(a.traffic)
	for shard := range a.options.Replicas.ListLedShards {
		addToAverage(&a.rates[shard].misses, float64(a.options.Tables.TakeMissCount(shard))/elapsed.Seconds())
	}
}

// measureLoad ends the round.
func (a *Agent) measureLoad(elapsed time.Duration) float64 {
	context, meanDelay := a.options.Context, a.queueDelaySum/time.Duration(max(a.messageCount, 1))
	busyShare := min(float64(context.BusyTime-a.busyTime)/float64(elapsed), 1)
	a.queueLoad += queueSmoothingWeight * (queueLoadPerDoubling*math.Log2(1+float64(meanDelay)/float64(unitQueueDelay)) - a.queueLoad)
	a.roundStart, a.busyTime, a.queueDelaySum, a.messageCount = context.Now(), context.BusyTime, 0, 0
	return busyShare + a.queueLoad
}

func (a *Agent) handOver(shard model.ShardID, target model.NodeID, cause reason, deadline time.Duration) {
	// A small machine with a packet queue is never without a resolution, and a spare node finishes those sooner.
	context, cluster := a.options.Context, a.options.Cluster
	cancelsResolutions := cause == reasonRelief && context.NetworkDelay >= overloadDelay && len(cluster.Nodes) > cluster.ShardCount
	switch {
	case a.options.Tables.IsCheapToMove(shard) && (cancelsResolutions || !a.options.Tables.IsResolving(shard)):
		if a.options.Replicas.HandOver(shard, target) {
			a.moveCounts[cause]++
			a.overload.removeShard(a.rates[shard].work/max(a.work, 1), context.Now())
		}
	case context.Now() < deadline:
		context.Schedule(handoverPollInterval, func() { a.handOver(shard, target, cause, deadline) })
	}
}

// Deliver handles a message whose kind IsBalancer. It returns an error if the message is malformed.
func (a *Agent) Deliver(from model.NodeID, envelope wire.Envelope) error {
	context, p := a.options.Context, a.planner
	switch kind := envelope.Kind; {
	case kind == kindAcceptance && int(envelope.Route) < len(a.rates):
		return wire.Handle(&a.codec, envelope.Payload, new(acceptance), func(received *acceptance) {
			a.handOver(model.ShardID(envelope.Route), from, received.Reason, context.Now()+roundInterval)
		})
	case p == nil:
	case kind == kindLoopSample && from == context.Node:
		return wire.Handle(&a.codec, envelope.Payload, new(loopSample), func(sample *loopSample) { p.addLoopSample(int(envelope.SourceLoop), sample) })
	case kind == kindReport:
		return wire.Handle(&a.codec, envelope.Payload, new(report), func(received *report) { p.handleReport(from, received) })
	case kind == kindOffer:
		return wire.Handle(&a.codec, envelope.Payload, new(offer), func(received *offer) { p.handleOffer(from, received) })
	}
	return fmt.Errorf("unexpected balancer message of kind %d from node %d", envelope.Kind, from)
}
