package backup

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"hash/maphash"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/base/seededbug"
	"github.com/edgechase/edgechase/internal/operator/backup/changelog"
)

const (
	// replayPartitionCount is the number of cores that combine and sort rows.
	replayPartitionCount = 4
	// defaultSorterBytes applies to each of the two sorters of a partition.
	defaultSorterBytes = 32 << 20
	// filterWordCount gives a partition 8 MiB, and the filter 4% false positives at 10 million changed keys.
	filterWordCount = 1 << 20
	// maxQueuedBatches lets the other partitions continue while one writes a run.
	maxQueuedBatches = 16
)

// Source selects the rows of a backup, or those of an archive at one time.
type Source struct {
	Directory string
	// Until is a time that the archive covers. Nil selects its latest.
	Until *time.Time
	// IgnoresLaterDamage leaves the changes after Until unread.
	IgnoresLaterDamage bool

	// sorterBytes replaces defaultSorterBytes in tests.
	sorterBytes int
}

// replay computes the rows of a Source in bounded memory. An increment needs its row's earlier value, and the rows of a backup have no order.
// So it sorts the changes, and then those rows of the backup that a filter cannot prove unchanged, and merges both.
type replay struct {
	source   Source
	manifest *manifest
	files    *rowFiles
	progress *Progress
	// includesKey selects the rows.
	includesKey func(key []byte) bool
	seed        maphash.Seed
	partitions  [replayPartitionCount]replayPartition
}

// replayPartition has the keys of some hashes.
type replayPartition struct {
	// changedKeys is a Bloom filter with one hash function. It is nil without changes.
	changedKeys []uint64
	changes     sorter
	baseRows    sorter
	// sortedTotals counts the rows in baseRows.
	sortedTotals rowCounter
	// merged combines baseRows and changes.
	merged sortedRun
}

// openReplay checks the manifest and the time. Its errors are not yet classified.
func openReplay(ctx context.Context, source Source, progress *Progress) (*replay, error) {
	content, err := readManifest(ctx, source.Directory)
	if err != nil {
		return nil, err
	}
	switch archive := content.Archive; {
	case archive == nil && source.Until != nil:
		return nil, fmt.Errorf("--until needs an archive of backup --follow, but %s is a backup of %s", source.Directory, formatTime(content.SnapshotTime))
	case archive == nil:
	case source.Until == nil:
		source.Until = &archive.Latest
	case source.Until.Before(archive.Earliest) || source.Until.After(archive.Latest):
		return nil, fmt.Errorf("--until %s is outside the archive, which covers %v", formatTime(*source.Until), archive.TimeRange)
	}
	r := &replay{
		source: source, manifest: content, progress: progress, seed: maphash.MakeSeed(), includesKey: func([]byte) bool { return true },
		files: &rowFiles{directory: source.Directory, expected: content.Files, progress: progress},
	}
	for index := range r.partitions {
		partition, sorterBytes := &r.partitions[index], cmp.Or(source.sorterBytes, defaultSorterBytes)
		partition.changes.maxMemoryBytes, partition.baseRows.maxMemoryBytes = sorterBytes, sorterBytes
	}
	return r, nil
}

func (r *replay) removeFiles() {
	for index := range r.partitions {
		r.partitions[index].changes.removeFiles()
		r.partitions[index].baseRows.removeFiles()
	}
}

// classifyError returns an InputError for an error of reading the source, unless that has another cause.
func classifyError(ctx context.Context, err error) error {
	if err == nil || errors.As(err, new(temporaryFileError)) {
		return err
	}
	return cmp.Or(context.Cause(ctx), error(InputError{err}))
}

// locateKey returns the partition of key, and its bit in the filter of that partition.
func (r *replay) locateKey(key []byte) (partition *replayPartition, wordIndex, mask uint64) {
	const bitsPerWord = 64
	hash := maphash.Bytes(r.seed, key)
	bitIndex := hash / replayPartitionCount
	return &r.partitions[hash%replayPartitionCount], bitIndex / bitsPerWord % filterWordCount, 1 << (bitIndex % bitsPerWord)
}

