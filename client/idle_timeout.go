package client

import (
	"fmt"
	"time"
)

// idlePeriod measures the time between a grant and the next call, if the transaction has a TxnOptions.IdleTimeout.
type idlePeriod struct {
	// startTime is zero outside that time.
	startTime   time.Time
	hasTimedOut bool
}

func (t *Txn) startIdlePeriod() {
	if t.options.IdleTimeout > 0 {
		t.idle = idlePeriod{startTime: time.Now()}
	}
}

func (t *Txn) endIdlePeriod() {
	if !t.idle.startTime.IsZero() {
		t.idle = idlePeriod{hasTimedOut: time.Since(t.idle.startTime) >= t.options.IdleTimeout}
	}
}

// applyIdleTimeout replaces the fault of a call that followed the idle timeout. Its node may have failed before any shard knew of that.
func (t *Txn) applyIdleTimeout(err error) error {
	if t.idle.hasTimedOut && isFault(err) {
		return fmt.Errorf("%w: the transaction made no call within its idle timeout of %v", ErrCanceled, t.options.IdleTimeout)
	}
	return err
}
