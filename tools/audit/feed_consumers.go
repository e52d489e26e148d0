package main

import (
	"context"
	"errors"
	"iter"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"time"

	"github.com/edgechase/edgechase/client"
)

// consumer reads a feed into its record. It restarts from its stored cursor at random times, on another client.
type consumer struct {
	record *feed
	// keyInfix selects the changes that are recorded.
	keyInfix string
	cursor   string
	// maxRunTime and maxDowntime bound the time between restarts, and the pause at each.
	maxRunTime, maxDowntime time.Duration
	// resolvedTime is the highest that a batch has had.
	resolvedTime int64
	// endTime, once it is not 0, is the resolved time at which the consumer ends.
	endTime atomic.Int64
}

// consumeFeed returns at c.endTime, or after an error. It calls onStart after storing a first cursor, unless c has one.
func (r *recorder) consumeFeed(ctx context.Context, c *consumer, onStart func()) {
	for isDone, maxRunTime := false, c.maxRunTime; !isDone; {
		var err error
		startResolvedTime := c.resolvedTime
		isDone, err = c.readUntilRestart(ctx, chooseOne(r.stores[:]...), rand.N(maxRunTime), onStart)
		// Whole transactions have a new cursor only once every shard has advanced, which can take longer than a run on a slow disk.
		if c.resolvedTime == startResolvedTime {
			maxRunTime = min(2*maxRunTime, time.Minute)
		} else {
			maxRunTime = c.maxRunTime
		}
		if ctx.Err() != nil || err != nil && c.cursor != "" && !client.IsRetryable(err) {
			c.record.Error = errors.Join(err, ctx.Err()).Error()
			return
		}
		if !isDone {
			time.Sleep(rand.N(c.maxDowntime >> (4 * rand.N(2))))
		}
	}
}

// readUntilRestart ends like a crash: it discards the batch that arrives after runTime.
func (c *consumer) readUntilRestart(ctx context.Context, store *client.Client, runTime time.Duration, onStart func()) (isDone bool, err error) {
	restartTime, batchCount := time.Now().Add(runTime), 0
	for batch, err := range c.readBatches(ctx, store) {
		if err != nil || batchCount > 1 && time.Now().After(restartTime) {
			return false, err
		}
		stored := c.convertBatch(batch)
		stored.IsRestart = batchCount == 0
		c.record.Batches = append(c.record.Batches, stored)
		if c.cursor == "" {
			onStart()
		}
		c.cursor, c.resolvedTime = batch.Cursor, max(c.resolvedTime, stored.ResolvedTime)
		batchCount++
		if endTime := c.endTime.Load(); endTime != 0 && stored.ResolvedTime >= endTime {
			return true, nil
		}
	}
	return false, nil
}

// readBatches concatenates the changes of whole transactions, if the feed has those.
func (c *consumer) readBatches(ctx context.Context, store *client.Client) iter.Seq2[client.ChangeBatch, error] {
	options := client.ChangeOptions{Prefix: c.record.Prefix, Cursor: c.cursor}
	if !c.record.IsTransactional {
		return store.ReadChanges(ctx, options)
	}
	return func(yield func(client.ChangeBatch, error) bool) {
		for transactions, err := range store.ReadTransactions(ctx, options) {
			batch := client.ChangeBatch{Cursor: transactions.Cursor, ResolvedTime: transactions.ResolvedTime}
			for _, transaction := range transactions.Transactions {
				batch.Changes = append(batch.Changes, transaction.Changes...)
			}
			if !yield(batch, err) {
				return
			}
		}
	}
}

func (c *consumer) convertBatch(batch client.ChangeBatch) (stored feedBatch) {
	if !batch.ResolvedTime.IsZero() {
		stored.ResolvedTime = batch.ResolvedTime.UnixNano()
	}
	for _, received := range batch.Changes {
		if !strings.Contains(received.Key, c.keyInfix) {
			continue
		}
		value := decodeValue(received.Key, client.Row{Value: received.Value, Exists: !received.IsDeleted})
		converted := change{row: row{received.Key, value}, TxnID: received.TxnID, CommitTime: received.CommitTime.UnixNano()}
		if received.IsIncrement {
			converted.Delta = &received.Delta
		}
		stored.Changes = append(stored.Changes, converted)
	}
	return stored
}

// setEndTime lets c end once it has every commit that was acknowledged before this call.
func (r *recorder) setEndTime(ctx context.Context, c *consumer) {
	for ; ctx.Err() == nil; time.Sleep(retryInterval) {
		if snapshot, err := r.stores[0].BeginSnapshot(ctx, client.SnapshotOptions{Prefix: c.record.Prefix, WithCursor: true}); err == nil {
			c.endTime.Store(snapshot.MaxCommitTime().UnixNano())
			snapshot.Close()
			return
		}
	}
}