func (r *replay) mayBeChanged(key []byte) bool {
	partition, wordIndex, mask := r.locateKey(key)
	return partition.changedKeys != nil && partition.changedKeys[wordIndex]&mask != 0
}

// sortChanges combines the changes up to r.source.Until, and checks the rest of the archive.
func (r *replay) sortChanges(ctx context.Context) error {
	if r.manifest.Archive == nil {
		return nil
	}
	r.progress.reportLine("replaying the archive until %s; it covers %v", formatTime(*r.source.Until), r.manifest.Archive.TimeRange)
	r.progress.startStep("reading changes")
	return distributeBatches(ctx, r, r.readChanges, r.sortPartitionChanges)
}

// distributeBatches runs consume for each partition in a goroutine of its own, and gives each all batches of produce, which may send concurrently.
func distributeBatches[Batch any](
	ctx context.Context, r *replay, produce func(context.Context, func(Batch)) error, consume func(context.Context, *replayPartition, <-chan Batch) error,
) error {
	tasks, ctx := errgroup.WithContext(ctx)
	var queues [replayPartitionCount]chan Batch
	for index := range queues {
		queues[index] = make(chan Batch, maxQueuedBatches)
		tasks.Go(func() error { return consume(ctx, &r.partitions[index], queues[index]) })
	}
	tasks.Go(func() error {
		err := produce(ctx, func(batch Batch) {
			for _, queue := range queues {
				select {
				case queue <- batch:
				case <-ctx.Done():
				}
			}
		})
		for _, queue := range queues {
			close(queue)
		}
		return cmp.Or(err, context.Cause(ctx))
	})
	return tasks.Wait()
}

// readChanges passes visit the frames that can have changes up to r.source.Until.
func (r *replay) readChanges(ctx context.Context, visit func(changelog.ChangeList)) error {
	archive, until := r.manifest.Archive, r.source.Until.UnixNano()
	var resolvedTimestamp int64
	err := changelog.ReadFrames(ctx, r.source.Directory, archive.StartChecksum, archive.End, func(frame changelog.Frame) error {
		if resolvedTimestamp < until {
			changes, err := frame.DecodeChanges()
			if err != nil {
				return err
			}
			visit(changes)
		}
		if resolvedTimestamp = max(resolvedTimestamp, frame.ResolvedTimestamp); resolvedTimestamp >= until && r.source.IgnoresLaterDamage {
			return errVisitStopped
		}
		return nil
	})
	switch intact := (TimeRange{archive.Earliest, time.Unix(0, resolvedTimestamp)}); {
	case errors.Is(err, errVisitStopped):
		return nil
	case errors.As(err, new(changelog.DamageError)) && !intact.Latest.Before(intact.Earliest):
		return fmt.Errorf("%w; the part before that covers %v: to use it, give such a time as --until, with --ignore-later-damage", err, intact)
	}
	return err
}

// sortPartitionChanges tests the time of each change, because commit timestamps do not ascend in the log.
func (r *replay) sortPartitionChanges(ctx context.Context, partition *replayPartition, queue <-chan changelog.ChangeList) error {
	until, changeCount := r.source.Until.UnixNano(), int64(0)
	partition.changedKeys = make([]uint64, filterWordCount)
	for changes := range queue {
		for change := range changes.ListChanges {
			if change.CommitTimestamp > until && seededbug.IsActive(seededbug.StopAtLaterChange) {
				break
			}
			owner, wordIndex, mask := r.locateKey(change.Key)
			if owner != partition || change.CommitTimestamp > until || !r.includesKey(change.Key) {
				continue
			}
			if !update(change.Update).isValid() {
				return fmt.Errorf("the archive has a malformed change of key %.64q", change.Key)
			}
			partition.changedKeys[wordIndex] |= mask
			changeCount++
			if err := cmp.Or(partition.changes.addUpdate(ctx, change.Key, change.Update), r.progress.reportRow(ctx, changeCount)); err != nil {
				return err
			}
		}
	}
	return nil
}

