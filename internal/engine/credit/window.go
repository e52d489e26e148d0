package credit

import (
	"math"
	"time"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/base/timers"
	"github.com/edgechase/edgechase/internal/engine/loop"
)

const (
	// A window may be smaller than one value, because a slow link holds less than one value for each sender.
	minWindowBytes = 256
	// idleWindowBytes is the size of a new window, to which an unused one returns.
	idleWindowBytes = 64 << 10
	maxWindowBytes  = 16 << 20
	// maxPauseTrips bounds the wait after a value that exceeded its window. No sample arrives meanwhile that could end it.
	maxPauseTrips = 8

	// A disk may queue one piece of background work beside the log. A link also has bursts from clients, and a busy
	// virtual network queues packets long before it is full.
	diskAllowance, linkAllowance = 3 * time.Millisecond, 10 * time.Millisecond
	// The smallest window tolerates smallWindowAllowance more, so that senders whose baselines differ a little settle at similar sizes.
	smallWindowAllowance = 15 * time.Millisecond
	// Each round trip adds growthFactor times the square root of the size, which favours small windows too.
	growthFactor = 2

	// A delay in which the log wrote less than minSyncBytes is the cost of disk operations, which a smaller window does not lower.
	// A volume transfers 32-64 KiB in the time of one operation, and a sync takes two.
	minSyncBytes = 128 << 10
	// On a volume of 1,000 operations a second or fewer, the baseline is at least slowSyncTime, and a sync waits for up to
	// maxQueuedSyncCount others. Bytes cost less than those until they fill as many operations.
	slowSyncTime                       = 2 * time.Millisecond
	maxQueuedSyncCount, operationBytes = 8, 256 << 10
	// maxOperationDelay bounds the wait of a fence if the bytes are the cause after all.
	maxOperationDelay = 60 * time.Millisecond

	// A write waits for the sync in progress and then for its own.
	diskTolerance = 2
	linkTolerance = 1.25
)

// Traffic is a use of a Window. Each is guaranteed half of it, so that neither starves the other.
type Traffic uint8

// Values of Traffic.
const (
	Foreground Traffic = iota
	CatchUp
)

// Sample describes one acknowledged transfer.
type Sample struct {
	ByteCount int
	SendTime  time.Duration
	// SyncDelay is the part of the round trip for which the receiver waited for its disk.
	SyncDelay time.Duration
	// SyncBytes is what the receiver's log wrote for all senders during SyncDelay, or 0 if that is unknown.
	SyncBytes int
	// InputDelay is the part for which the transfer may have waited for the receiver's CPU.
	InputDelay time.Duration
	// IsLinkPaced means that the transfer waited for the credit of a Link, so that only its disk concerns this window.
	IsLinkPaced bool
}

// Window bounds the unacknowledged bytes from one event loop to one node. All senders
// see the same delays of that node, so their sum follows its capacity although none knows that sum.
type Window struct {
	context   *loop.Context
	node      model.NodeID
	sizeBytes int
	usedBytes [2]int // by Traffic

	disk, link delaySignal
	bottleneck Resource
	roundTrip  time.Duration
	// progressTime is that of the last Sample, or of the first use after an idle period.
	progressTime time.Duration
	// A round ends when a transfer that was sent after roundStart is acknowledged.
	roundStart time.Duration
	// isLate reports that all samples of the last round exceeded their target.
	isLate bool
	// demandBytes is the most that this round had in flight or asked for.
	demandBytes int
	drain       drain

	// largestBytes is the largest single value that was sent or refused before largestExpiry.
	largestBytes  int
	largestExpiry time.Duration
	// oversized is the last value that exceeded the window. The next waits for as many round trips as that one took windows.
	oversized struct {
		byteCount           int
		sendTime, roundTrip time.Duration
	}
	overshoot overshoot
	// fragmentExpiry is one baselinePeriod after the last fragment.
	fragmentExpiry time.Duration
	debt           debtPacer
	wakeTimer      *timers.Timer
}

// NewWindow returns an unused window toward node, which may be the local one.
func NewWindow(context *loop.Context, node model.NodeID) *Window {
	w := &Window{context: context, node: node, sizeBytes: idleWindowBytes}
	w.disk.tolerance, w.link.tolerance = diskTolerance, linkTolerance
	if node != context.Node {
		w.bottleneck = ResourceLink
	}
	return w
}

