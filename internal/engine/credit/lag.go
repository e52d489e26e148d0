package credit

import "time"

const (
	// MaxLag is the time in which a node must be able to sync the entries that it lacks. After the failure of
	// another replica, commits and fences wait that long. All senders keep to it, so it also bounds their sum.
	MaxLag = 500 * time.Millisecond
	// excessLagCredit is the credit for an acknowledged byte while the lag exceeds its budget, so that the lag shrinks without a stop of the writers.
	excessLagCredit = 0.75
	// silenceShare of the budget's duration ends the wait for a node, before its silence has used up that budget.
	silenceShare = 0.7
)

// LagBudget bounds the Raft entries of one event loop that one node has not synced: those in its Window, and those that wait for that.
// A commit needs the Window of a quorum only. For the other members it needs this budget, which is what they sync in MaxLag.
type LagBudget struct {
	Window *Window
	link   *Link

	// syncedBytes is a sum of acknowledgments, which decays with the time constant getDuration.
	syncedBytes float64
	syncTime    time.Duration
	// BacklogBytes wait for the Window. Entries that wait for anything else are not the node's lag.
	BacklogBytes int
	// usedBytes is the part of getSize that is not free. It is less than the lag if that has arisen while nobody waited for the node.
	usedBytes int
}

// NewLagBudget returns an unused budget with a new Window toward the node of link.
func NewLagBudget(link *Link) *LagBudget {
	return &LagBudget{Window: NewWindow(link.links.context, link.node), link: link}
}

// getDuration allows for a node whose unloaded round trip is near MaxLag.
func (b *LagBudget) getDuration() time.Duration {
	return max(MaxLag, time.Duration(2*(b.Window.link.baseline.get()+diskTolerance*b.Window.disk.baseline.get())))
}

func (b *LagBudget) getSize() int {
	return max(int(b.syncedBytes), min(b.Window.sizeBytes, idleWindowBytes))
}

func (b *LagBudget) getLagBytes() int { return b.Window.getUsedBytes() + b.BacklogBytes }

// GetLag returns the time that the node needs for the entries that it lacks, at its recent rate.
func (b *LagBudget) GetLag() time.Duration {
	return time.Duration(float64(b.getDuration()) * float64(b.getLagBytes()) / float64(b.getSize()))
}

// GetOverdraft returns the bytes that a backlog may still send beyond the Window. A disk's syncs can be late whatever their size, which
// shrinks the Window to nothing although only larger batches reduce the lag. This keeps a part of the lag in flight, unless the node has debt.
func (b *LagBudget) GetOverdraft() int {
	const divisor = 4
	if w := b.Window; w.bottleneck != ResourceDisk || w.debt.level > 0 {
		return 0
	}
	return min(b.getLagBytes(), b.getSize())/divisor - b.Window.getUsedBytes()
}

// IsSilent reports whether the node has stopped acknowledging. One that is merely slow has not.
func (b *LagBudget) IsSilent() bool {
	return float64(b.Window.getSilence()) > silenceShare*float64(b.getDuration()) && !b.link.IsTransferringAppend()
}

// FindLimit returns what keeps the node from lacking further entries. Any free byte suffices.
// A node that its Window has not held back is not behind: the budget follows its past traffic, which a burst or a new leader exceeds.
func (b *LagBudget) FindLimit() Limit {
	switch {
	case b.usedBytes < b.getSize() || b.BacklogBytes == 0:
		return Limit{}
	case b.Window.bottleneck == ResourceLink:
		return Limit{b.Window.node, ResourceLink}
	default:
		return Limit{b.Window.node, ResourceFollowerLag}
	}
}

// Acquire takes the credit for a proposal.
func (b *LagBudget) Acquire(byteCount int) { b.usedBytes += byteCount }

// Acknowledge must follow the Window.Release of byteCount bytes that the node has synced.
func (b *LagBudget) Acknowledge(byteCount int) {
	now, duration, freeBytes := b.Window.context.Now(), b.getDuration(), b.getSize()-b.usedBytes
	b.syncedBytes = b.syncedBytes*float64(duration)/float64(duration+now-b.syncTime) + float64(byteCount)
	b.syncTime = now
	b.usedBytes = min(max(b.getSize()-freeBytes-int(excessLagCredit*float64(byteCount)), 0), b.getLagBytes())
}
