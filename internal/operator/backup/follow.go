package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/gofrs/flock"

	"github.com/edgechase/edgechase/client"
	"github.com/edgechase/edgechase/internal/operator/backup/changelog"
)

const (
	// checkpointPeriod is the time between two writes of the manifest, each of which extends the archive.
	checkpointPeriod = time.Second
	pollPeriod       = 20 * time.Millisecond
	// stopTimeout bounds the wait for the commits from before an interrupt.
	stopTimeout = 5 * time.Second
	retryDelay  = time.Second
	// lagWarningPeriod is both the lag that causes a warning, and the time between two warnings.
	lagWarningPeriod   = 10 * time.Second
	maxChangeFileBytes = 64 << 20
)

// Follow writes a backup to directory, or continues the archive there, and then archives changes until ctx ends.
// It calls onFollowing once the archive is usable and advances, and returns the times that the archive covers.
func Follow(ctx context.Context, store *client.Client, clusterID, directory string, progress *Progress, onFollowing func(TimeRange)) (TimeRange, error) {
	lock := flock.New(directory, flock.SetFlag(os.O_RDONLY))
	defer lock.Close()
	if err := lockDirectory(directory, lock); err != nil {
		return TimeRange{}, InputError{err}
	}
	f := &follower{
		directory: directory, progress: progress, onFollowing: onFollowing, readChanges: store.ReadChanges, maxFileBytes: maxChangeFileBytes,
		readMaxCommitTime: func(ctx context.Context) (time.Time, error) {
			snapshot, err := store.BeginSnapshot(ctx, client.SnapshotOptions{WithCursor: true})
			if err != nil {
				return time.Time{}, err
			}
			defer snapshot.Close()
			return snapshot.MaxCommitTime(), nil
		},
	}
	if _, err := os.Stat(filepath.Join(directory, manifestName)); err == nil {
		return f.continueArchive(ctx, clusterID)
	}
	if err := removeIncompleteBackup(directory); err != nil {
		return TimeRange{}, InputError{err}
	}
	snapshot, err := store.BeginSnapshot(ctx, client.SnapshotOptions{IdleTimeout: snapshotIdleTimeout, WithCursor: true})
	if err != nil {
		return TimeRange{}, fmt.Errorf("no backup was written: %w", err)
	}
	defer snapshot.Close()
	return f.createArchive(ctx, clusterID, snapshot.Cursor(), snapshot.MaxCommitTime(), func(ctx context.Context, content *manifest) error {
		defer snapshot.Close()
		return writeRowFiles(ctx, snapshot, directory, content, progress)
	})
}

// follower appends changes in one goroutine, and makes them durable in another, so that a sync does not delay the feed.
type follower struct {
	directory    string
	progress     *Progress
	onFollowing  func(TimeRange)
	readChanges  func(context.Context, client.ChangeOptions) iter.Seq2[client.ChangeBatch, error]
	maxFileBytes int64
	// readMaxCommitTime returns a bound for all acknowledged commits. This machine's clock can be behind them.
	readMaxCommitTime func(context.Context) (time.Time, error)
	// content is the manifest of the last checkpoint. It is not in the directory until hasManifest.
	content     *manifest
	hasManifest bool
	// retryCause is the last failure of the feed that no warning has named yet.
	retryCause atomic.Pointer[error]

	// mutex guards the fields below, which are all at the end of the same batch.
	mutex        sync.Mutex
	log          *changelog.Writer
	cursor       string
	resolvedTime time.Time
	// writeErr prevents further checkpoints, because the log then has a part of a batch.
	writeErr error
}

// createArchive reads changes while writeRows runs, which can take longer than the cluster retains them.
func (f *follower) createArchive(
	ctx context.Context, clusterID, cursor string, earliest time.Time, writeRows func(context.Context, *manifest) error,
) (TimeRange, error) {
	start := changelog.Position{Checksum: rand.Uint64()}
	f.content = &manifest{FormatVersion: archiveFormatVersion, ClusterID: clusterID, Archive: &archiveState{
		TimeRange: TimeRange{Earliest: earliest.UTC()}, Cursor: cursor, StartChecksum: start.Checksum, End: start,
	}}
	covered, err := f.followChanges(ctx, writeRows)
	if !f.hasManifest {
		return TimeRange{}, errors.Join(fmt.Errorf("no backup was written: %w", cmp.Or(err, context.Cause(ctx))), removeIncompleteBackup(f.directory))
	}
	return covered, err
}

