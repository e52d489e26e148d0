package health

import (
	"slices"
	"time"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

// monitor computes the Status of its node, and reports to the monitors of its peers.
type monitor struct {
	options    *Options
	local      localNode
	peers      peerSet
	echo       linkEcho
	link, disk benchmark
	unloaded   unloadedDisk
	verdict    verdict
	permit     permitClient
	registry   permitRegistry
	// publishedLevel is the last that the event loops were sent. It is repeated each second, so that none depends on one message.
	publishedLevel   Level
	hasSlowRoundTrip bool // as of the last tick
	// linkRunCount rotates the targets of link, so that its best result does not depend on one peer.
	linkRunCount int
	// laggingTicks counts the recent ticks with Lag over its limit, minus the others.
	laggingTicks int
	// peakLag is the highest lag since this node has lagged alone beside a congestion. Admission lowers the rate to that of the node, which hides its lag.
	// A full link has its own signal.
	peakLag time.Duration
	// reports has those of peers.listReporters, as of the current tick.
	reports []*report
}

func newMonitor(options *Options) *monitor {
	context := options.Context
	m := &monitor{options: options, peers: peerSet{context: context, cluster: options.Cluster}, echo: linkEcho{context: context}}
	m.local = localNode{nextTickTime: context.Now(), raftPeersByLoop: make([][]model.NodeID, context.LoopCount), logBytes: options.GetLogBytes()}
	m.local.lateness.context = context
	m.permit, m.registry = permitClient{context: context, cluster: options.Cluster}, permitRegistry{cluster: options.Cluster}
	m.link = benchmark{context: context, resultCount: linkResultCount, getCPUWait: m.getCPUWait, getUsualLatency: func() time.Duration { return m.getUsualDelay(RoundTrip) }, transferBytes: m.echo.transferBytes}
	m.disk = benchmark{context: context, resultCount: diskResultCount, getCPUWait: m.getCPUWait, transferBytes: func(_ model.NodeID, byteCount int, done func()) {
		options.WriteScratchFile(byteCount, done)
	}}
	m.unloaded = newUnloadedDisk(options)
	return m
}

func (m *monitor) runTick() {
	m.local.finishTick(m.options.Context.Now(), m.options.GetRunQueueWait().PerSlice, m.options.GetLogBytes())
	// All Raft peers must know of a slow node, so that no second replica of a shard is avoided.
	m.peers.runTick(m.local.raftPeers, m.verdict.status.Level != Healthy)
	m.reports = m.reports[:0]
	for p := range m.peers.listReporters {
		m.reports = append(m.reports, &p.lastProbe.Report)
	}
	m.updateStatus()
	m.publishRoundTrip()
	m.sendProbes()
	m.runBenchmarks()
	m.runDiskProbes()
}

func (m *monitor) updateStatus() {
	own := delays{
		CPUWait:       m.local.meanCPUWaits.median,
		SyncLatency:   m.unloaded.discountSyncLatency(m.local.syncs.median, m.local.lastStallTime),
		LinkBandwidth: m.link.getConfirmedDuration(), DiskBandwidth: m.unloaded.getTransferTime(),
	}
	if status := m.verdict.status; status.Level != Healthy && status.Reason == LinkBandwidth {
		// On shared cores, the discount for CPU waits can hide a slow link. Its leaders would return, and then leave again.
		own[LinkBandwidth] = m.link.getMaxDuration()
	}
	if m.updateLagPersistence() {
		own[Lag] = m.peakLag
	}
	var scores [SignalCount]uint32
	for signal := range SignalCount {
		scores[signal] = computeScore(signal, own[signal], m.local.throughput, m.reports)
	}
	if m.verdict.status.Level == Healthy && isSurging(&m.local, m.reports) {
		clear(scores[:])
	}
	worstScore, reason := slices.Max(scores[:]), CPUWait
	switch worstCause := slices.Max(scores[:Lag]); {
	case scores[CPUWait] > limitPercent:
	case worstCause > limitPercent: // Lag is only an effect of the other signals.
		reason = Signal(slices.Index(scores[:], worstCause))
	default:
		reason = Signal(slices.Index(scores[:], worstScore))
	}
	for range m.local.tickWeight {
		m.verdict.addScore(worstScore, reason)
	}
	if m.verdict.status.Level == Healthy && m.verdict.scoreSum == 0 {
		m.permit.reset()
	} else {
		m.permit.runTick(m.peers.tickCount, m.local.raftPeers, m.verdict.isRecovered())
	}
	m.publishLevel()
}

// updateLagPersistence reports whether Lag counts in this tick. In an even overload, each node in turn lags alone for a second or two.
// A lag that delays no transaction, such as that of a node that has just returned, is harmless.
func (m *monitor) updateLagPersistence() bool {
	const minLaggingTicks = 2 * ticksPerSecond
	lag := m.local.lags.median
	if m.verdict.status.Level != Healthy || !m.seesCongestion() || m.local.linkLimitedTicks > 0 || lag <= slowRatio*m.getUsualDelay(Lag) {
		m.peakLag = 0
	}
	if m.peakLag = max(m.peakLag, lag); computeScore(Lag, m.peakLag, m.local.throughput, m.reports) > limitPercent {
		m.laggingTicks = min(m.laggingTicks+1, 2*minLaggingTicks)
	} else {
		m.laggingTicks = max(m.laggingTicks-1, 0)
	}
	return m.verdict.status.Level != Healthy || m.laggingTicks >= minLaggingTicks && m.seesCongestion()
}

func (m *monitor) publishLevel() {
	if m.verdict.status.Level != Healthy {
		m.verdict.applyLimits(m.permit.isGranted && m.precedesRaftPeers())
	}
	if context := m.options.Context; m.verdict.status.Level != m.publishedLevel || m.peers.tickCount%ticksPerSecond == 0 {
		m.publishedLevel = m.verdict.status.Level
		context.SendOnLane(context.Node, wire.LaneControl, wire.RouteAllLoops, &statusUpdate{m.verdict.status})
	}
}

// publishRoundTrip requires that the peers measure the same among themselves, because one slow node must cause no further messages.
func (m *monitor) publishRoundTrip() {
	roundTrip, wasSlow := min(m.peers.getRecentRoundTrip(), m.getUsualDelay(RoundTrip)), m.hasSlowRoundTrip
	if m.hasSlowRoundTrip = roundTrip >= margins[RoundTrip]; m.hasSlowRoundTrip || wasSlow {
		context := m.options.Context
		context.SendOnLane(context.Node, wire.LaneControl, wire.RouteAllLoops, &roundTripUpdate{roundTrip})
	}
}

func (m *monitor) handlePermitRequest(from model.NodeID, request *permitRequest) {
	reply := permitReply{IsGranted: m.registry.grantPermit(from, request.IsRecovered, m.peers.tickCount)}
	m.options.Context.SendOnLane(from, wire.LaneControl, monitorRoute, &reply)
}

func (m *monitor) handlePermitReply(reply *permitReply) {
	m.permit.isGranted, m.permit.isReplyDue = reply.IsGranted, false
	m.publishLevel()
}

func (m *monitor) precedesRaftPeers() bool {
	for p := range m.peers.listReporters {
		if slices.Contains(m.local.raftPeers, p.node) && !hasPrecedence(m.options.Context.Node, m.verdict.status, p.node, p.lastProbe.Status) {
			return false
		}
	}
	return true
}

func (m *monitor) sendProbes() {
	context := m.options.Context
	message := probe{Reply: probeReply{context.Now(), m.peers.tickCount}, IsCongested: m.isCongested(), Status: m.verdict.status}
	message.NeedsDiskReference = m.unloaded.needsReference()
	for _, p := range m.peers.known {
		message.IsSelected = p.isSelected
		message.Report = report{Throughput: m.local.throughput, References: delays{
			CPUWait:             max(m.local.cpuWaits.upperQuartile, m.local.meanCPUWaits.upperQuartile, 1),
			SyncLatency:         max(m.local.syncs.upperQuartile, 1),
			Lag:                 max(m.local.lags.upperQuartile, 1),
			LinkBandwidth:       m.link.getLastDuration(p.node),
			DiskBandwidth:       m.unloaded.bandwidth.getResult(referenceLifetime),
			loadedDiskBandwidth: m.disk.getLastDuration(p.node),
		}}
		m.peers.comparePeer(p, &message.Report)
		context.SendOnLane(p.node, wire.LaneControl, monitorRoute, &message)
	}
}

// isCongested includes a slow node, whose congestion may have ended only because it is avoided.
func (m *monitor) isCongested() bool {
	return m.local.congestedTicks > 0 || m.verdict.status.Level != Healthy
}

// seesCongestion reports whether this node or one of its reporters isCongested.
func (m *monitor) seesCongestion() bool {
	for p := range m.peers.listReporters {
		if p.lastProbe.IsCongested {
			return true
		}
	}
	return m.isCongested()
}

func (m *monitor) runBenchmarks() {
	targets := make([]model.NodeID, 0, 2*selectedPeerCount)
	for p := range m.peers.listReporters {
		if p.lastProbe.Status.Level == Healthy {
			targets = append(targets, p.node)
		}
	}
	isRequested := m.seesCongestion() && len(targets) > 0
	if m.echo.expireTransfer() {
		m.link.isRunning = false
	}
	// The results of a saturated link look slow once its throughput has fallen, so they need a new run even without congestion.
	looksSlow := computeScore(LinkBandwidth, m.link.getConfirmedDuration(), m.local.throughput, m.reports) > limitPercent
	if m.prepareRun(LinkBandwidth, &m.link, isRequested || looksSlow && len(targets) > 0) {
		m.linkRunCount++
		m.link.startRun(targets[m.linkRunCount%len(targets)], m.local.throughput.MessageBytes)
	}
	if m.prepareRun(loadedDiskBandwidth, &m.disk, isRequested) {
		m.disk.startRun(0, m.local.throughput.LogBytes)
	}
}

// runDiskProbes measures the unloaded disk if the loaded one looks slow, or if a peer needs a reference.
func (m *monitor) runDiskProbes() {
	looksSlow := func(signal Signal, delay time.Duration) bool {
		return computeScore(signal, delay, m.local.throughput, m.reports) >= recoveredPercent
	}
	disk, syncLatency := &m.unloaded, m.local.syncs.median
	if looksSlow(SyncLatency, m.local.lastSyncLatency) { // One sample suffices, so that the result arrives before the median has risen.
		disk.latency.request(disk.getLatencyPause())
	}
	isSaturated := looksSlow(SyncLatency, syncLatency) && !looksSlow(SyncLatency, disk.discountSyncLatency(syncLatency, m.local.lastStallTime))
	switch isSlow := looksSlow(DiskBandwidth, disk.getTransferTime()); {
	case isSlow && m.verdict.status.Level == Avoided: // No commit waits for it.
		disk.bandwidth.request(minBandwidthPause)
	case isSlow || isSaturated || looksSlow(loadedDiskBandwidth, m.disk.getConfirmedDuration()):
		disk.bandwidth.request(disk.getBandwidthPause())
	}
	for p := range m.peers.listReporters {
		if p.lastProbe.NeedsDiskReference {
			disk.bandwidth.request(referenceLifetime)
		}
	}
}

// prepareRun reports whether b is to run now. It discards results that are due but no longer requested.
func (m *monitor) prepareRun(signal Signal, b *benchmark, isRequested bool) bool {
	context := m.options.Context
	switch {
	case b.isRunning:
		return false
	case !isRequested:
		if b.isDue() {
			b.results = nil
		}
		return false
	case b.isDue(), signal == LinkBandwidth && len(b.results) == 1: // The target of the only result has no reference.
		return true
	case m.verdict.status.Level != Healthy:
		return context.Now()-b.endTime >= time.Second
	case signal == loadedDiskBandwidth && computeScore(signal, b.getConfirmedDuration(), m.local.throughput, m.reports) > limitPercent:
		return false // Only a probe can refute it.
	default: // A bad result is confirmed or refuted at once.
		return computeScore(signal, b.getLastDuration(context.Node), m.local.throughput, m.reports) > limitPercent
	}
}

// getCPUWait adds the wait of target, which echoes a transfer, to that of this node. A disk has no target.
func (m *monitor) getCPUWait(target model.NodeID) time.Duration {
	cpuWait := max(m.local.cpuWaits.upperQuartile, m.local.cpuWaits.getRecentMax()) // The quartile lags behind the start of pauses.
	if p := m.peers.find(target); p != nil {
		cpuWait += p.lastProbe.Report.References[CPUWait]
	}
	return cpuWait
}

// getUsualDelay returns the reference for signal that most reporters reach, or 0.
func (m *monitor) getUsualDelay(signal Signal) time.Duration {
	references := make([]time.Duration, 0, len(m.reports))
	for _, r := range m.reports {
		references = append(references, r.References[signal])
	}
	if len(references) == 0 {
		return 0
	}
	return findLowerMedian(references)
}
