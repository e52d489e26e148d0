package health

import (
	"cmp"
	"math"
	"slices"
	"time"
)

const (
	// limitPercent is the score of a signal that is slowRatio times its reference, and also exceeds it by its margin.
	limitPercent = 100
	slowRatio    = 3
	// busyFactor multiplies both for a node that does more work than its peers, such as the leader of a hot shard.
	busyFactor = 2
	// minBusyBytes and minBusyFrames per tick are differences in throughput that load no machine.
	minBusyBytes  = 32 << 10
	minBusyFrames = 10
	// A link that carries a saturationDivisor-th of its measured bandwidth, while its node isLinkLimited, is that limit.
	// Noise alone does not give that result, so saturatedLinkMargin replaces the margin of LinkBandwidth.
	saturationDivisor, saturatedLinkMargin = 4, 4 * time.Millisecond
	// Flow control keeps the queue of a saturated link under the margin of RoundTrip. So a node that hasFullLink
	// gets fullLinkPercent from each peer whose round trip to it exceeds that to others by linkQueueRatio and linkQueueMargin.
	linkQueueRatio, linkQueueMargin, fullLinkPercent = 2, 8 * time.Millisecond, 190
	// maxScoredLag is credit.MaxLag. Only a node for which nobody waits exceeds it, which does not make that node slower.
	maxScoredLag = 500 * time.Millisecond
)

// margins exceed the queues that flow control allows at a saturated disk or link, and the noise of a busy virtual machine.
var margins = delays{
	CPUWait:             20 * time.Millisecond,
	RoundTrip:           40 * time.Millisecond,
	SyncLatency:         40 * time.Millisecond,
	LinkBandwidth:       20 * time.Millisecond,
	DiskBandwidth:       20 * time.Millisecond,
	loadedDiskBandwidth: 20 * time.Millisecond,
	Flapping:            300 * time.Millisecond,
	Lag:                 300 * time.Millisecond,
}

// computeScore returns the score that most reports reach for signal, or 0 if there are too few. ownDelay is used for
// the signals that only a node itself can measure. If enough peers do as much work as this node, only they count:
// a delay that comes from the work would follow that work to any other node.
func computeScore(signal Signal, ownDelay time.Duration, own throughput, reports []*report) uint32 {
	comparableScores, allScores := make([]uint32, 0, 2*selectedPeerCount), make([]uint32, 0, 2*selectedPeerCount)
	margin := margins[signal]
	if byteCount := own.getBytes(signal); (signal == LinkBandwidth || signal == loadedDiskBandwidth) && byteCount > 0 {
		// A benchmark gets only a share of a saturated device, whose bandwidth is at least its throughput.
		throughputDelay := tickInterval * benchmarkBytes / time.Duration(byteCount)
		ownDelay = min(ownDelay, throughputDelay)
		isSaturated := saturationDivisor*ownDelay >= throughputDelay
		if signal == LinkBandwidth && isSaturated && own.isLinkLimited {
			margin = saturatedLinkMargin
		}
	}
	for _, r := range reports {
		delay, reference := ownDelay, r.References[signal]
		if reference <= 0 {
			continue
		}
		if signal == RoundTrip {
			delay = r.RoundTrip
		}
		if signal == Flapping {
			delay = r.Flapping
		}
		score := uint32(min(limitPercent*delay/max(slowRatio*reference, reference+margin), math.MaxUint16))
		if signal == RoundTrip && own.hasFullLink && delay >= max(linkQueueRatio*reference, reference+linkQueueMargin) {
			score = max(score, fullLinkPercent)
		}
		if isComparable(signal, own, r.Throughput) {
			comparableScores = append(comparableScores, score)
		} else {
			score /= busyFactor
		}
		allScores = append(allScores, score)
	}
	switch {
	case len(comparableScores) >= minReportCount:
		return findLowerMedian(comparableScores)
	case len(allScores) >= minReportCount:
		return findLowerMedian(allScores)
	default:
		return 0
	}
}

// isComparable reports whether other is at least three quarters of own, in the work that affects signal.
// No work counts for Lag: a node that lags writes its backlog at full speed, while its peers write only what it permits.
func isComparable(signal Signal, own, other throughput) bool {
	if (signal == CPUWait || signal == RoundTrip) && own.hasManyMoreFrames(other) {
		return false
	}
	ownBytes, otherBytes := own.getBytes(signal), other.getBytes(signal)
	return signal == Flapping || signal == Lag || ownBytes-otherBytes <= max(ownBytes/4, minBusyBytes)
}

// isSurging reports whether a node sends a quarter more frames than usual, and many more than half of its reporters.
// A leader among idle followers has no reference but its own past, and a queue that came with more work would follow that work.
func isSurging(local *localNode, reports []*report) bool {
	comparableCount := 0
	for _, r := range reports {
		if !local.throughput.hasManyMoreFrames(r.Throughput) {
			comparableCount++
		}
	}
	return 2*comparableCount <= len(reports) && float64(local.throughput.FrameCount) > 1.25*local.usualFrameCount+minBusyFrames
}

// findLowerMedian returns the highest value that more than half of values reach. It sorts them.
func findLowerMedian[T cmp.Ordered](values []T) T {
	slices.Sort(values)
	return values[(len(values)-1)/2]
}
