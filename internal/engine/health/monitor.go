package health

import (
	"slices"
	"time"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

// debtDivisor discounts the disk of a node with storage debt. Its disk scheduler then puts large pieces before each sync and benchmark.
const debtDivisor = 8

// monitor computes the Status of its node, and reports to the monitors of its peers.
type monitor struct {
	options    *Options
	local      localNode
	peers      peerSet
	echo       linkEcho
	link, disk benchmark
	verdict    verdict
	permit     permitClient
	registry   permitRegistry
	// publishedLevel is the last that the event loops were sent. It is repeated each second, so that none depends on one message.
	publishedLevel Level
	// linkRunCount rotates the targets of link, so that its best result does not depend on one peer.
	linkRunCount int
	// debtTicks is positive while local.syncs has a sample from a time of storage debt.
	debtTicks int
	// reports has those of peers.listReporters, as of the current tick.
	reports []*report
}

func newMonitor(options *Options) *monitor {
	context := options.Context
	m := &monitor{options: options, peers: peerSet{context: context, cluster: options.Cluster}, echo: linkEcho{context: context}}
	m.local = localNode{nextTickTime: context.Now(), raftPeersByLoop: make([][]model.NodeID, context.LoopCount), logBytes: options.GetLogBytes()}
	m.permit, m.registry = permitClient{context: context, cluster: options.Cluster}, permitRegistry{cluster: options.Cluster}
	m.link = benchmark{context: context, getCPUWait: m.getCPUWait, transferBytes: m.echo.transferBytes}
	m.disk = benchmark{context: context, getCPUWait: m.getCPUWait, transferBytes: func(_ model.NodeID, byteCount int, done func()) {
		options.WriteScratchFile(byteCount, done)
	}}
	return m
}

func (m *monitor) runTick() {
	m.local.finishTick(m.options.Context.Now(), m.options.GetRunQueueWait(), m.options.GetLogBytes())
	// All Raft peers must know of a slow node, so that no second replica of a shard is avoided.
	m.peers.runTick(m.local.raftPeers, m.verdict.status.Level != Healthy)
	m.reports = m.reports[:0]
	for p := range m.peers.listReporters {
		m.reports = append(m.reports, &p.lastProbe.Report)
	}
	m.updateStatus()
	m.sendProbes()
	m.runBenchmarks()
}

func (m *monitor) updateStatus() {
	own := delays{
		CPUWait: m.local.cpuWaits.median, SyncLatency: m.local.syncs.median,
		LinkBandwidth: m.link.getConfirmedDuration(), DiskBandwidth: m.disk.getConfirmedDuration(),
	}
	if m.debtTicks = max(m.debtTicks-1, 0); m.options.HasDebt() {
		m.debtTicks = windowLength
	}
	var scores [SignalCount]uint32
	for signal := range SignalCount {
		scores[signal] = computeScore(signal, own[signal], m.local.throughput, m.reports)
	}
	if m.debtTicks > 0 && m.verdict.status.Level == Healthy { // A slow node's debt is the result of its slowness.
		scores[SyncLatency] /= debtDivisor
		scores[DiskBandwidth] /= debtDivisor
	}
	if m.verdict.status.Level == Healthy && isSurging(&m.local, m.reports) {
		clear(scores[:])
	}
	worstScore, reason := slices.Max(scores[:]), CPUWait
	if scores[CPUWait] <= limitPercent {
		reason = Signal(slices.Index(scores[:], worstScore))
	}
	m.verdict.addScore(worstScore, reason)
	if m.verdict.status.Level == Healthy && m.verdict.scoreSum == 0 {
		m.permit.reset()
	} else {
		m.permit.runTick(m.peers.tickCount, m.local.raftPeers, m.verdict.isRecovered())
	}
	m.publishLevel()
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
	for _, p := range m.peers.known {
		message.IsSelected = p.isSelected
		message.Report = report{Throughput: m.local.throughput, References: delays{
			CPUWait:       max(m.local.cpuWaits.upperQuartile, 1),
			SyncLatency:   max(m.local.syncs.upperQuartile, 1),
			LinkBandwidth: m.link.getLastDuration(p.node),
			DiskBandwidth: m.disk.getLastDuration(p.node),
		}}
		m.peers.comparePeer(p, &message.Report)
		context.SendOnLane(p.node, wire.LaneControl, monitorRoute, &message)
	}
}

// isCongested includes a slow node, whose congestion may have ended only because it is avoided.
func (m *monitor) isCongested() bool {
	return m.local.congestedTicks > 0 || m.verdict.status.Level != Healthy
}

func (m *monitor) runBenchmarks() {
	isRequested := m.isCongested()
	targets := make([]model.NodeID, 0, 2*selectedPeerCount)
	for p := range m.peers.listReporters {
		isRequested = isRequested || p.lastProbe.IsCongested
		if p.lastProbe.Status.Level == Healthy {
			targets = append(targets, p.node)
		}
	}
	isRequested = isRequested && len(targets) > 0
	if m.echo.expireTransfer() {
		m.link.isRunning = false
	}
	if m.prepareRun(LinkBandwidth, &m.link, isRequested) {
		m.linkRunCount++
		m.link.startRun(targets[m.linkRunCount%len(targets)], m.local.throughput.MessageBytes)
	}
	if m.prepareRun(DiskBandwidth, &m.disk, isRequested) {
		m.disk.startRun(0, m.local.throughput.LogBytes)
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
	default: // A bad result is confirmed or refuted at once.
		return computeScore(signal, b.getLastDuration(context.Node), m.local.throughput, m.reports) > limitPercent
	}
}

// getCPUWait adds the wait of target, which echoes a transfer, to that of this node. A disk has no target.
func (m *monitor) getCPUWait(target model.NodeID) time.Duration {
	cpuWait := m.local.cpuWaits.upperQuartile
	if p := m.peers.find(target); p != nil {
		cpuWait += p.lastProbe.Report.References[CPUWait]
	}
	return cpuWait
}