// GetSize returns the size of the window in bytes.
func (w *Window) GetSize() int { return w.sizeBytes }

func (w *Window) getSilence() time.Duration {
	if w.getUsedBytes() == 0 {
		return 0
	}
	return w.context.Now() - w.progressTime
}

func (w *Window) getUsedBytes() int { return w.usedBytes[Foreground] + w.usedBytes[CatchUp] }

func (w *Window) scheduleWakeUp() {
	if !w.wakeTimer.IsPending() {
		w.wakeTimer = w.context.Schedule(time.Millisecond, func() {})
	}
}

// Acquire takes credit, even if there is none.
func (w *Window) Acquire(traffic Traffic, byteCount int) {
	if w.getUsedBytes() == 0 {
		w.progressTime = w.context.Now()
	}
	w.usedBytes[traffic] += byteCount
	w.recordValue(byteCount)
	if byteCount > w.sizeBytes {
		w.oversized.byteCount, w.oversized.sendTime = byteCount, w.context.Now()
	}
	w.debt.addBytes(byteCount, w.context.Now())
}

// Release returns the credit of bytes that were acknowledged or lost.
func (w *Window) Release(traffic Traffic, byteCount int) {
	w.usedBytes[traffic] -= byteCount
	w.overshoot.deliveredBytes += byteCount
}

// SetDebt records the storage debt of the node. It limits the rate, because a fast log drains even the least window too quickly.
func (w *Window) SetDebt(debt Debt) { w.debt.level = debt }

// GetFreeBytes returns the credit of traffic, which is negative after an overdraft.
func (w *Window) GetFreeBytes(traffic Traffic) int {
	sizeBytes := w.getCurrentSize()
	return sizeBytes - w.usedBytes[traffic] - min(w.usedBytes[1-traffic], sizeBytes/2)
}

func (w *Window) getCurrentSize() int {
	if w.drain.isActive(w.context, w.roundTrip) {
		return w.sizeBytes / drainDivisor
	}
	return w.sizeBytes
}

// FindLimit returns what keeps byteCount bytes from being sent now. Any free byte suffices, so that small transfers
// cannot starve a large one. The loop runs another iteration when a limit may have ended without an acknowledgment.
func (w *Window) FindLimit(traffic Traffic, byteCount int) Limit {
	w.demandBytes = max(w.demandBytes, w.getUsedBytes()+byteCount)
	w.recordValue(byteCount)
	switch now := w.context.Now(); {
	case w.GetFreeBytes(traffic) <= 0:
		w.drain.recordFullWindow(now)
		return Limit{w.node, w.bottleneck}
	case w.debt.isAhead(byteCount, now):
		w.scheduleWakeUp()
		return Limit{w.node, ResourceDebt}
	case byteCount > w.sizeBytes && now < w.getNextOversizedTime():
		w.drain.recordFullWindow(now)
		w.scheduleWakeUp()
		return Limit{w.node, w.bottleneck}
	default:
		return Limit{}
	}
}

func (w *Window) recordValue(byteCount int) {
	if now := w.context.Now(); byteCount >= w.largestBytes || now > w.largestExpiry {
		w.largestBytes, w.largestExpiry = byteCount, now+baselinePeriod
	}
}

func (w *Window) getNextOversizedTime() time.Duration {
	pause := time.Duration(float64(w.oversized.roundTrip) * min(float64(w.oversized.byteCount)/float64(w.getCurrentSize()), maxPauseTrips))
	// The round trip may include a stall that has ended, so it is trusted no longer than a baseline.
	return w.oversized.sendTime + min(pause, w.oversized.roundTrip+baselinePeriod)
}

