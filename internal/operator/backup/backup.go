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
	"github.com/edgechase/edgechase/internal/operator/backup/changelog"
	"github.com/edgechase/edgechase/internal/storage/diskio"
)

// snapshotIdleTimeout allows for a slow disk or a paused reader of the output.
const snapshotIdleTimeout = 5 * time.Minute

// Backup writes a snapshot of all rows to directory, which must be new, empty or an incomplete backup.
func Backup(ctx context.Context, store *client.Client, clusterID, directory string, progress *Progress) (Totals, error) {
	lock := flock.New(directory, flock.SetFlag(os.O_RDONLY))
	defer lock.Close()
	if err := lockDirectory(directory, lock); err != nil {
		return Totals{}, InputError{err}
	}
	if err := removeIncompleteBackup(directory); err != nil {
		return Totals{}, InputError{err}
	}
	content := &manifest{FormatVersion: formatVersion, ClusterID: clusterID}
	snapshot, err := store.BeginSnapshot(ctx, client.SnapshotOptions{IdleTimeout: snapshotIdleTimeout})
	if err == nil {
		defer snapshot.Close()
		err = writeRowFiles(ctx, snapshot, directory, content, progress)
	}
	if err != nil {
		return Totals{}, errors.Join(fmt.Errorf("no backup was written: %w", err), removeIncompleteBackup(directory))
	}
	return content.Totals, writeManifest(directory, content)
}

func lockDirectory(directory string, lock *flock.Flock) error {
	if err := createDirectoryDurably(directory, diskio.SyncPath); err != nil {
		return err
	}
	if isLocked, err := lock.TryLock(); !isLocked {
		return cmp.Or(err, fmt.Errorf("another backup is writing to %s", directory))
	}
	return nil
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

// removeIncompleteBackup removes row files, change files and pending manifests. It removes nothing from a directory that has any other file.
func removeIncompleteBackup(directory string) error {
	entries, err := os.ReadDir(directory)
	for _, entry := range entries {
		name := entry.Name()
		if !isNumberedFile(name, rowFileFormat) && !isNumberedFile(name, changelog.FileFormat) && !pendingManifestPattern.MatchString(name) {
			return fmt.Errorf("%s is not empty: it has %s", directory, name)
		}
	}
	for _, entry := range entries {
		err = errors.Join(err, os.Remove(filepath.Join(directory, entry.Name())))
	}
	return err
}

func isNumberedFile(name, format string) bool {
	var index int
	_, err := fmt.Sscanf(name, format, &index)
	return err == nil && name == fmt.Sprintf(format, index)
}

func removePendingManifests(directory string) error {
	entries, err := os.ReadDir(directory)
	for _, entry := range entries {
		if pendingManifestPattern.MatchString(entry.Name()) {
			err = errors.Join(err, os.Remove(filepath.Join(directory, entry.Name())))
		}
	}
	return err
}

func writeRowFiles(ctx context.Context, snapshot *client.Snapshot, directory string, content *manifest, progress *Progress) error {
	progress.startStep("writing rows")
	content.SnapshotTime, content.Files = time.Now().UTC(), make([]Totals, snapshot.ShardCount())
	err := runForEachFile(ctx, len(content.Files), func(ctx context.Context, shard int) (err error) {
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
