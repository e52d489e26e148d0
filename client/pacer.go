package client

import (
	"sync/atomic"
	"time"

	"github.com/edgechase/edgechase/internal/base/wakeup"
)

const (
	// The interval between ticks is minTickInterval, and doubles at a commit latency of slowCommitLatency and of verySlowCommitLatency.
	// A node that is busy or far away thus gets larger batches. A call waits for one interval on average.
	minTickInterval                          = 500 * time.Microsecond
	slowCommitLatency, verySlowCommitLatency = 4 * time.Millisecond, 12 * time.Millisecond
	// minReadInterval is the resolution of Go's timers in an idle process.
	minReadInterval = time.Millisecond
	// minPacedTransactions and minCallsPerTick exempt a connection with too few transactions to form batches.
	minPacedTransactions, minCallsPerTick = 16, 2
	// Below minPacedReadRate calls a second, paced reads would save too little for their delay.
	minPacedReadRate = 8000
	// Above maxExpeditedBytesPerSecond, or about 30,000 calls, a connection is paced also for the holders of contended rows.
	// Some row is then nearly always contended, and exemptions would add a tenth to the client's CPU time.
	maxExpeditedBytesPerSecond = 1536 << 10
	trafficSampleInterval      = 50 * time.Millisecond
)

// pacer makes a busy connection write and read only at ticks, so that calls and replies share system calls and thread
// wake-ups. All connections tick at the same times. At a low rate nothing waits. See journal/client-core.md.
type pacer struct {
	// readInterval is 0 unless reads are paced.
	readInterval atomic.Int64
	// expedited ends the wait for a tick, after a call of a contended row's holder. That row would otherwise pass on at most once per tick.
	expedited wakeup.Signal
	// isBusy reports whether the last sample exceeded maxExpeditedBytesPerSecond.
	isBusy atomic.Bool
	// hasHolder is set once the current sample has an expedited call.
	hasHolder atomic.Bool

	// The connection's sender owns the remaining fields. writeInterval is 0 unless writes are paced.
	writeInterval time.Duration
	timer         *time.Timer
	sampleStart   time.Time
	sample        traffic
}

// traffic describes the calls of a connection.
type traffic struct {
	callCount, byteCount int
	// commitLatency is the lowest median of any stream, or 0 if none has committed.
	commitLatency time.Duration
}

func newPacer() *pacer {
	return &pacer{timer: time.NewTimer(0), expedited: wakeup.NewSignal(), sampleStart: time.Now()}
}

// expediteHolder must follow the queueing of each call of a transaction that holds a contended row.
func (p *pacer) expediteHolder() {
	if !p.isBusy.Load() {
		p.hasHolder.Store(true)
		p.expedited.Notify()
	}
}

// finishWrite returns when the next write may begin. A sender that waited for a call first would be woken twice in each tick.
func (p *pacer) finishWrite(written traffic, openCount int64) {
	p.sample = traffic{p.sample.callCount + written.callCount, p.sample.byteCount + written.byteCount, written.commitLatency}
	if elapsed := time.Since(p.sampleStart); elapsed >= trafficSampleInterval {
		p.chooseIntervals(elapsed, openCount)
		p.sampleStart, p.sample = time.Now(), traffic{}
	}
	if p.writeInterval > 0 {
		p.timer.Reset(computeTickDelay(p.writeInterval))
		select {
		case <-p.timer.C:
		case <-p.expedited:
		}
	}
}

func (p *pacer) chooseIntervals(elapsed time.Duration, openCount int64) {
	p.isBusy.Store(float64(p.sample.byteCount) > maxExpeditedBytesPerSecond*elapsed.Seconds())
	interval := minTickInterval
	if latency := p.sample.commitLatency; latency >= verySlowCommitLatency {
		interval *= 4
	} else if latency >= slowCommitLatency {
		interval *= 2
	}
	if openCount < minPacedTransactions || time.Duration(p.sample.callCount)*interval < minCallsPerTick*elapsed {
		interval = 0
	}
	if p.writeInterval = interval; p.hasHolder.Swap(false) || interval < minReadInterval || float64(p.sample.callCount) < minPacedReadRate*elapsed.Seconds() {
		interval = 0
	}
	p.readInterval.Store(int64(interval))
}

// waitForRead follows a read that has emptied the socket.
func (p *pacer) waitForRead() {
	if interval := time.Duration(p.readInterval.Load()); interval > 0 {
		time.Sleep(computeTickDelay(interval))
	}
}

func computeTickDelay(interval time.Duration) time.Duration {
	return interval - (time.Since(processStart)%interval+interval)%interval
}

// medianEstimate moves a fixed share toward each sample, so that long lock waits count no more than other latencies above it.
type medianEstimate time.Duration

func (m *medianEstimate) addSample(sample time.Duration) {
	const stepDivisor = 16
	switch step := *m/stepDivisor + 1; {
	case *m == 0:
		*m = medianEstimate(min(sample, verySlowCommitLatency))
	case medianEstimate(sample) < *m:
		*m -= step
	case *m < medianEstimate(2*verySlowCommitLatency): // A higher one would only delay its return.
		*m += step
	}
}
