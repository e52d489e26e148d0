package health

import (
	"time"

	"github.com/edgechase/edgechase/internal/engine/loop"
)

const (
	// queuedSyncCount is the multiple of its unloaded latency that a disk is blamed for. A sync waits for the one in
	// progress, and for those of the event logs. Any further delay comes from the node's load, and would follow its leaders.
	queuedSyncCount = 4
	// A sync that is pending for maxQueueTime longer than the last probe took waits for something else than the disk's queue.
	maxQueueTime = time.Second

	// A probe delays the logs, so the pause after it is a multiple of its result, within these bounds.
	latencyPauseFactor, bandwidthPauseFactor              = 10, 200
	minLatencyPause, minBandwidthPause, maxBandwidthPause = 500 * time.Millisecond, 2 * time.Second, 10 * time.Second
	// referenceLifetime is long, so that the peers of a slow node rarely pause their own disks.
	referenceLifetime = time.Minute
)

// diskProbe repeats one measurement of Options.ProbeDisk.
type diskProbe struct {
	context   *loop.Context
	probeDisk func(byteCount int, done func(time.Duration, error))
	byteCount int

	isRunning, isRepeating bool
	// result is that of the last measurement, or 0 if it failed. It took duration, including the wait for its turn.
	result, duration, endTime time.Duration
}

// request starts a measurement, unless the last one has ended less than pause ago.
func (p *diskProbe) request(pause time.Duration) {
	startTime := p.context.Now()
	if p.isRunning || p.endTime > 0 && startTime < p.endTime+pause {
		return
	}
	p.isRunning = true
	finish := func(result time.Duration, err error) {
		p.isRunning, p.isRepeating, p.endTime = false, false, p.context.Now()
		if p.result, p.duration = max(result, 1), p.endTime-startTime; err != nil {
			p.result = 0
		}
	}
	p.probeDisk(p.byteCount, func(first time.Duration, err error) {
		if p.byteCount == 0 || first <= margins[DiskBandwidth] {
			finish(first, err)
			return
		}
		p.isRepeating = true // Unlike a latency, a transfer time includes any pause of the machine.
		p.probeDisk(p.byteCount, func(second time.Duration, err error) { finish(min(first, second), err) })
	})
}

// getResult returns 0 if a measurement after pause would have replaced the result by now.
func (p *diskProbe) getResult(pause time.Duration) time.Duration {
	if p.context.Now() >= p.endTime+pause+p.duration+maxQueueTime {
		return 0
	}
	return p.result
}

// unloadedDisk tells a slow disk from a saturated one. Syncs and benchmarks are long on both, and flow control gives both
// the throughput of their peers. But only the slow one stays slow while the node's own requests are paused.
type unloadedDisk struct{ latency, bandwidth diskProbe }

func newUnloadedDisk(options *Options) unloadedDisk {
	return unloadedDisk{
		latency:   diskProbe{context: options.Context, probeDisk: options.ProbeDisk},
		bandwidth: diskProbe{context: options.Context, probeDisk: options.ProbeDisk, byteCount: benchmarkBytes},
	}
}

func (d *unloadedDisk) getLatencyPause() time.Duration {
	return max(latencyPauseFactor*d.latency.result, minLatencyPause)
}

func (d *unloadedDisk) getBandwidthPause() time.Duration {
	return min(max(bandwidthPauseFactor*d.bandwidth.result, minBandwidthPause), maxBandwidthPause)
}

// discountSyncLatency returns the part of syncLatency that the node's own load does not explain. That is all of it without
// a result, as on a frozen disk, and if stallTime shows that the event log does not advance, as on a full disk.
func (d *unloadedDisk) discountSyncLatency(syncLatency, stallTime time.Duration) time.Duration {
	latency := d.latency.getResult(d.getLatencyPause())
	if latency == 0 || stallTime > d.latency.duration+maxQueueTime {
		return syncLatency
	}
	return min(syncLatency, queuedSyncCount*latency)
}

// needsReference reports whether the transfer time may exceed what the fastest peers would allow.
func (d *unloadedDisk) needsReference() bool {
	return d.bandwidth.isRepeating || limitPercent*d.getTransferTime() >= recoveredPercent*margins[DiskBandwidth]
}

// getTransferTime returns a recent time for benchmarkBytes, or 0.
func (d *unloadedDisk) getTransferTime() time.Duration {
	return d.bandwidth.getResult(d.getBandwidthPause())
}
