package health

import (
	"fmt"
	"time"

	"github.com/edgechase/edgechase/internal/base/codec"
	"github.com/edgechase/edgechase/internal/base/config"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/loop"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

// tickInterval equals the default heartbeat interval, so that probes share the packets of heartbeats.
// Timeouts count ticks, which a paused node skips, so it does not attribute its own pause to its peers.
const (
	tickInterval   = 100 * time.Millisecond
	ticksPerSecond = int(time.Second / tickInterval)
)

// CPUSliceTime is the work for which the signal CPUWait is measured.
const CPUSliceTime = 5 * time.Millisecond

// RunQueueWait is how long the process has recently waited for a CPU: per CPUSliceTime that it ran, and each time that a thread woke.
type RunQueueWait struct {
	PerSlice, PerWakeUp time.Duration
	// Steal is the part of both that the hypervisor causes, whatever the load is.
	Steal time.Duration
	Usage loop.CPUUsage
}

// minSharedCoreWait is the wait per wake-up from which threads take turns on their cores.
const minSharedCoreWait = 200 * time.Microsecond

// eventLogDivisor discounts the event log, whose sync on a busy leader writes up to a second of records.
// It counts at all because it can stall while the preallocated Raft log works, as on a full disk.
const eventLogDivisor = 4

// minRowStallTime tells a frozen row store from one whose probe waits behind a checkpoint.
const minRowStallTime = 500 * time.Millisecond

// monitorRoute selects the event loop that runs a node's monitor.
const monitorRoute wire.Route = 0

// Options are the dependencies of an Agent.
type Options struct {
	Context *loop.Context
	Cluster *config.Cluster
	// RaftLogSyncs and EventLogSyncs measure the logs of this loop.
	RaftLogSyncs, EventLogSyncs *SyncTimer
	// GetRowProbeTime, unless nil, returns the age of a pending one-byte write to the row store, which may have a volume of its own.
	GetRowProbeTime func() time.Duration
	// ListRaftPeers returns the other nodes that have a replica of one of this loop's shards.
	ListRaftPeers func() []model.NodeID
	// GetLag returns this loop's value of the signal Lag.
	GetLag func() time.Duration
	// GetLogBytes returns the number of bytes that the node's Raft log has written.
	GetLogBytes func() int64
	// WriteScratchFile durably writes byteCount bytes to the node's disk, and then calls done on this loop.
	WriteScratchFile func(byteCount int, done func())
	// ProbeDisk runs a diskshare.Probe for byteCount, and then calls done on this loop.
	ProbeDisk       func(byteCount int, done func(result time.Duration, err error))
	GetRunQueueWait func() RunQueueWait
	// OnChange is called when the node's Level has changed.
	OnChange func(Status)
	// OnPeerAvoided, if not nil, is called when a node that exchanges probes with this one has become Avoided.
	OnPeerAvoided func(model.NodeID)
	// OnRoundTrip, if not nil, is called at each tick while the round trip to most peers exceeds the margin of RoundTrip, and once afterwards.
	OnRoundTrip func(time.Duration)
}

// Agent is the part of the health score that each event loop runs.
type Agent struct {
	options Options
	monitor *monitor // nil except on the loop of monitorRoute
	level   Level
	codec   codec.Codec
}

// StartAgent schedules the ticks of an Agent.
func StartAgent(options Options) *Agent {
	a := &Agent{options: options}
	if options.Context.LoopIndex == int(monitorRoute) {
		a.monitor = newMonitor(&a.options)
	}
	options.Context.SchedulePeriodic(tickInterval, a.runTick)
	return a
}

// GetStatus returns the node's Status on its first event loop, and the zero value on the others.
func (a *Agent) GetStatus() Status {
	if a.monitor == nil {
		return Status{}
	}
	return a.monitor.verdict.status
}

func (a *Agent) runTick() {
	context := a.options.Context
	sample := loopSample{Usage: context.Usage, RaftPeers: a.options.ListRaftPeers(), Lag: a.options.GetLag()}
	wait := a.options.GetRunQueueWait()
	context.Usage, context.CPUWait, context.LacksCores = loop.Usage{}, wait.PerWakeUp, wait.PerWakeUp-wait.Steal >= minSharedCoreWait
	context.CPUUsage = wait.Usage
	sample.SyncLatency = max(a.options.RaftLogSyncs.takeSample(context.Now()), a.options.EventLogSyncs.takeSample(context.Now())/eventLogDivisor)
	sample.StallTime = a.options.EventLogSyncs.getPendingTime(context.Now())
	if getTime := a.options.GetRowProbeTime; getTime != nil {
		if probeTime := getTime(); probeTime >= minRowStallTime {
			sample.SyncLatency, sample.StallTime = max(sample.SyncLatency, probeTime), max(sample.StallTime, probeTime)
		}
	}
	if a.monitor == nil {
		context.SendOnLane(context.Node, wire.LaneControl, monitorRoute, &sample)
		return
	}
	a.monitor.local.addLoopSample(context.LoopIndex, &sample)
	a.monitor.runTick()
}

func (a *Agent) handleStatusUpdate(update *statusUpdate) {
	if update.Level != a.level {
		a.level = update.Level
		a.options.OnChange(update.Status)
	}
}

func (a *Agent) handleAvoidedPeer(notice *avoidedPeer) {
	if a.options.OnPeerAvoided != nil {
		a.options.OnPeerAvoided(notice.Node)
	}
}

func (a *Agent) handleRoundTripUpdate(update *roundTripUpdate) {
	if a.options.OnRoundTrip != nil {
		a.options.OnRoundTrip(update.RoundTrip)
	}
}

// Deliver handles a message whose kind IsHealth. It returns an error if the message is malformed.
func (a *Agent) Deliver(from model.NodeID, envelope wire.Envelope) error {
	m, isLocal := a.monitor, from == a.options.Context.Node
	switch kind := envelope.Kind; {
	case kind == kindStatusUpdate && isLocal:
		return wire.Handle(&a.codec, envelope.Payload, new(statusUpdate), a.handleStatusUpdate)
	case kind == kindAvoidedPeer && isLocal:
		return wire.Handle(&a.codec, envelope.Payload, new(avoidedPeer), a.handleAvoidedPeer)
	case kind == kindRoundTripUpdate && isLocal:
		return wire.Handle(&a.codec, envelope.Payload, new(roundTripUpdate), a.handleRoundTripUpdate)
	case m == nil:
	case kind == kindLoopSample && isLocal:
		return wire.Handle(&a.codec, envelope.Payload, new(loopSample), func(sample *loopSample) {
			m.local.addLoopSample(int(envelope.SourceLoop), sample)
		})
	case kind == kindProbe:
		return wire.Handle(&a.codec, envelope.Payload, new(probe), func(received *probe) { m.peers.handleProbe(from, received) })
	case kind == kindProbeReply:
		return wire.Handle(&a.codec, envelope.Payload, new(probeReply), func(reply *probeReply) { m.peers.handleReply(from, reply) })
	case kind == kindPermitRequest:
		return wire.Handle(&a.codec, envelope.Payload, new(permitRequest), func(request *permitRequest) { m.handlePermitRequest(from, request) })
	case kind == kindPermitReply:
		return wire.Handle(&a.codec, envelope.Payload, new(permitReply), m.handlePermitReply)
	case kind == kindTransfer:
		return wire.Handle(&a.codec, envelope.Payload, new(transfer), func(received *transfer) { m.echo.handleTransfer(from, received) })
	}
	return fmt.Errorf("unexpected health message of kind %d from node %d", envelope.Kind, from)
}