func (f *follower) continueArchive(ctx context.Context, clusterID string) (_ TimeRange, err error) {
	switch f.content, err = readManifest(ctx, f.directory); {
	case err != nil:
	case f.content.Archive == nil:
		err = fmt.Errorf("%s is not empty: it has a backup that was taken without --follow", f.directory)
	case f.content.ClusterID != clusterID:
		err = fmt.Errorf("%s is an archive of cluster %q, not of %q", f.directory, f.content.ClusterID, clusterID)
	default:
		f.hasManifest = true
		err = removePendingManifests(f.directory)
		for index := 0; index < len(f.content.Files) && err == nil; index++ {
			if _, err = os.Stat(getRowFilePath(f.directory, index)); err != nil {
				err = fmt.Errorf("the archive has a gap: %w; start a new archive in another directory", err)
			}
		}
	}
	if err != nil {
		return TimeRange{}, classifyError(ctx, err)
	}
	return f.followChanges(ctx, func(context.Context, *manifest) error { return nil })
}

func (f *follower) followChanges(ctx context.Context, writeRows func(context.Context, *manifest) error) (_ TimeRange, err error) {
	archive := f.content.Archive
	if f.log, err = changelog.OpenWriter(ctx, f.directory, archive.End, f.maxFileBytes); errors.As(err, new(changelog.DamageError)) {
		return TimeRange{}, classifyError(ctx, fmt.Errorf("%w; start a new archive in another directory", err))
	} else if err != nil {
		return TimeRange{}, err
	}
	defer f.log.Close()
	f.cursor, f.resolvedTime = archive.Cursor, archive.Latest

	// The feed outlasts ctx by up to stopTimeout. Its error ends all else.
	feedContext, stopFeed := context.WithCancelCause(context.WithoutCancel(ctx))
	var reader sync.WaitGroup
	defer reader.Wait()
	defer stopFeed(nil)
	reader.Go(func() { stopFeed(f.appendChanges(feedContext)) })
	rowsContext, stopRows := context.WithCancelCause(ctx)
	defer stopRows(nil)
	context.AfterFunc(feedContext, func() { stopRows(context.Cause(feedContext)) })
	if err := writeRows(rowsContext, f.content); err != nil {
		return TimeRange{}, cmp.Or(context.Cause(rowsContext), err)
	}
	f.progress.startStep("")
	if err = f.writeCheckpoints(ctx, feedContext); err != nil && f.hasManifest {
		err = fmt.Errorf("%w; the archive still covers %v", err, f.content.Archive.TimeRange)
	}
	if errors.Is(err, client.ErrCursorExpired) {
		err = fmt.Errorf("%w, but cannot be continued: start a new one in another directory", err)
	}
	return f.content.Archive.TimeRange, err
}

// appendChanges returns an error that a repetition cannot fix. After its first batch, the client repeats calls by itself.
func (f *follower) appendChanges(ctx context.Context) (err error) {
	for {
		for batch, readErr := range f.readChanges(ctx, client.ChangeOptions{Cursor: f.cursor, IncludeRequestRecords: true, OnRetry: f.setRetryCause}) {
			if err = readErr; err == nil {
				err = f.appendBatch(&batch)
			}
			if err != nil {
				break
			}
		}
		if !errors.Is(err, client.ErrUnavailable) && !errors.Is(err, client.ErrOverloaded) {
			return err
		}
		f.setRetryCause(err)
		select {
		case <-ctx.Done():
			return nil
		case <-time.After(retryDelay):
		}
	}
}

func (f *follower) setRetryCause(err error) { f.retryCause.Store(&err) }

