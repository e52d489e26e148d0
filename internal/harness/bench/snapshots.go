package bench

import (
	"bytes"
	"context"
	"errors"
	"math/rand/v2"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/edgechase/edgechase/client"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/harness/document"
	"github.com/edgechase/edgechase/internal/verify/history"
)

const (
	// listedRowCount is the page size of a listing.
	listedRowCount = 100
	// sampleDelay lets the commits that overlap a snapshot's begin end, so that their keys are among those that it records.
	sampleDelay = 10 * time.Millisecond
)

// SnapshotOptions add snapshots to a load.
type SnapshotOptions struct {
	// SumInterval, if positive, is the least time between the starts of two sums of all rows. One runs at a time.
	SumInterval time.Duration
	// ListingRate is the number of snapshots per second that each list the rows near a recently written key, within its tag.
	ListingRate float64
	// AreListingsUntagged makes each listing open and read all shards.
	AreListingsUntagged bool
}

// snapshotLoad runs snapshots beside the transactions.
type snapshotLoad struct {
	store    *client.Client
	clock    clock
	recorder *recorder
}

// startSnapshots returns a function that waits for the snapshots in progress.
func (r *runner) startSnapshots(ctx context.Context) (stop func()) {
	cluster, isCluster := r.target.(clusterTarget)
	options := r.options.Snapshots
	if !isCluster || options == (SnapshotOptions{}) {
		return func() {}
	}
	r.recorder.snapshots = newSnapshotStatistics()
	load := &snapshotLoad{store: cluster.client, clock: r.clock, recorder: r.recorder}
	arrivals, endArrivals := context.WithCancel(ctx)
	var running sync.WaitGroup
	repeat := func(interval time.Duration, run func()) {
		for ticks := time.Tick(interval); arrivals.Err() == nil; {
			select {
			case <-ticks:
				if r.clock.getElapsed() > 0 {
					run()
				}
			case <-arrivals.Done():
			}
		}
	}
	running.Go(func() {
		repeat(options.SumInterval, func() { load.runSnapshot(ctx, new(snapshotRecord), load.sumRows) })
	})
	if options.ListingRate > 0 {
		running.Go(func() {
			repeat(time.Duration(float64(time.Second)/options.ListingRate), func() {
				running.Go(func() { load.runListing(ctx, options.AreListingsUntagged) })
			})
		})
	}
	return func() {
		endArrivals()
		running.Wait()
	}
}

// snapshotRecord is one snapshot.
type snapshotRecord struct {
	history.Attempt
	prefix        string
	isListing     bool
	rowCount, sum int64
	err           error
	decoder       document.Decoder
}

// addRead records a row. It copies the balance, so that the record does not retain a document.
func (r *snapshotRecord) addRead(key string, value []byte, exists bool) {
	r.Reads = append(r.Reads, model.Write{Key: key, Value: model.Value{Data: bytes.Clone(r.decoder.Decode(key, value)), Exists: exists}})
}

func (l *snapshotLoad) runSnapshot(ctx context.Context, finished *snapshotRecord, read func(context.Context, *client.Snapshot, *snapshotRecord) error) {
	finished.Attempt = history.Attempt{Label: finished.prefix, Finish: history.FinishSnapshot, StartTime: l.clock.getUnixMicro()}
	snapshot, err := l.store.BeginSnapshot(ctx, client.SnapshotOptions{Prefix: finished.prefix})
	if finished.FinishTime = l.clock.getUnixMicro(); err == nil {
		defer snapshot.Close()
		err = read(ctx, snapshot, finished)
	}
	finished.EndTime, finished.Outcome, finished.err = l.clock.getUnixMicro(), model.OutcomeCommitted, err
	if err != nil {
		finished.Outcome = model.OutcomeUnavailable
	}
	l.recorder.addSnapshot(finished)
}

// sumRows scans all rows. It records those of recently written keys, from point reads and from the scan.
func (l *snapshotLoad) sumRows(ctx context.Context, snapshot *client.Snapshot, result *snapshotRecord) error {
	time.Sleep(sampleDelay)
	keys, scanned := l.recorder.listRecentKeys(recentKeyCount), map[string]model.Value{}
	rows, err := readKeys(ctx, snapshot, keys)
	if err != nil {
		return err
	}
	for index, row := range rows {
		scanned[keys[index]] = model.Value{}
		result.addRead(keys[index], row.Value, row.Exists)
	}
	for row, err := range snapshot.Scan(ctx, "") {
		if err != nil {
			return err
		}
		balance, _ := strconv.ParseInt(string(result.decoder.Decode(row.Key, row.Value)), 10, 64) // Another application's row counts as 0.
		result.rowCount, result.sum = result.rowCount+1, result.sum+balance
		if _, isSampled := scanned[row.Key]; isSampled {
			scanned[row.Key] = model.Value{Data: row.Value, Exists: true}
		}
	}
	for key, value := range scanned {
		result.addRead(key, value.Data, value.Exists)
	}
	return nil
}

// readKeys splits a call whose values exceed client.MaxReadBytes.
func readKeys(ctx context.Context, snapshot *client.Snapshot, keys []string) ([]client.Row, error) {
	rows, err := snapshot.GetMany(ctx, keys)
	if !errors.Is(err, client.ErrInvalidArgument) || len(keys) == 1 {
		return rows, err
	}
	if rows, err = readKeys(ctx, snapshot, keys[:len(keys)/2]); err != nil {
		return nil, err
	}
	remainingRows, err := readKeys(ctx, snapshot, keys[len(keys)/2:])
	return append(rows, remainingRows...), err
}

func (l *snapshotLoad) runListing(ctx context.Context, isUntagged bool) {
	// Without its last 5 bytes, the key of an account selects about 250 rows of 400 shards.
	const candidateCount, omittedKeyBytes = 16, 5
	keys := l.recorder.listRecentKeys(candidateCount)
	if len(keys) == 0 {
		return
	}
	prefix, startAfter := "", keys[rand.IntN(len(keys))]
	if !isUntagged {
		tag, name, isClosed := strings.Cut(startAfter, "}")
		if !isClosed || !strings.HasPrefix(tag, "{") {
			return
		}
		prefix, startAfter = tag+"}"+name[:max(len(name)-omittedKeyBytes, 0)], ""
	}
	l.runSnapshot(ctx, &snapshotRecord{prefix: prefix, isListing: true}, func(ctx context.Context, snapshot *client.Snapshot, result *snapshotRecord) error {
		rows, _, err := snapshot.ScanPage(ctx, prefix, startAfter, listedRowCount)
		for _, row := range rows {
			result.addRead(row.Key, row.Value, true)
		}
		return err
	})
}
