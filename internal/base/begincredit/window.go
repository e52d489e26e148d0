package begincredit

import (
	"iter"
	"math"
	"time"

	pb "github.com/edgechase/edgechase/api/edgechase/v1"
	"github.com/edgechase/edgechase/internal/base/model"
)

const (
	// targetDelay of queued work keeps a node busy while replies and the next calls are in flight, also through a short pause of the client.
	targetDelay = 50 * time.Millisecond
	// outsideTolerance covers the jitter of a network or a busy process, which a smaller window would not remove.
	outsideTolerance = 150 * time.Millisecond
	// maxDecrease of a credit with each report halves a window in one round trip.
	maxDecrease = 0.5
	// congestionMemory is how long a node keeps a class congested after its last mark.
	congestionMemory = time.Second
	// maxScopeCount bounds the scoped windows of a class, each of which keeps at least one call in the node.
	maxScopeCount = 1024
	// maxShuffleDelay bounds the time by which a later call may arrive and still begin first.
	maxShuffleDelay = 4 * time.Second
)

// class has the windows of one pb.Call.Class.
type class struct {
	initialSize float64
	general     window
	// scoped has a window for each key or shard that a pb.WaitNotice has named, until that window is idle.
	scoped                   map[scope]*window
	queuedCount, queuedBytes int
}

// scope is the calls that name one key, or any key of one shard.
type scope struct {
	key     string
	shard   model.ShardID
	isShard bool
}

func newClass(initialCreditCount uint32) *class {
	added := &class{initialSize: float64(initialCreditCount), scoped: map[scope]*window{}}
	added.general = window{class: added, size: added.initialSize}
	return added
}

func (c *class) isIdle() bool {
	return c.general.usedCount == 0 && c.queuedCount == 0 && len(c.scoped) == 0
}

// findOrAddWindow returns nil beyond maxScopeCount.
func (c *class) findOrAddWindow(waitScope scope) *window {
	if c.scoped[waitScope] == nil && len(c.scoped) < maxScopeCount {
		c.scoped[waitScope] = &window{class: c, scope: waitScope, size: 1, minDeadline: c.general.minDeadline}
	}
	return c.scoped[waitScope]
}

func (c *class) selectWindow(call *pb.Call, stream Stream) *window {
	if len(c.scoped) == 0 {
		return &c.general
	}
	shardCount := max(int(stream.GetPlacement().GetShardCount()), 1)
	for key := range ListKeys(call) {
		if scoped := c.scoped[scope{shard: model.FindShard(string(key), shardCount), isShard: true}]; scoped != nil {
			return scoped
		} else if scoped = c.scoped[scope{key: string(key)}]; scoped != nil {
			return scoped
		}
	}
	return &c.general
}

// ListKeys yields the keys that call locks.
func ListKeys(call *pb.Call) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for _, key := range call.GetKeys() {
			if !yield(key) {
				return
			}
		}
		for _, step := range call.GetSteps() {
			if !yield(step.GetKey()) {
				return
			}
		}
	}
}

// window is a number of credits, and the calls that wait for one.
type window struct {
	class     *class
	scope     scope
	size      float64
	usedCount int
	backlog   callHeap
	// reportTime, latency, minDeadline and isLockLimited are those of the last report.
	reportTime, latency, minDeadline time.Duration
	isLockLimited                    bool
	// roundTrip is the least time that a call and its reply have spent outside the node.
	roundTrip time.Duration
}

func (w *window) hasCredit() bool { return float64(w.usedCount+1) <= w.size }

func (w *window) isCongested() bool { return w.minDeadline > 0 }

// expireCongestion keeps an idle window, which gets no reports, from refusing a later burst.
func (w *window) expireCongestion(now time.Duration) {
	if w.usedCount == 0 && now-w.reportTime > congestionMemory {
		w.minDeadline = 0
	}
}

// resetIfIdle requires that the backlog is empty.
func (w *window) resetIfIdle() {
	if w.usedCount == 0 && w == &w.class.general {
		w.size = max(w.size, w.class.initialSize)
	} else if w.usedCount == 0 {
		delete(w.class.scoped, w.scope)
	}
}

// applyReport moves the window toward the size at which its calls queue for targetDelay, as FAST TCP does. Queues in
// the node, on the link and in this process all count. One more credit per round trip equalizes the streams of a node.
func (w *window) applyReport(report *pb.AdmissionReport, sendTime, now time.Duration) {
	latency := now - sendTime
	delay, serviceTime := convertLimit(report.GetDelayUs()), convertLimit(report.GetServiceTimeUs())
	w.reportTime, w.latency, w.minDeadline = now, max(latency, time.Microsecond), convertLimit(report.GetMinDeadlineUs())
	w.isLockLimited = report.GetIsLockLimited()
	// A window that is this small causes no queue outside the node, so it may learn a longer round trip.
	outsideTime := max(latency-delay-serviceTime, 0)
	if w.size <= w.class.initialSize || outsideTime < w.roundTrip {
		w.roundTrip = outsideTime
	}
	queueTime := delay + max(outsideTime-w.roundTrip-outsideTolerance, 0)
	change := float64(targetDelay-queueTime)/float64(2*w.latency) + 1/w.size
	if serviceTime == 0 {
		change = -maxDecrease
	} else if freeShare := 1 - float64(queueTime)/float64(targetDelay); freeShare > 0 { // Without a queue, it doubles.
		change += freeShare * freeShare * freeShare
	}
	// An unused window would send a whole burst at once.
	maxSize := max(w.size, float64(2*w.usedCount)+w.class.initialSize)
	w.size = min(max(w.size+min(max(change, -maxDecrease), 1), 1), maxSize)
}

func (w *window) estimateDrainTime() time.Duration {
	return time.Duration(float64(len(w.backlog)+1) * float64(w.latency) / w.size)
}

// computeShuffleDelay spreads the calls of a class that locks limit over the length of its backlog. Calls that arrive
// together often need the same rows. In their order of arrival they would conflict as much in a long backlog as in a short one.
func (w *window) computeShuffleDelay(sequence uint64) time.Duration {
	if !w.isLockLimited || w != &w.class.general {
		return 0
	}
	_, fraction := math.Modf(float64(sequence) * math.Phi)
	return time.Duration(fraction * float64(min(2*w.estimateDrainTime(), maxShuffleDelay)))
}

func (w *window) makeRefusal() *pb.Reply {
	return &pb.Reply{Outcome: pb.Outcome_OUTCOME_OVERLOADED, RetryAfterUs: uint64(w.estimateDrainTime().Microseconds())}
}
