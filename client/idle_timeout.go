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

func (a *attempt) startIdlePeriod() {
	if a.options.IdleTimeout > 0 {
		a.idle = idlePeriod{startTime: time.Now()}
	}
}

func (a *attempt) endIdlePeriod() {
	if !a.idle.startTime.IsZero() {
		a.idle = idlePeriod{hasTimedOut: time.Since(a.idle.startTime) >= a.options.IdleTimeout}
	}
}

// applyIdleTimeout replaces the fault of a call that followed the idle timeout. Its node may have failed before any shard knew of that.
func (a *attempt) applyIdleTimeout(err error) error {
	if a.idle.hasTimedOut && isFault(err) {
		return fmt.Errorf("%w: %s%v", ErrCanceled, model.IdleTimeoutDetail, a.options.IdleTimeout)
	}
	return err
}
