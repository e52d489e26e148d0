package bench

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/edgechase/edgechase/client"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/harness/document"
	"github.com/edgechase/edgechase/internal/verify/history"
)

const (
	// A consumer reads for up to maxConsumerRun, and then restarts from its cursor after up to maxConsumerPause.
	maxConsumerRun   = 4 * time.Second
	maxConsumerPause = 500 * time.Millisecond
	// consumerTimeout bounds the retries of a snapshot, and after the load the wait for the next resolved time.
	consumerTimeout       = 2 * time.Minute
	maxRowsPerRecord      = 4096
	maxRecordedValueBytes = 64
	// The second consumer starts after 1/lateConsumerDivisor of the load.
	lateConsumerDivisor = 3
)

// RowRecorder converts rows to the form that a history has. The zero value is ready.
type RowRecorder struct {
	decoder document.Decoder
	rows    []history.Change
}

// convertValue reduces a document to its balance, and any other long value to its hash.
func (r *RowRecorder) convertValue(key string, value []byte) model.Value {
	if value = r.decoder.Decode(key, value); len(value) > maxRecordedValueBytes {
		return model.Value{Data: fmt.Appendf(nil, "hash %x", xxhash.Sum64(value)), Exists: true}
	}
	return model.Value{Data: slices.Clone(value), Exists: true}
}

// AddRow copies a row.
func (r *RowRecorder) AddRow(key string, value []byte) {
	r.rows = append(r.rows, history.Change{Write: model.Write{Key: key, Value: r.convertValue(key, value)}})
}

// ListRecords returns copies of template with all rows, and at least one.
func (r *RowRecorder) ListRecords(template history.Attempt) (records []history.Attempt) {
	template.Finish = history.FinishFeed
	for start := 0; start == 0 || start < len(r.rows); start += maxRowsPerRecord {
		template.Feed.Changes = r.rows[start:min(start+maxRowsPerRecord, len(r.rows))]
		records = append(records, template)
	}
	return records
}

// consumer records a snapshot, the change feed from its cursor, and a final snapshot, for package verify.
type consumer struct {
	index    int
	store    *client.Client
	clock    clock
	recorder *recorder

	cursor       string
	resolvedTime time.Time
}

// startConsumers starts one consumer at once, and another in the middle of the load. finish waits for the changes of all commits before its call.
func (r *runner) startConsumers(ctx context.Context) (finish func() error) {
	cluster, isCluster := r.target.(clusterTarget)
	if !isCluster || !r.options.ReadsChanges {
		return func() error { return nil }
	}
	load, endLoad := context.WithCancel(ctx)
	var errs [2]error
	var running sync.WaitGroup
	for index := range errs {
		current := &consumer{index: index, store: cluster.client, clock: r.clock, recorder: r.recorder}
		running.Go(func() {
			if index > 0 {
				sleepUntilDone(load, r.options.Workload.Duration/lateConsumerDivisor-r.clock.getElapsed())
			}
			errs[index] = current.consumeFeed(ctx, load)
		})
	}
	return func() error {
		endLoad()
		running.Wait()
		return errors.Join(errs[:]...)
	}
}

func sleepUntilDone(ctx context.Context, duration time.Duration) {
	select {
	case <-ctx.Done():
	case <-time.After(duration):
	}
}

func (c *consumer) consumeFeed(ctx, load context.Context) error {
	_, err := c.recordSnapshot(ctx, history.InitialRows)
	for ; err == nil && load.Err() == nil; sleepUntilDone(load, rand.N(maxConsumerPause)) {
		run, endRun := context.WithTimeout(load, rand.N(maxConsumerRun))
		if err = c.recordChanges(run, time.Time{}); run.Err() != nil && !errors.Is(err, client.ErrCursorExpired) || isTransientError(err) {
			err = nil
		}
		endRun()
	}
	var finalTime time.Time
	if err == nil {
		err = c.catchUp(ctx, time.Now())
	}
	if err == nil {
		finalTime, err = c.recordSnapshot(ctx, history.FinalRows)
	}
	if err == nil {
		err = c.catchUp(ctx, finalTime)
	}
	end := history.Attempt{Finish: history.FinishFeed, Feed: history.FeedRecord{Kind: history.FeedEnd}}
	if err != nil {
		end.Label, err = err.Error(), fmt.Errorf("consumer %d of the change feed: %w", c.index, err)
	}
	c.addRecord(&end)
	return err
}

