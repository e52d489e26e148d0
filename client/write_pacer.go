package client

import (
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/edgechase/edgechase/internal/base/wakeup"
)

const (
	// Paced writes are 1/flushesPerRoundTrip of a round trip apart, within these limits. A node that is
	// saturated or far away thus gets larger batches, and a call takes about 6% longer for it.
	minFlushInterval, maxFlushInterval = 500 * time.Microsecond, 2 * time.Millisecond
	flushesPerRoundTrip                = 8
	flushBurst                         = 64
	// minPacedTransactions exempts a connection with too few transactions to form batches.
	minPacedTransactions = 16
	// Above maxExpeditedBytesPerSecond, or about 30,000 calls, a connection paces all its writes. Some
	// row is then nearly always contended, and exemptions would add a tenth to the client's CPU time.
	maxExpeditedBytesPerSecond = 1536 << 10
	trafficSampleInterval      = 50 * time.Millisecond
)

// writePacer is a token bucket for the writes of a connection. At a low rate each call is sent
// at once; at a high rate calls share system calls. See journal/client-stream.md.
type writePacer struct {
	limiter *rate.Limiter
	timer   *time.Timer
	// expedited exempts the next write, which has a call of a contended row's holder.
	// Otherwise that row would pass on at most once per flush interval.
	expedited wakeup.Signal
	// isBusy reports whether the last sample exceeded maxExpeditedBytesPerSecond.
	isBusy      atomic.Bool
	sampleStart time.Time
	sampleBytes int
}

func newWritePacer() *writePacer {
	return &writePacer{limiter: rate.NewLimiter(rate.Every(minFlushInterval), flushBurst), timer: time.NewTimer(0), expedited: wakeup.NewSignal()}
}

// expediteHolder must follow the queueing of each call of a transaction that holds a contended row.
func (p *writePacer) expediteHolder() {
	if !p.isBusy.Load() {
		p.expedited.Notify()
	}
}

func (p *writePacer) recordWrite(byteCount int, streams []*stream) {
	p.sampleBytes += byteCount
	if elapsed := time.Since(p.sampleStart); elapsed >= trafficSampleInterval {
		p.isBusy.Store(float64(p.sampleBytes) > maxExpeditedBytesPerSecond*elapsed.Seconds())
		p.sampleStart, p.sampleBytes = time.Now(), 0
		interval := maxFlushInterval
		for _, measured := range streams {
			interval = min(interval, measured.roundTrips.getCurrentRoundTrip()/flushesPerRoundTrip)
		}
		p.limiter.SetLimit(rate.Every(max(interval, minFlushInterval)))
	}
}

func (p *writePacer) waitForToken() {
	reservation := p.limiter.Reserve()
	if delay := reservation.Delay(); delay > 0 {
		p.timer.Reset(delay)
		select {
		case <-p.timer.C:
		case <-p.expedited:
			reservation.Cancel()
		}
	}
}