// sortBaseRows checks the row files with fileIndexes, and sorts their rows for which needsSorting is true.
func (r *replay) sortBaseRows(ctx context.Context, fileIndexes []model.ShardID, needsSorting func(key []byte) bool) error {
	return distributeBatches(ctx, r, func(ctx context.Context, send func(model.RowList)) error {
		return runForEachFile(ctx, len(fileIndexes), func(ctx context.Context, index int) error {
			batcher := rowBatcher{send: send}
			defer batcher.flush()
			return r.files.readFile(ctx, int(fileIndexes[index]), func(key, value []byte) error {
				if needsSorting(key) {
					batcher.addRow(key, value)
				}
				return model.CheckRestoredRow(key, value)
			})
		})
	}, r.sortPartitionRows)
}

func (r *replay) sortPartitionRows(ctx context.Context, partition *replayPartition, queue <-chan model.RowList) error {
	changeRuns := partition.changes.finishRuns()
	var put update
	for rows := range queue {
		for key, value := range rows.ListRows {
			if owner, _, _ := r.locateKey(key); owner != partition {
				continue
			}
			partition.sortedTotals.countRow(key, value)
			put = put.setPut(value)
			if err := partition.baseRows.addUpdate(ctx, key, put); err != nil {
				return err
			}
		}
	}
	partition.merged = mergeRuns(append(partition.baseRows.finishRuns(), changeRuns...))
	return nil
}

// readRun passes visit the rows that the updates of run leave.
func (r *replay) readRun(ctx context.Context, run sortedRun, visit rowVisitor) error {
	rowCount := int64(0)
	return run(ctx, func(key, combined []byte) error {
		value, exists := update(combined).getValue()
		if !exists {
			return nil
		}
		rowCount++
		return cmp.Or(visit(key, value), r.progress.reportRow(ctx, rowCount))
	})
}

// prepareRows reads and checks the whole source for produceRows, and returns the totals of its rows.
func (r *replay) prepareRows(ctx context.Context) (Totals, error) {
	if err := r.sortChanges(ctx); err != nil {
		return Totals{}, err
	}
	totals := r.manifest.Totals
	r.progress.startStep(fmt.Sprintf("checking %d rows", totals.RowCount))
	if err := r.sortBaseRows(ctx, model.ListPrefixShards("", len(r.files.expected)), r.mayBeChanged); err != nil {
		return Totals{}, err
	}
	r.progress.startStep("checking changed rows")
	var counters [replayPartitionCount]rowCounter
	err := runForEachFile(ctx, len(counters), func(ctx context.Context, index int) error {
		var counter rowCounter // The elements of counters share cache lines.
		defer func() { counters[index] = counter }()
		return r.readRun(ctx, r.partitions[index].merged, func(key, value []byte) error {
			counter.countRow(key, value)
			return model.CheckRestoredRow(key, value)
		})
	})
	for index := range counters {
		totals.subtract(r.partitions[index].sortedTotals.Totals)
		totals.add(counters[index].Totals)
	}
	return totals, err
}

// produceRows passes visit all rows, concurrently and in any order.
func (r *replay) produceRows(ctx context.Context, visit rowVisitor) error {
	fileCount := len(r.files.expected)
	return runForEachFile(ctx, fileCount+len(r.partitions), func(ctx context.Context, index int) error {
		if index >= fileCount {
			return r.readRun(ctx, r.partitions[index-fileCount].merged, visit)
		}
		return r.files.readFile(ctx, index, func(key, value []byte) error {
			if r.mayBeChanged(key) {
				return nil
			}
			return visit(key, value)
		})
	})
}

// sortRows returns a run of all rows with prefix, without request records. A prefix with a tag needs only one row file.
func (r *replay) sortRows(ctx context.Context, prefix string) (sortedRun, error) {
	prefixBytes := []byte(prefix)
	r.includesKey = func(key []byte) bool { return bytes.HasPrefix(key, prefixBytes) && !model.IsRequestRecordKey(key) }
	if err := r.sortChanges(ctx); err != nil {
		return nil, err
	}
	r.progress.startStep("reading rows")
	err := r.sortBaseRows(ctx, model.ListPrefixShards(prefix, len(r.files.expected)), r.includesKey)
	var runs []sortedRun
	for index := range r.partitions {
		runs = append(runs, prefetchRun(r.partitions[index].merged))
	}
	return mergeRuns(runs), err
}
