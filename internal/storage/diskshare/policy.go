package diskshare

import (
	"math"
	"slices"
	"time"
)

// Class is a kind of background work.
type Class uint8

// The classes.
const (
	Checkpoint Class = iota
	Compaction
	// Copy is the import of a replica. It has the fixed lag copyLag.
	Copy
	// Maintenance is the periodic scrub and the preparation of log segments. Nothing waits for it, so it has no lag.
	Maintenance
	// FirstScrub is the scrub of the rows after a start, or one that is late. The repair of damage from the outage
	// waits for it, so unlike Maintenance it keeps its turns when the disk is the bottleneck, except beside a copy.
	FirstScrub
	// ClassCount is the number of classes.
	ClassCount
)

const (
	// MinPieceBytes takes targetDelay at 16 MiB/s. Smaller pieces would spend operations rather than bytes.
	MinPieceBytes = 32 << 10
	// maxPieceBytes is the largest transfer that a cloud volume counts as one operation. It applies per pieceLatency of
	// the disk's unloaded delay, because one piece in flight would otherwise limit the rate by latency, not by bandwidth.
	maxPieceBytes = 256 << 10
	pieceLatency  = 250 * time.Microsecond
	// targetDelay is the time that a piece may take beyond the fastest log sync.
	targetDelay = 2 * time.Millisecond
	// maxPieceDelay bounds it on a saturated disk, where a longer piece collects more log bytes, which lengthen the next.
	// A failover that needs this disk waits for about four syncs.
	maxPieceDelay = 160 * time.Millisecond
	// activePeriod is how long a class counts as competing after its last piece.
	activePeriod = 100 * time.Millisecond

	// A weight is the bytes that a class may write per log byte on a saturated disk.
	minWeight, maxWeight = 1.0 / 16, 16
	// copyLag gives a weight of about 1/2: a shard with a replica missing must not wait for the end of an overload.
	copyLag = 0.7
	// copyPeriod is how long a copy counts as running after its last transfer.
	copyPeriod = time.Second
	// copySyncInterval is about what a sync takes behind a copy. Each rewrites a block, and takes two operations.
	copySyncInterval = 3 * time.Millisecond

	// minCompactionRate is in bytes per second.
	minCompactionRate       = 2 << 20
	compactionPieceInterval = 10 * time.Millisecond
)

// Policy is the state of one disk. Times are durations since any fixed origin. The zero value is ready.
type Policy struct {
	Copies CopyPacer

	classes [ClassCount]classState
	logLag  float64
	// extraPieceBytes is the learned piece size above MinPieceBytes.
	extraPieceBytes float64
	// recentDelays are those of the last pieces. Too many bytes delay all of them. A wait
	// for a core or for the disk's next time slice delays only some, and whatever their size is.
	recentDelays [4]time.Duration
	// unloadedDelay is the fastest log sync, or 0.
	unloadedDelay time.Duration
	// stolenDelay is the time that a hypervisor adds to a request, whatever its size is.
	stolenDelay     time.Duration
	checkpointBytes movingRate
	meter           saturationMeter
	syncs           syncIntervalController
	reads           readWindow
	copyExpiryTime  time.Duration

	// startTime and logBytes describe the piece in flight.
	startTime time.Duration
	logBytes  int
}

type classState struct {
	lag                    float64
	resumeTime, expiryTime time.Duration
}

// SetLag reports the work that class has pending, as a fraction of the amount at which the node's debt begins.
func (p *Policy) SetLag(class Class, lag float64) { p.classes[class].lag = lag }

// SetStealWait reports how long a thread waits for the hypervisor each time that it wakes.
// Smaller pieces would not save that time, and checkpoints would fall behind on an idle disk.
func (p *Policy) SetStealWait(wait time.Duration) {
	const wakeUpsPerRequest = 4
	p.stolenDelay = wakeUpsPerRequest * wait
}

// GetLatency returns the duration of a request to the unloaded disk.
func (p *Policy) GetLatency() time.Duration { return p.unloadedDelay + p.stolenDelay }

// SetLogLag reports the size of the log in the same way. Only checkpoints reduce it.
func (p *Policy) SetLogLag(lag float64) { p.logLag = lag }

// computeWeight is 2 where the debt begins: about what each of checkpoints and compactions needs in the long run.
// It is steep, so that a class that keeps up takes almost nothing from the log.
func (p *Policy) computeWeight(class Class) float64 {
	lag := p.classes[class].lag
	switch class {
	case Checkpoint:
		lag = max(lag, p.logLag)
	case Copy:
		lag = copyLag
	default:
	}
	return min(max(2*lag*lag*lag*lag, minWeight), maxWeight)
}

// computeCompactionRate limits compactions also on an idle disk. Under even load all shards of all nodes are
// due together, and compactions at full speed would take cores from the event loops.
func (p *Policy) computeCompactionRate() float64 {
	// The factor is 64 where the debt begins. A large shard rewrites each byte of its tables about 15 times.
	return max(p.checkpointBytes.getRate(p.startTime), minCompactionRate) * math.Pow(max(p.computeWeight(Compaction)/(2*minWeight), 1), 1.5)
}

