package credit

import (
	"math"
	"time"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/base/timers"
	"github.com/edgechase/edgechase/internal/engine/loop"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

const (
	minWindowBytes = 8 << 10
	// idleWindowBytes is the size of a new window, to which an unused one returns.
	idleWindowBytes = 128 << 10
	maxWindowBytes  = 16 << 20
	// A round changes a window by a factor in this range, and adds fairnessBytes, so that competing windows converge.
	minFactor, maxFactor = 0.5, 1.5
	fairnessBytes        = 1 << 10

	// A write waits for the sync in progress and then for its own.
	diskTolerance = 2
	linkTolerance = 1.25

	// At the start of each baselinePeriod, all full windows of the cluster are divided by drainDivisor for a round trip, or for
	// minDrainDuration. A standing queue would otherwise become the baseline. The divisor must exceed both tolerances.
	drainDivisor     = 4
	minDrainDuration = 30 * time.Millisecond

	// halfDebtBytesPerSecond is a window's rate at half of the maximum Debt. Debt accumulates until
	// the rate fits the disk, so this value only decides at which debt that happens.
	halfDebtBytesPerSecond = 4 << 20
	minDebtBytesPerSecond  = 256 << 10
)

// Debt is storage.GetDebt in units of 1/255.
type Debt uint8

// MakeDebt converts a fraction from 0 to 1.
func MakeDebt(fraction float64) Debt { return Debt(fraction * math.MaxUint8) }

// getDuration returns the time for which byteCount bytes use up a window's rate. d must not be 0.
func (d Debt) getDuration(byteCount int) time.Duration {
	headroom := float64(math.MaxUint8-d) / float64(d)
	return time.Duration(float64(byteCount) / max(halfDebtBytesPerSecond*headroom*headroom, minDebtBytesPerSecond) * float64(time.Second))
}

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
	// InputDelay is the part for which the transfer may have waited for the receiver's CPU.
	InputDelay time.Duration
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
	// demandBytes is the most that this round had in flight or asked for.
	demandBytes int
	// drainExpiry is one baselinePeriod after the window was last full. A window with spare credit builds no queue to drain.
	drainExpiry time.Duration

	// oversized is the last transfer that exceeded the window. The next waits for as many round trips as that one took windows.
	oversized struct {
		byteCount           int
		sendTime, roundTrip time.Duration
	}
	debt Debt
	// debtPaidTime is when the bytes so far would have been sent at the rate that debt allows.
	debtPaidTime time.Duration
	wakeTimer    *timers.Timer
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

// GetDelay returns the last round trip, or the time for which the node has returned no credit if that is longer.
func (w *Window) GetDelay() time.Duration {
	if w.getUsedBytes() == 0 {
		return w.roundTrip
	}
	return max(w.roundTrip, w.context.Now()-w.progressTime)
}

func (w *Window) getUsedBytes() int { return w.usedBytes[Foreground] + w.usedBytes[CatchUp] }

// GetFreeBytes returns the credit of traffic, which is negative after an overdraft.
func (w *Window) GetFreeBytes(traffic Traffic) int {
	sizeBytes := w.sizeBytes
	// Timestamps agree among nodes that exchange messages, even if their wall clocks do not.
	if w.context.Now() < w.drainExpiry && time.Duration(w.context.NextTimestamp())%baselinePeriod < max(minDrainDuration, w.roundTrip) {
		sizeBytes /= drainDivisor
	}
	return sizeBytes - w.usedBytes[traffic] - min(w.usedBytes[1-traffic], sizeBytes/2)
}

// FindLimit returns what keeps byteCount bytes from being sent now. Any free byte suffices, so that small transfers
// cannot starve a large one. The loop runs another iteration when a limit may have ended without an acknowledgment.
func (w *Window) FindLimit(traffic Traffic, byteCount int) Limit {
	w.demandBytes = max(w.demandBytes, w.getUsedBytes()+byteCount)
	switch now := w.context.Now(); {
	case w.GetFreeBytes(traffic) <= 0:
		w.drainExpiry = now + baselinePeriod
		return Limit{w.node, w.bottleneck}
	case w.debtPaidTime > now+wire.TargetQueueDelay:
		w.scheduleWakeUp()
		return Limit{w.node, ResourceDebt}
	case byteCount > w.sizeBytes && now < w.getNextOversizedTime():
		w.scheduleWakeUp()
		return Limit{w.node, w.bottleneck}
	default:
		return Limit{}
	}
}

func (w *Window) getNextOversizedTime() time.Duration {
	last := &w.oversized
	return last.sendTime + min(last.roundTrip*time.Duration(last.byteCount)/time.Duration(w.sizeBytes), baselinePeriod)
}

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
	if w.debt > 0 {
		w.debtPaidTime = max(w.debtPaidTime, w.context.Now()) + w.debt.getDuration(byteCount)
	}
}

// Release returns the credit of bytes that were acknowledged or lost.
func (w *Window) Release(traffic Traffic, byteCount int) { w.usedBytes[traffic] -= byteCount }

// SetDebt records the storage debt of the node. It limits the rate, because a fast log drains even the least window too quickly.
func (w *Window) SetDebt(debt Debt) { w.debt = debt }

// AddSample adapts the window to a transfer that has just been acknowledged.
func (w *Window) AddSample(sample Sample) {
	now := w.context.Now()
	w.roundTrip, w.progressTime = now-sample.SendTime, now
	target := w.disk.addSample(sample.ByteCount, sample.SyncDelay, sample.InputDelay, now) +
		w.link.addSample(sample.ByteCount, max(w.roundTrip-sample.SyncDelay, 0), sample.InputDelay+w.context.InputDelay, now)
	if sample.ByteCount > w.sizeBytes {
		w.oversized.byteCount, w.oversized.sendTime, w.oversized.roundTrip = sample.ByteCount, sample.SendTime, min(w.roundTrip, target)
	}
	if sample.SendTime >= w.roundStart {
		w.finishRound()
	}
}

// finishRound lets a window grow only to the size that its demand needs during a drain, because the rest is untested.
func (w *Window) finishRound() {
	if w.disk.factor < w.link.factor {
		w.bottleneck = ResourceDisk
	} else if w.link.factor < w.disk.factor {
		w.bottleneck = ResourceLink
	}
	const decayDivisor = 16
	usefulBytes := max(drainDivisor*w.demandBytes, idleWindowBytes, w.sizeBytes-w.sizeBytes/decayDivisor)
	sizeBytes := int(float64(w.sizeBytes)*min(w.disk.factor, w.link.factor)) + fairnessBytes
	w.sizeBytes = max(min(sizeBytes, usefulBytes, maxWindowBytes), minWindowBytes)
	w.roundStart, w.demandBytes, w.disk.factor, w.link.factor = w.context.Now(), 0, 0, 0
}