// AddSample adapts the window to a transfer that has just been acknowledged.
func (w *Window) AddSample(sample Sample) {
	now := w.context.Now()
	w.roundTrip, w.progressTime = now-sample.SendTime, now
	linkDelay := max(w.roundTrip-sample.SyncDelay, 0)
	if sample.IsLinkPaced {
		linkDelay = time.Duration(w.link.baseline.get())
	} else {
		w.link.addSample(sample.ByteCount, linkDelay, now, w.sizeBytes, w.drain.mayHaveMetQueue(sample.SendTime, now))
		w.endOvershoot(sample, linkDelay)
	}
	if sample.SendTime == w.oversized.sendTime {
		w.oversized.roundTrip = linkDelay + sample.SyncDelay
	}
	w.disk.addSample(sample.ByteCount, sample.SyncDelay, now, 0, false)
	isDrained := sample.SendTime < w.drain.endTime
	w.disk.addJitterSample(w.largestBytes, sample.SyncDelay, isDrained)
	w.link.addJitterSample(w.largestBytes, linkDelay, isDrained || now < w.fragmentExpiry)
	if isDrained { // Its low delay says nothing about the full window.
		return
	}
	allowance := time.Duration(float64(smallWindowAllowance)*math.Sqrt(minWindowBytes/float64(w.sizeBytes))) + sample.InputDelay
	w.disk.compareDelay(w.largestBytes, sample.SyncDelay, diskAllowance+allowance)
	if w.isWaitingForOperations(sample) {
		w.disk.factor = max(w.disk.factor, 1)
	}
	w.link.compareDelay(w.largestBytes, linkDelay, linkAllowance+allowance+w.context.GetCPUDelay())
	// A busy machine's packets wait tens of milliseconds for a core. If a window with spare credit shrank for that until it was
	// full, its own backlog would keep it small. A link that is the limit fills its windows, or exceeds overshootDelay.
	if w.demandBytes < w.sizeBytes && !w.context.IsLimitedByPackets() && w.link.excess < overshootDelay {
		w.link.factor = max(w.link.factor, 1)
	}
	if sample.SendTime >= w.roundStart {
		w.finishRound()
	}
}

// computeMaxSize bounds the burst of values that each take the link a long time. Their few samples would shrink the window too late.
func (w *Window) computeMaxSize() int {
	const maxBurstTime, minValueCount = 30 * time.Millisecond, 1.5
	cost := w.link.estimateCost(w.largestBytes)
	if w.largestBytes < minTimedBytes || cost < float64(minValueCost) {
		return maxWindowBytes
	}
	valueCount := (float64(maxBurstTime) + w.link.baseline.get() + diskTolerance*w.disk.baseline.get()) / cost
	return min(int(max(valueCount, minValueCount)*float64(w.largestBytes)), maxWindowBytes)
}

// isWaitingForOperations reports whether a smaller window would leave the delay of sample about as it is.
func (w *Window) isWaitingForOperations(sample Sample) bool {
	if sample.SyncBytes == 0 {
		return false
	}
	baseline := time.Duration(w.disk.baseline.get())
	return sample.SyncBytes < minSyncBytes && sample.SyncDelay < maxQueuedValueDelay ||
		baseline >= slowSyncTime && sample.SyncBytes < maxQueuedSyncCount*operationBytes && sample.SyncDelay < min(maxQueuedSyncCount*baseline, maxOperationDelay)
}

// finishRound lets a window grow only to the size that its demand needs during a drain, because the rest is untested.
func (w *Window) finishRound() {
	if w.disk.factor < w.link.factor {
		w.bottleneck = ResourceDisk
	} else if w.link.factor < w.disk.factor {
		w.bottleneck = ResourceLink
	}
	w.disk.jitter.finishRound()
	w.link.jitter.finishRound()
	const decayDivisor = 16
	now := w.context.Now()
	usefulBytes := max(drainDivisor*w.demandBytes, idleWindowBytes, w.sizeBytes-w.sizeBytes/decayDivisor)
	tripCount := max(min(float64(w.largestBytes)/float64(w.sizeBytes), float64(now-w.roundStart)/float64(w.roundTrip+1)), 1)
	// A pause delays all samples of one round, whatever the window is. A queue delays those of the next round too.
	factor := min(w.disk.factor, w.link.factor)
	wasLate := w.isLate
	if w.isLate = factor < 1; w.isLate && !wasLate {
		factor = 1
	}
	sizeBytes := int(float64(w.sizeBytes)*factor + growthFactor*tripCount*math.Sqrt(float64(w.sizeBytes)))
	w.sizeBytes = max(min(sizeBytes, usefulBytes, w.computeMaxSize()), minWindowBytes)
	w.roundStart, w.demandBytes, w.disk.factor, w.link.factor = now, 0, 0, 0
}
