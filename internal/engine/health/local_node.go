package health

import (
	"slices"
	"time"

	"github.com/edgechase/edgechase/internal/base/model"
)

// A tick that follows skipped ones counts up to maxTickWeight times, or the most starved node would be the last to be avoided.
// It still takes three pauses to move a median.
const maxTickWeight = 2

// localNode combines the samples of a node's event loops.
type localNode struct {
	// cpuWaits has the wait of each tick, and meanCPUWaits the mean of the period before it.
	cpuWaits, meanCPUWaits, syncs, lags sampleWindow
	lateness                            latenessMeter
	tickWeight                          int        // of the last tick
	throughput                          throughput // a moving average
	// usualFrameCount is a longer moving average than throughput.FrameCount.
	usualFrameCount float64
	// congestedTicks is positive for a second after flow control has marked a transaction for a disk or a link.
	congestedTicks, linkCongestedTicks int
	// linkLimitedTicks counts the recent ticks with throughput.isLinkLimited, minus the others.
	linkLimitedTicks int
	// raftPeers is the sorted union of raftPeersByLoop.
	raftPeers       []model.NodeID
	raftPeersByLoop [][]model.NodeID

	// lastSyncLatency and lastStallTime are those of the last finished tick.
	lastSyncLatency, lastStallTime time.Duration

	// syncLatency, stallTime, lag, frameCount and messageBytes are those of the current tick, and logBytes is the log's counter at its start.
	syncLatency, stallTime, lag        time.Duration
	frameCount, messageBytes, logBytes int64
	nextTickTime                       time.Duration
	idleTicks                          int // since the last sample of syncs
}

func (n *localNode) addLoopSample(loopIndex int, sample *loopSample) {
	n.syncLatency, n.stallTime = max(n.syncLatency, sample.SyncLatency), max(n.stallTime, sample.StallTime)
	n.lag = max(n.lag, sample.Lag)
	n.frameCount += sample.FrameCount
	n.messageBytes += sample.MessageBytes
	if sample.IsCongested {
		n.congestedTicks = ticksPerSecond
	}
	if sample.IsLinkCongested {
		n.linkCongestedTicks = ticksPerSecond
	}
	if !slices.Equal(n.raftPeersByLoop[loopIndex], sample.RaftPeers) {
		n.raftPeersByLoop[loopIndex] = sample.RaftPeers
		n.raftPeers = slices.Compact(slices.Sorted(slices.Values(slices.Concat(n.raftPeersByLoop...))))
	}
}

func (n *localNode) finishTick(now, runQueueWait time.Duration, logBytes int64) {
	lateness := max(now-n.nextTickTime, 0)
	elapsedTicks := 1 + int(lateness/tickInterval) // A pause skips ticks.
	n.tickWeight = min(elapsedTicks, maxTickWeight)
	for range n.tickWeight {
		n.cpuWaits.addSample(max(lateness, runQueueWait))
	}
	meanLateness := n.lateness.finishTick(lateness, n.cpuWaits.upperQuartile >= minLateness)
	for range n.tickWeight {
		n.meanCPUWaits.addSample(max(meanLateness, runQueueWait))
	}
	frameCount := n.frameCount / int64(elapsedTicks)
	n.nextTickTime = now - now%tickInterval + tickInterval
	// A tick without a sync shows nothing about the disk, so only one per second counts.
	if n.idleTicks++; n.syncLatency > 0 || n.idleTicks >= ticksPerSecond {
		n.syncs.addSample(n.syncLatency)
		n.idleTicks = 0
	}
	n.lags.addSample(min(n.lag, maxScoredLag))
	const averagedTicks, usualTicks = windowLength / 2, 4 * ticksPerSecond
	n.usualFrameCount += (float64(frameCount) - n.usualFrameCount) / float64(usualTicks)
	n.throughput.FrameCount += (frameCount - n.throughput.FrameCount) / averagedTicks
	n.throughput.MessageBytes += (n.messageBytes - n.throughput.MessageBytes) / averagedTicks
	n.throughput.LogBytes += (logBytes - n.logBytes - n.throughput.LogBytes) / averagedTicks
	n.updateLinkState()
	n.lastSyncLatency, n.lastStallTime = n.syncLatency, n.stallTime
	n.syncLatency, n.stallTime, n.lag, n.frameCount, n.messageBytes, n.logBytes = 0, 0, 0, 0, 0, logBytes
	n.congestedTicks, n.linkCongestedTicks = max(n.congestedTicks-1, 0), max(n.linkCongestedTicks-1, 0)
}

func (n *localNode) updateLinkState() {
	const minTicks = 5 * ticksPerSecond / 2 // One mark counts for a second.
	if n.throughput.isLinkLimited = n.linkCongestedTicks > 0; n.throughput.isLinkLimited {
		n.linkLimitedTicks = min(n.linkLimitedTicks+1, minTicks+ticksPerSecond)
	} else {
		n.linkLimitedTicks = max(n.linkLimitedTicks-1, 0)
	}
	n.throughput.hasFullLink = n.linkLimitedTicks >= minTicks
}
