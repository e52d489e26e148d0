package client

import (
	"fmt"
	"time"

	"github.com/edgechase/edgechase/internal/base/model"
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
		return fmt.Errorf("%w: %s%v", ErrCanceled, model.IdleTimeoutDetail, t.options.IdleTimeout)
	}
	return err
}
