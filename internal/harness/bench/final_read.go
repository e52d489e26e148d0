package bench

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/harness/trace"
	"github.com/edgechase/edgechase/internal/verify/history"
)

const (
	finalReadLabel       = "final-read"
	finalReadConcurrency = 64
	finalReadBatchSize   = 256
	finalReadMaxAttempts = 20
)

// FinalRead compares the rows that the run wrote with the sum of its committed deltas.
type FinalRead struct {
	Rows uint64 `json:"rows"`
	// MismatchedRows differ from their initial value plus the committed deltas.
	MismatchedRows uint64 `json:"mismatched_rows"`
	FirstMismatch  string `json:"first_mismatch,omitempty"`
	// UncertainRows were read but not compared, because a commit to them has an unknown outcome.
	UncertainRows uint64 `json:"uncertain_rows"`
	// UntrackedWrites went to rows beyond the ledger's capacity, which were not read.
	UntrackedWrites uint64  `json:"untracked_writes"`
	Seconds         float64 `json:"seconds"`
	// Error is set if some rows could not be read.
	Error string `json:"error,omitempty"`
}

// shardReader reads the written rows of one shard.
type shardReader struct {
	loop  *eventLoop
	shard *ledgerShard
	// mutex guards result, which all readers share.
	mutex  *sync.Mutex
	result *FinalRead
}

func (r *runner) readWrittenRows(ctx context.Context) *FinalRead {
	fmt.Fprintf(r.options.Progress, "bench: reading %d written rows\n", min(r.ledger.rowCount.Load(), r.ledger.maxRowCount))
	start := time.Now()
	result := &FinalRead{UntrackedWrites: r.ledger.untrackedWriteCount.Load()}
	var mutex sync.Mutex
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(finalReadConcurrency)
	for index := range r.ledger.shards {
		reader := &shardReader{loop: r.loops[index%len(r.loops)], shard: &r.ledger.shards[index], mutex: &mutex, result: result}
		group.Go(func() error { return reader.readShard(ctx) })
	}
	if err := group.Wait(); err != nil {
		result.Error = err.Error()
	}
	result.Seconds = time.Since(start).Seconds()
	return result
}

func (r *shardReader) readShard(ctx context.Context) error {
	keys := r.shard.listKeys()
	slices.Sort(keys)
	return r.readKeys(ctx, keys, finalReadBatchSize)
}

// readKeys reads keys in no-wait batches. A batch with a locked row is split, and a single key waits.
func (r *shardReader) readKeys(ctx context.Context, keys []string, batchSize int) error {
	transaction := trace.Transaction{ID: finalReadLabel, MaxAttempts: finalReadMaxAttempts, BatchLocks: true}
	for batch := range slices.Chunk(keys, batchSize) {
		if ctx.Err() != nil {
			return ctx.Err()
		}
		transaction.Steps = transaction.Steps[:0]
		for _, key := range batch {
			transaction.Steps = append(transaction.Steps, trace.Step{Op: trace.OpLock, Key: key, Mode: model.Shared})
		}
		transaction.Steps = append(transaction.Steps, trace.Step{Op: trace.OpCommit})
		outcome := r.runTransaction(&transaction)
		if outcome == model.OutcomeLockNotAvailable && len(batch) > 1 {
			if err := r.readKeys(ctx, batch, (len(batch)+1)/2); err != nil {
				return err
			}
		} else if outcome != model.OutcomeCommitted {
			return fmt.Errorf("the read of row %q ended as %v", batch[0], outcome)
		}
	}
	return nil
}

func (r *shardReader) runTransaction(transaction *trace.Transaction) model.Outcome {
	outcomes := make(chan model.Outcome, 1)
	r.loop.post(func() {
		r.loop.startTransaction(transaction, func(outcome model.Outcome, calls []history.LockCall) {
			if outcome == model.OutcomeCommitted {
				r.compareRows(calls)
			}
			outcomes <- outcome
		})
	})
	return <-outcomes
}

func (r *shardReader) compareRows(calls []history.LockCall) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for index := range calls {
		r.result.Rows++
		expected, isCertain := r.shard.getExpectedValue(calls[index].Key)
		if actual, err := parseBalance(&calls[index]); !isCertain {
			r.result.UncertainRows++
		} else if err != nil || actual != expected {
			r.result.MismatchedRows++
			if r.result.MismatchedRows == 1 {
				r.result.FirstMismatch = fmt.Sprintf("row %q is %.40q; expected %d",
					calls[index].Key, calls[index].Value.Data, expected)
			}
		}
	}
}
