package bench

import (
	"context"
	"errors"
	"io"
	"slices"
	"sync/atomic"
	"time"

	"github.com/edgechase/edgechase/internal/harness/trace"
	"github.com/edgechase/edgechase/internal/harness/workload"
)

const (
	// readAheadCount is the number of trace transactions that are parsed before they are due.
	readAheadCount = 1 << 16
	// readAheadTimeout limits the wait for the first of them, which a slow pipe would prolong.
	readAheadTimeout = 2 * time.Second
)

func openSource(ctx context.Context, options *Options, shardCount int) (trace.Source, error) {
	if options.Trace == nil {
		return workload.New(options.Workload, shardCount, options.Part)
	}
	return startReadAhead(ctx, trace.NewReader(options.Trace, options.Part))
}

// readAhead is a trace.Source that reads another on its own goroutine.
type readAhead struct {
	transactions chan *trace.Transaction
	interrupt    <-chan struct{}
	// err is set before transactions is closed.
	err           error
	hasIncrements atomic.Bool
}

// HasIncrements implements incrementSource.
func (r *readAhead) HasIncrements() bool { return r.hasIncrements.Load() }

// startReadAhead returns once its buffer is full, so that an error in a short trace is
// reported before any of it runs.
func startReadAhead(ctx context.Context, source trace.Source) (*readAhead, error) {
	buffer := &readAhead{transactions: make(chan *trace.Transaction, readAheadCount), interrupt: ctx.Done()}
	filled := make(chan error, 2)
	go buffer.fill(source, filled)
	select {
	case err := <-filled:
		if err != nil && !errors.Is(err, io.EOF) {
			return nil, err
		}
	case <-time.After(readAheadTimeout):
	}
	return buffer, nil
}

func (r *readAhead) fill(source trace.Source, filled chan<- error) {
	for count := 1; ; count++ {
		transaction, err := source.Next()
		if err != nil {
			r.err = err
			close(r.transactions)
			filled <- err
			return
		}
		if slices.ContainsFunc(transaction.Steps, isIncrement) {
			r.hasIncrements.Store(true)
		}
		select {
		case r.transactions <- transaction:
		case <-r.interrupt:
			return
		}
		if count == readAheadCount {
			filled <- nil
		}
	}
}

// Next implements trace.Source. An interrupted trace ends early.
func (r *readAhead) Next() (*trace.Transaction, error) {
	select {
	case transaction, isOpen := <-r.transactions:
		if !isOpen {
			return nil, r.err
		}
		return transaction, nil
	case <-r.interrupt:
		return nil, io.EOF
	}
}
