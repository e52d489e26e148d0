package client

import (
	"fmt"
	"runtime"
	"sync/atomic"
	"time"

	"github.com/edgechase/edgechase/internal/base/model"
)

const (
	// replyGracePeriod is how long a call still waits for its reply after the caller's limit has
	// passed. It exceeds the node's own grace period, because the node's answer is more exact.
	replyGracePeriod = model.LimitGracePeriod + 15*time.Millisecond
	// firstPingDelay is the first part of replyGracePeriod. In the rest, the node must send the answer to a ping, or other data.
	firstPingDelay = 25 * time.Millisecond
	// pingTimeout applies to each later ping. A long round trip extends both periods.
	pingTimeout = 150 * time.Millisecond
	// A ping during which this process waited for a CPU for maxOwnDelay may not have been sent, or its answer not read.
	// It is repeated, up to maxDelayedPings in all.
	maxOwnDelay, maxDelayedPings = 50 * time.Millisecond, 20
)

// errNoAnswer is not ErrLockTimeout, because the transaction may be a deadlock victim.
var errNoAnswer = fmt.Errorf("%w: no node answered within the call's limit", ErrUnavailable)

// watchdog enforces the limit of a lock call against a silent node. A node that responds enforces
// the limit itself, and may need longer for keys on many shards. A nil watchdog has no limit.
type watchdog struct {
	limit     LockOption
	start     time.Time
	timer     *time.Timer
	stream    atomic.Pointer[stream] // nil until the call is sent
	isStopped atomic.Bool
	// ownDelay is how much longer than requested the sleeps of the current ping took.
	ownDelay time.Duration
}

// startWatchdog returns a watchdog that calls expire, on another goroutine, if the node is silent after limit.
func startWatchdog(limit LockOption, expire func(*watchdog)) *watchdog {
	w := &watchdog{limit: limit, start: time.Now()}
	w.timer = time.AfterFunc(limit.getMaxWait()+firstPingDelay, func() {
		for timeout, silentCount := replyGracePeriod-firstPingDelay, 0; !w.isStopped.Load(); timeout = pingTimeout {
			w.ownDelay = 0
			if w.pingNode(timeout) {
				silentCount = 0
			} else if silentCount++; w.ownDelay < maxOwnDelay || silentCount == maxDelayedPings {
				expire(w)
				return
			}
		}
	})
	return w
}

// pingNode waits for timeout, and then for up to suspectTimeout in total while heartbeats arrive, because the round trip may just have grown.
func (w *watchdog) pingNode(timeout time.Duration) (hasResponded bool) {
	pinged, pingTime := w.stream.Load(), time.Now()
	if pinged == nil {
		w.sleepAndYield(timeout)
		return false
	}
	responseCount := pinged.connection.responseCount.Load()
	pinged.sendPing()
	w.sleepAndYield(pinged.roundTrips.getSilenceTimeout(timeout))
	for pinged.connection.responseCount.Load() == responseCount {
		if !pinged.connection.heartbeats.isRecent() || time.Since(pingTime) >= suspectTimeout {
			return false
		}
		w.sleepAndYield(firstPingDelay)
	}
	return true
}

// sleepAndYield adds to ownDelay. A goroutine that a timer wakes overtakes the others, so only a yield shows their delay.
func (w *watchdog) sleepAndYield(duration time.Duration) {
	endTime := time.Now().Add(duration)
	runtime.Gosched()
	w.ownDelay += duration - time.Until(endTime)
	endTime = time.Now().Add(max(time.Until(endTime), 0))
	time.Sleep(time.Until(endTime))
	runtime.Gosched()
	w.ownDelay += time.Since(endTime)
}

func (w *watchdog) setStream(bound *stream) {
	if w != nil {
		w.stream.Store(bound)
		bound.connection.requestHeartbeats()
	}
}

// getRemainingLimit deducts the time that the call has waited for a usable node.
func (w *watchdog) getRemainingLimit() LockOption {
	if w == nil {
		return LockOption{}
	}
	remaining := w.limit
	if remaining.timeout > 0 {
		remaining.timeout = max(remaining.timeout-time.Since(w.start), 1)
	}
	return remaining
}

func (w *watchdog) hasReachedLimit() bool {
	return w != nil && time.Since(w.start) >= w.limit.getMaxWait()
}

// stop reports whether the call has outlasted its limit.
func (w *watchdog) stop() (isOverdue bool) {
	if w == nil {
		return false
	}
	w.isStopped.Store(true)
	return !w.timer.Stop()
}