// GetPieceBytes returns the size of the next piece of class.
func (p *Policy) GetPieceBytes(class Class) int {
	size := MinPieceBytes + p.extraPieceBytes
	if class == Compaction { // A slow compaction also computes in short bursts.
		size = min(size, max(p.computeCompactionRate()*compactionPieceInterval.Seconds(), MinPieceBytes))
	}
	return int(size)
}

// GetResumeTime returns the earliest start of the next piece of class.
func (p *Policy) GetResumeTime(class Class) time.Duration { return p.classes[class].resumeTime }

// RecordLogSync reports a completed durable write of the log.
func (p *Policy) RecordLogSync(byteCount int, duration, now time.Duration) {
	p.logBytes += byteCount
	p.syncs.addSync(byteCount, duration, now)
	if p.unloadedDelay == 0 || duration < p.unloadedDelay {
		p.unloadedDelay = max(duration, time.Nanosecond)
	}
}

// RecordReads reports bytes that the row store has read, from the disk or from the page cache.
func (p *Policy) RecordReads(byteCount int) { p.syncs.load += float64(byteCount) }

// RecordCopy reports that a replica is being exported or imported. Its shard lacks
// a replica until that ends, so on a saturated disk Maintenance and FirstScrub nearly stop.
func (p *Policy) RecordCopy(now time.Duration) { p.copyExpiryTime = now + copyPeriod }

// GetSyncInterval returns the least time between the starts of two log syncs. It is 0 unless the disk stalls repeatedly, or limits a copy.
func (p *Policy) GetSyncInterval() time.Duration {
	if p.isLimitingCopy(p.syncs.lastSyncTime) {
		return max(p.syncs.interval, copySyncInterval)
	}
	return max(p.syncs.interval, 0)
}

func (p *Policy) isLimitingCopy(now time.Duration) bool {
	return now < p.copyExpiryTime && (p.IsBottleneck() || now < p.Copies.cutExpiryTime)
}

// StartPiece reports that a piece was submitted to the disk. The previous one must have finished.
func (p *Policy) StartPiece(now time.Duration) { p.startTime, p.logBytes = now, 0 }

// FinishPiece reports that the disk has transferred the piece.
func (p *Policy) FinishPiece(class Class, byteCount int, now time.Duration) {
	state := &p.classes[class]
	state.expiryTime = now + activePeriod
	var totalWeight, largestWeight float64
	for other := range ClassCount {
		if weight := p.computeWeight(other); p.classes[other].expiryTime > now {
			totalWeight, largestWeight = totalWeight+weight, max(largestWeight, weight)
		}
	}
	delay := max(now-p.startTime-p.GetLatency(), 0)
	p.resizePieces(float64(byteCount), delay, totalWeight)
	p.meter.addPiece(delay, now)
	switch class {
	case Checkpoint:
		p.checkpointBytes.addAmount(float64(byteCount), now)
	case Copy:
		p.RecordCopy(now)
	default:
	}

	if class == Maintenance && p.IsBottleneck() {
		// The log's writers slow down at any delay, and a volume saves unused capacity for later. So none is spare.
		largestWeight, delay = max(largestWeight, 1), max(delay, targetDelay)
	}
	// A writer computes between its pieces, so the order of waiting pieces alone would give all classes equal turns.
	pause := min(time.Duration(float64(delay)*(largestWeight/p.computeWeight(class)-1)), activePeriod/2)
	if class >= Maintenance && p.isLimitingCopy(now) {
		pause = copyPeriod / 2
	}
	pacedTime := time.Duration(0)
	if class == Compaction {
		// The schedule may lag by targetDelay, so that the time to compute a piece does not lower the rate.
		pacedTime = max(state.resumeTime, p.startTime-targetDelay) + time.Duration(float64(byteCount)/p.computeCompactionRate()*float64(time.Second))
	}
	state.resumeTime = max(max(state.resumeTime, now)+pause, pacedTime)
}

// resizePieces grows pieces slowly while the disk has capacity left, and shrinks them quickly to what it transfers in
// targetDelay. A delay from a limit on operations, or from a busy CPU, does not fall with the size; and a log that
// saturates the disk would shrink pieces to nothing. So the classes' weights set a lower bound.
func (p *Policy) resizePieces(byteCount float64, delay time.Duration, totalWeight float64) {
	size := MinPieceBytes + p.extraPieceBytes
	next := size
	copy(p.recentDelays[1:], p.recentDelays[:])
	p.recentDelays[0] = delay
	if leastDelay := slices.Min(p.recentDelays[:]); leastDelay > targetDelay {
		next = size * max(float64(targetDelay)/float64(leastDelay), 0.5)
	} else if delay <= targetDelay && byteCount >= math.Floor(size) {
		next = size + size/16
	}
	maxBytes := maxPieceBytes * max(float64(p.GetLatency())/float64(pieceLatency), 1)
	// One large log write must not make the next piece as large.
	shareBytes := min(totalWeight*float64(p.logBytes), 2*size, (byteCount+float64(p.logBytes))*float64(maxPieceDelay)/float64(max(delay, 1)))
	next = max(min(next, maxBytes), shareBytes, MinPieceBytes)
	p.extraPieceBytes = next - MinPieceBytes
}

// IsBottleneck reports whether the disk has been saturated so often that it has no capacity to spare for Maintenance.
func (p *Policy) IsBottleneck() bool { return p.meter.isBottleneck }
