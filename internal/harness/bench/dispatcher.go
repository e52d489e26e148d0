package bench

import (
	"context"
	"errors"
	"io"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/edgechase/edgechase/internal/base/wakeup"
	"github.com/edgechase/edgechase/internal/harness/trace"
)

const (
	maxLoopCount = 32
	// The dispatcher passes transactions to the loops from minLookAhead to maxLookAhead early.
	minLookAhead = 50 * time.Millisecond
	maxLookAhead = 60 * time.Millisecond
	// maxUnstartedCount bounds the loops' queues when they fall behind the schedule.
	maxUnstartedCount = 1 << 16
)

// startLoops starts the event loops, and returns a function that stops them.
func (r *runner) startLoops(ctx context.Context) (stop func(), err error) {
	for range min(max(runtime.GOMAXPROCS(0)*3/4, 1), maxLoopCount) {
		loop := &eventLoop{runner: r, wakeUp: wakeup.NewSignal()}
		loop.barriers.post = loop.post
		if loop.newTxn, err = r.target.newTxnFactory(loop.post); err != nil {
			return nil, err
		}
		r.loops = append(r.loops, loop)
	}
	var goroutines sync.WaitGroup
	for _, loop := range r.loops {
		goroutines.Go(loop.run)
		context.AfterFunc(ctx, func() { loop.post(func() { loop.isInterrupted = true }) })
	}
	return func() {
		for _, loop := range r.loops {
			loop.post(func() { loop.isStopped = true })
		}
		goroutines.Wait()
	}, nil
}

// dispatchAll returns when source has ended or failed.
// Transactions with a barrier all run on the last loop.
func (r *runner) dispatchAll(ctx context.Context, source trace.Source) error {
	barrierLoop := r.loops[len(r.loops)-1]
	defer barrierLoop.post(func() { barrierLoop.isSourceEnded = true })
	selector := newLoopSelector(r.loops)
	for count := int64(0); ; count++ {
		transaction, err := source.Next()
		if errors.Is(err, io.EOF) {
			return nil
		}
		if err != nil || !r.waitUntilDue(ctx, transaction.Start, count) {
			return err
		}
		loop := selector.selectLoop(transaction.Start)
		if slices.ContainsFunc(transaction.Steps, isBarrier) {
			loop = barrierLoop
		}
		r.lastStart = transaction.Start
		r.unfinished.Add(1)
		loop.postArrival(transaction)
	}
}

// drainTransactions returns when all dispatched transactions have ended.
func (r *runner) drainTransactions() {
	if timeout := r.options.DrainTimeout; timeout > 0 {
		timer := time.AfterFunc(max(r.lastStart-r.clock.getElapsed(), 0)+timeout, func() {
			for _, loop := range r.loops {
				loop.post(loop.abandonTransactions)
			}
		})
		defer timer.Stop()
	}
	r.unfinished.Wait()
}

// waitUntilDue returns false if ctx has ended.
func (r *runner) waitUntilDue(ctx context.Context, start time.Duration, dispatchedCount int64) bool {
	for ctx.Err() == nil {
		delay := start - r.clock.getElapsed()
		if delay <= maxLookAhead && dispatchedCount-r.startedCount.Load() < maxUnstartedCount {
			return true
		}
		sleepUnlessDone(ctx, max(delay-minLookAhead, time.Millisecond))
	}
	return false
}

// sleepUnlessDone returns false if ctx has ended.
func sleepUnlessDone(ctx context.Context, duration time.Duration) bool {
	select {
	case <-ctx.Done():
	case <-time.After(duration):
	}
	return ctx.Err() == nil
}