func (f *follower) appendBatch(batch *client.ChangeBatch) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	var encoded changelog.Change
	for index := 0; index < len(batch.Changes) && f.writeErr == nil; index++ {
		change := &batch.Changes[index]
		encoded.Key, encoded.Update = append(encoded.Key[:0], change.Key...), update(encoded.Update).setChange(change)
		encoded.CommitTimestamp = change.CommitTime.UnixNano()
		f.writeErr = f.log.AppendChange(encoded)
	}
	// A new stream can start with an earlier resolved time.
	if f.cursor = batch.Cursor; batch.ResolvedTime.After(f.resolvedTime) {
		f.resolvedTime = batch.ResolvedTime
	}
	if !f.resolvedTime.IsZero() {
		f.log.SetResolvedTimestamp(f.resolvedTime.UnixNano())
	}
	return f.writeErr
}

func (f *follower) getResolvedTime() time.Time {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.resolvedTime
}

// waitForEarlierCommits returns once the feed has resolved all commits that were acknowledged before the call, or after stopTimeout.
func (f *follower) waitForEarlierCommits(feedContext context.Context) {
	ctx, cancel := context.WithTimeout(feedContext, stopTimeout)
	defer cancel()
	stopTime, err := f.readMaxCommitTime(ctx)
	for ; err == nil && f.getResolvedTime().Before(stopTime); err = ctx.Err() {
		time.Sleep(pollPeriod)
	}
	if err != nil {
		f.progress.reportLine("the archive may lack the last commits before the interrupt: %v", err)
	}
}

// writeCheckpoints runs until the feed fails, or until it has the commits from before the end of ctx.
func (f *follower) writeCheckpoints(ctx, feedContext context.Context) error {
	initial := f.content.Archive.TimeRange
	var checkpointTime time.Time
	isFollowing, warningTime := false, time.Now()
	for ticks := time.Tick(pollPeriod); ; <-ticks {
		isInterrupted := ctx.Err() != nil
		if isInterrupted {
			f.waitForEarlierCommits(feedContext)
		}
		feedErr, resolvedTime := context.Cause(feedContext), f.getResolvedTime()
		isLast := feedErr != nil || isInterrupted
		isUsable := !resolvedTime.Before(initial.Earliest)
		isFirstAdvance := !isFollowing && isUsable && resolvedTime.After(initial.Latest)
		if isUsable && (isLast || isFirstAdvance || time.Since(checkpointTime) >= checkpointPeriod) {
			checkpointTime = time.Now()
			if err := f.writeCheckpoint(); err != nil {
				return err
			}
		}
		if isFirstAdvance {
			isFollowing = true
			f.onFollowing(f.content.Archive.TimeRange)
		}
		if isLast {
			return feedErr
		}
		if time.Since(resolvedTime) > lagWarningPeriod && time.Since(warningTime) > lagWarningPeriod {
			warningTime = time.Now()
			warning := "the archive is behind: it has all changes only until " + formatTime(cmp.Or(resolvedTime, initial.Earliest))
			if cause := f.retryCause.Swap(nil); cause != nil {
				warning += fmt.Sprintf("; the feed last failed with: %v", *cause)
			}
			f.progress.reportLine("%s", warning)
		}
	}
}

// writeCheckpoint extends the archive to the last batch. A failure or a crash leaves it at this checkpoint or the previous one.
func (f *follower) writeCheckpoint() error {
	content, archive := *f.content, *f.content.Archive
	content.Archive = &archive
	f.mutex.Lock()
	if archive.Cursor, archive.Latest = f.cursor, f.resolvedTime.UTC(); f.writeErr == nil {
		archive.End, f.writeErr = f.log.Flush()
	}
	err := f.writeErr
	f.mutex.Unlock()
	if err == nil {
		err = changelog.SyncFiles(f.directory, f.content.Archive.End, archive.End)
	}
	if err == nil {
		err = writeManifest(f.directory, &content)
	}
	if err == nil {
		f.content, f.hasManifest = &content, true
	}
	return err
}
