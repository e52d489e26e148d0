package eventloop

import (
	"math"
	"sync/atomic"
	"time"

	"github.com/edgechase/edgechase/internal/base/wakeup"
)

// wakeUpTimer ends the sleep of a loop. A loop sleeps thousands of times for each
// deadline, so this is cheaper than a select with a timer that is reset each time.
type wakeUpTimer struct {
	timer    *time.Timer
	deadline time.Duration
	// hasExpired is set before the notification, so a loop never sleeps without a running timer or a pending notification.
	hasExpired atomic.Bool
}

func newWakeUpTimer(signal wakeup.Signal) *wakeUpTimer {
	t := &wakeUpTimer{deadline: math.MaxInt64}
	t.timer = time.AfterFunc(math.MaxInt64, func() {
		t.hasExpired.Store(true)
		signal.Notify()
	})
	return t
}

func (t *wakeUpTimer) setDeadline(deadline time.Duration) {
	if t.hasExpired.Swap(false) || deadline != t.deadline {
		t.deadline = deadline
		t.timer.Reset(deadline - readClock())
	}
}
