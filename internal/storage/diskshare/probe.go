package diskshare

import "time"

const (
	// MaxProbePause is the longest time for which a Probe delays a log sync or a read. It exceeds a time slice of 100 ms.
	MaxProbePause = 150 * time.Millisecond
	// MaxProbeStepBytes is the largest result of Probe.GetStepBytes.
	MaxProbeStepBytes = 1 << 20

	// The first sync waits for the requests that are already queued, and the second may meet the end of a time slice's quota.
	maxLatencyStepCount = 3
	// fastSyncTime needs no further sync, because no shorter result would change the node's health.
	fastSyncTime = 5 * time.Millisecond
	blockBytes   = 4 << 10
	// A step of minTimedStep is long enough to show whether the next, with twice the bytes, takes twice as long.
	minTimedStep = 8 * time.Millisecond
	// maxProbeBytes exceeds the quota of a time slice on any disk that counts as slow.
	maxProbeBytes = 4 << 20
)

// Probe measures a disk without the node's own load. It takes the turn of a background piece, pauses
// all other requests, and runs one durable write, or step, after the other.
type Probe struct {
	// ByteCount is the size whose transfer time is the result. If it is 0, the result is the latency of a sync.
	ByteCount int

	latency          time.Duration
	latencyStepCount int
	// The later steps have written transferredBytes in elapsedTime, of which transferTime was not latency.
	transferredBytes          int
	elapsedTime, transferTime time.Duration
	lastTransferTime          time.Duration
	lastStepBytes             int
	// isEven reports that the disk has no time slices, so that further steps would give the same result.
	isEven bool
}

func (p *Probe) hasLatency() bool {
	return p.latencyStepCount == maxLatencyStepCount || p.latencyStepCount > 0 && p.latency < fastSyncTime
}

// GetStepBytes returns the size of the next step, or 0 if the probe is complete. Steps double, so that a slow disk gets no long one.
func (p *Probe) GetStepBytes() int {
	switch {
	case !p.hasLatency():
		return blockBytes
	case p.ByteCount == 0 || p.isEven || p.transferredBytes >= maxProbeBytes || p.elapsedTime >= MaxProbePause:
		return 0
	default:
		return min(max(p.transferredBytes, MinPieceBytes), MaxProbeStepBytes)
	}
}

// AddStep records the duration of the step that GetStepBytes has returned.
func (p *Probe) AddStep(duration time.Duration) {
	if p.hasLatency() {
		p.lastStepBytes = p.GetStepBytes()
		p.transferredBytes += p.lastStepBytes
		transferTime, last := max(duration-p.latency, 0), p.lastTransferTime
		p.isEven = last >= minTimedStep && 2*transferTime >= 3*last && transferTime <= 3*last
		p.elapsedTime, p.transferTime, p.lastTransferTime = p.elapsedTime+duration, p.transferTime+transferTime, transferTime
	} else if p.latencyStepCount++; p.latencyStepCount == 1 || duration < p.latency {
		p.latency = duration
	}
}

// GetResult returns the result of a complete probe.
func (p *Probe) GetResult() time.Duration {
	if p.ByteCount == 0 {
		return p.latency
	}
	if p.isEven { // The earlier steps may have used the capacity that an idle volume saves.
		return p.lastTransferTime * time.Duration(p.ByteCount) / time.Duration(p.lastStepBytes)
	}
	return p.transferTime * time.Duration(p.ByteCount) / time.Duration(p.transferredBytes)
}
