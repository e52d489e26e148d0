package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"time"

	"github.com/gofrs/flock"

	"github.com/edgechase/edgechase/client"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/storage/diskio"
)

// snapshotIdleTimeout allows for a slow disk or a paused reader of the output.
const snapshotIdleTimeout = 5 * time.Minute

// Backup writes a snapshot of all rows to directory, which must be new, empty or an incomplete backup.
func Backup(ctx context.Context, store *client.Client, clusterID, directory string, progress *Progress) (Totals, error) {
	lock := flock.New(directory, flock.SetFlag(os.O_RDONLY))
	defer lock.Close()
	if err := prepareDirectory(directory, lock); err != nil {
		return Totals{}, InputError{err}
	}
	content := &manifest{FormatVersion: formatVersion, ClusterID: clusterID}
	if err := writeRowFiles(ctx, store, directory, content, progress); err != nil {
		return Totals{}, errors.Join(fmt.Errorf("no backup was written: %w", err), removeRowFiles(directory))
	}
	return content.Totals, writeManifest(directory, content)
}

func prepareDirectory(directory string, lock *flock.Flock) error {
	if err := createDirectoryDurably(directory, diskio.SyncPath); err != nil {
		return err
	}
	if isLocked, err := lock.TryLock(); !isLocked {
		return cmp.Or(err, fmt.Errorf("another backup is writing to %s", directory))
	}
	return removeRowFiles(directory)
}

// createDirectoryDurably is os.MkdirAll that syncs the parent of directory, and of each ancestor that it creates.
// Without that, a power loss can remove a directory whose files were all synced.
func createDirectoryDurably(directory string, syncPath func(string) error) error {
	directory, err := filepath.Abs(directory)
	if err != nil {
		return err
	}
	if _, err := os.Stat(filepath.Dir(directory)); errors.Is(err, fs.ErrNotExist) {
		if err := createDirectoryDurably(filepath.Dir(directory), syncPath); err != nil {
			return err
		}
	}
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return err
	}
	if err := syncPath(filepath.Dir(directory)); err != nil {
		return fmt.Errorf("cannot sync the parent of %s: %w", directory, err)
	}
	return nil
}

// pendingManifestPattern matches the temporary file that a process leaves if it is killed in writeManifest.
var pendingManifestPattern = regexp.MustCompile(`^\.` + regexp.QuoteMeta(manifestName) + `\d+$`)

// removeRowFiles also removes a pending manifest. It removes nothing from a directory that has any other file.
func removeRowFiles(directory string) error {
	entries, err := os.ReadDir(directory)
	for _, entry := range entries {
		var index int
		_, err := fmt.Sscanf(entry.Name(), rowFileFormat, &index)
		isRowFile := err == nil && entry.Name() == fmt.Sprintf(rowFileFormat, index)
		if !isRowFile && !pendingManifestPattern.MatchString(entry.Name()) {
			return fmt.Errorf("%s is not empty: it has %s", directory, entry.Name())
		}
	}
	for _, entry := range entries {
		err = errors.Join(err, os.Remove(filepath.Join(directory, entry.Name())))
	}
	return err
}

func writeRowFiles(ctx context.Context, store *client.Client, directory string, content *manifest, progress *Progress) error {
	snapshot, err := store.BeginSnapshot(ctx, client.SnapshotOptions{IdleTimeout: snapshotIdleTimeout})
	if err != nil {
		return err
	}
	defer snapshot.Close()
	progress.startStep("writing rows")
	content.SnapshotTime, content.Files = time.Now().UTC(), make([]Totals, snapshot.ShardCount())
	err = runForEachFile(ctx, len(content.Files), func(ctx context.Context, shard int) (err error) {
		content.Files[shard], err = writeShard(ctx, snapshot, shard, directory, progress)
		return err
	})
	content.Totals = sumTotals(content.Files)
	return err
}

func writeShard(ctx context.Context, snapshot *client.Snapshot, shard int, directory string, progress *Progress) (Totals, error) {
	writer, err := createRowFile(directory, shard)
	if err != nil {
		return Totals{}, err
	}
	defer writer.file.Close()
	for row, err := range snapshot.ScanShardForBackup(ctx, shard) {
		if errors.Is(err, client.ErrScanRestarted) {
			progress.discardFile(writer.RowCount)
			err = writer.discardRows()
		} else if err == nil {
			err = cmp.Or(writer.writeRow([]byte(row.Key), row.Value), progress.reportCounted(ctx, []byte(row.Key), writer.Totals))
		}
		if err != nil {
			return Totals{}, err
		}
	}
	progress.finishFile(writer.RowCount)
	return writer.Totals, cmp.Or(writer.finish(), writer.file.Sync())
}

// Restore checks the whole backup in directory, and then loads it into an empty cluster.
func Restore(ctx context.Context, store *client.Client, directory string, progress *Progress) (Totals, error) {
	content, err := readManifest(ctx, directory)
	if err != nil {
		return Totals{}, cmp.Or(context.Cause(ctx), error(InputError{err}))
	}
	files := &rowFiles{directory: directory, expected: content.Files, progress: progress}
	progress.startStep(fmt.Sprintf("checking %d rows", content.Totals.RowCount))
	if err := runForEachFile(ctx, len(files.expected), func(ctx context.Context, index int) error {
		return files.readFile(ctx, index, model.CheckRestoredRow)
	}); err != nil {
		return Totals{}, cmp.Or(context.Cause(ctx), error(InputError{err}))
	}
	return loadRowFiles(ctx, store, files)
}

func loadRowFiles(ctx context.Context, store *client.Client, files *rowFiles) (Totals, error) {
	totals := sumTotals(files.expected)
	files.progress.startStep(fmt.Sprintf("loading %d rows", totals.RowCount))
	err := store.Restore(ctx, uint64(totals.Checksum+totals.RequestRecordChecksum), func(addRow func(key, value []byte) error) error {
		return runForEachFile(ctx, len(files.expected), func(ctx context.Context, index int) error { return files.readFile(ctx, index, addRow) })
	})
	// The rows were checked, so an invalid argument is a refusal of the certificate, before the first step.
	if err != nil && !errors.Is(err, client.ErrClusterInUse) && !errors.Is(err, client.ErrInvalidArgument) {
		err = fmt.Errorf("%w; the cluster may refuse clients until this command is repeated with the same input", err)
	}
	return totals, err
}