func isTransientError(err error) bool {
	return errors.Is(err, client.ErrUnavailable) || errors.Is(err, client.ErrOverloaded) || errors.Is(err, client.ErrSnapshotExpired)
}

func (c *consumer) addRecord(record *history.Attempt) {
	record.Feed.Consumer, record.EndTime = c.index, c.clock.getUnixMicro()
	if record.StartTime == 0 {
		record.StartTime, record.FinishTime = record.EndTime, record.EndTime
	}
	c.recorder.addFeedRecord(record)
}

// recordSnapshot records all rows, and returns the latest commit time that they can have. The first snapshot gives the cursor.
func (c *consumer) recordSnapshot(ctx context.Context, kind history.FeedRecordKind) (maxCommitTime time.Time, err error) {
	for deadline := time.Now().Add(consumerTimeout); ; sleepUntilDone(ctx, maxConsumerPause) {
		if maxCommitTime, err = c.tryRecordSnapshot(ctx, kind); !isTransientError(err) || time.Now().After(deadline) {
			return maxCommitTime, err
		}
	}
}

func (c *consumer) tryRecordSnapshot(ctx context.Context, kind history.FeedRecordKind) (time.Time, error) {
	template := history.Attempt{StartTime: c.clock.getUnixMicro()}
	snapshot, err := c.store.BeginSnapshot(ctx, client.SnapshotOptions{WithCursor: true})
	if err != nil {
		return time.Time{}, err
	}
	defer snapshot.Close()
	template.FinishTime, template.Feed = c.clock.getUnixMicro(), history.FeedRecord{Kind: kind, Timestamp: snapshot.MaxCommitTime().UnixNano()}
	var rows RowRecorder
	for row, err := range snapshot.Scan(ctx, "") {
		if err != nil {
			return time.Time{}, err
		}
		rows.AddRow(row.Key, row.Value)
	}
	for _, record := range rows.ListRecords(template) {
		c.addRecord(&record)
	}
	if kind == history.InitialRows {
		c.cursor = snapshot.Cursor()
	}
	return snapshot.MaxCommitTime(), nil
}

// catchUp records changes until endTime is resolved.
func (c *consumer) catchUp(ctx context.Context, endTime time.Time) error {
	for c.resolvedTime.Before(endTime) {
		earlierTime := c.resolvedTime
		run, endRun := context.WithTimeout(ctx, consumerTimeout)
		err := c.recordChanges(run, endTime)
		isTimeout := errors.Is(run.Err(), context.DeadlineExceeded)
		endRun()
		if isTimeout && !c.resolvedTime.After(earlierTime) {
			return fmt.Errorf("the resolved time stayed at %s for %v", earlierTime.UTC().Format(time.RFC3339Nano), consumerTimeout)
		} else if err != nil && !isTimeout {
			return err
		}
	}
	return nil
}

// recordChanges reads from the cursor until an error, or until endTime is resolved unless that is zero.
func (c *consumer) recordChanges(ctx context.Context, endTime time.Time) error {
	var values RowRecorder
	record := history.Attempt{Finish: history.FinishFeed}
	for batch, err := range c.store.ReadChanges(ctx, client.ChangeOptions{Cursor: c.cursor}) {
		if err != nil {
			return err
		}
		record.StartTime, record.Feed = 0, history.FeedRecord{Kind: history.Changes, Changes: record.Feed.Changes[:0]}
		for _, change := range batch.Changes {
			recorded := history.Change{Txn: parseTxnID(change.TxnID), CommitTimestamp: change.CommitTime.UnixNano(), IsIncrement: change.IsIncrement, Delta: change.Delta}
			if recorded.Key = change.Key; !change.IsDeleted {
				recorded.Value = values.convertValue(change.Key, change.Value)
			}
			record.Feed.Changes = append(record.Feed.Changes, recorded)
		}
		if c.cursor = batch.Cursor; batch.ResolvedTime.After(c.resolvedTime) {
			c.resolvedTime, record.Feed.Timestamp = batch.ResolvedTime, batch.ResolvedTime.UnixNano()
		}
		if c.addRecord(&record); !endTime.IsZero() && !c.resolvedTime.Before(endTime) {
			break
		}
	}
	return nil
}
