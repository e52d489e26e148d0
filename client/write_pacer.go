package client

import (
	"time"

	"golang.org/x/time/rate"

	"github.com/edgechase/edgechase/internal/base/wakeup"
)

const (
	flushInterval = 500 * time.Microsecond
	flushBurst    = 64
	// minPacedTransactions exempts a connection with too few transactions to form batches.
	minPacedTransactions = 16
)

// writePacer is a token bucket for the writes of a connection. At a low rate each call is sent
// at once; at a high rate calls share system calls. See journal/client-stream.md.
type writePacer struct {
	limiter *rate.Limiter
	timer   *time.Timer
	// expedited exempts the next write, which has a call of a contended row's holder.
	// Otherwise that row would pass on at most once per flushInterval.
	expedited wakeup.Signal
}

func newWritePacer() *writePacer {
	return &writePacer{rate.NewLimiter(rate.Every(flushInterval), flushBurst), time.NewTimer(0), wakeup.NewSignal()}
}

// expediteHolder must follow the queueing of each call of txn.
func (p *writePacer) expediteHolder(txn *Txn) {
	if len(txn.contendedKey) > 0 {
		p.expedited.Notify()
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
