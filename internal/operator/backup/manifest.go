package backup

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/google/renameio/v2"

	"github.com/edgechase/edgechase/internal/base/interruptible"
	"github.com/edgechase/edgechase/internal/operator/backup/changelog"
)

const (
	manifestName  = "manifest.json"
	formatVersion = 1
	// archiveFormatVersion keeps an earlier release from restoring an archive without its changes.
	archiveFormatVersion = 2
)

// manifest is written last, so a directory without one is an incomplete backup.
type manifest struct {
	FormatVersion int       `json:"edgechase_backup"`
	ClusterID     string    `json:"cluster_id"`
	SnapshotTime  time.Time `json:"snapshot_time"`
	// Totals is the sum of Files, which reveals a lost or changed element.
	Totals Totals   `json:"totals"`
	Files  []Totals `json:"files"`
	// Archive is nil for a backup without changes.
	Archive *archiveState `json:"archive,omitempty"`
}

// TimeRange has the times to which an archive can be restored, including both ends.
type TimeRange struct {
	Earliest time.Time `json:"earliest_time"`
	Latest   time.Time `json:"latest_time"`
}

func (r TimeRange) String() string { return formatTime(r.Earliest) + " to " + formatTime(r.Latest) }

func formatTime(instant time.Time) string { return instant.UTC().Format(time.RFC3339Nano) }

// archiveState is the durable part of an archive's changes. Each checkpoint replaces it.
type archiveState struct {
	TimeRange
	// Cursor continues the feed after End.
	Cursor        string             `json:"cursor"`
	StartChecksum uint64             `json:"start_checksum,string"`
	End           changelog.Position `json:"end"`
	// Checksum covers the other fields, and binds them to the rows.
	Checksum Checksum `json:"checksum"`
}

func (m *manifest) computeArchiveChecksum() Checksum {
	a := m.Archive
	return Checksum(xxhash.Sum64(fmt.Appendln(nil, m.ClusterID, uint64(m.Totals.Checksum), uint64(m.Totals.RequestRecordChecksum),
		a.Earliest.UnixNano(), a.Latest.UnixNano(), a.Cursor, a.StartChecksum, a.End.FileIndex, a.End.Bytes, a.End.Checksum)))
}

func sumTotals(parts []Totals) (sum Totals) {
	for _, part := range parts {
		sum.add(part)
	}
	return sum
}

func writeManifest(directory string, content *manifest) error {
	if content.Archive != nil {
		content.Archive.Checksum = content.computeArchiveChecksum()
	}
	return WriteFileAtomically(filepath.Join(directory, manifestName), func(output io.Writer) error {
		encoder := json.NewEncoder(output)
		encoder.SetIndent("", "  ")
		return encoder.Encode(content)
	})
}

// WriteFileAtomically durably replaces path with the output of write, or leaves it unchanged.
func WriteFileAtomically(path string, write func(io.Writer) error) error {
	directory, err := os.Open(filepath.Dir(path))
	if err != nil {
		return InputError{err}
	}
	defer directory.Close()
	file, err := renameio.NewPendingFile(path, renameio.WithTempDir(directory.Name()), renameio.WithPermissions(0o600))
	if err != nil {
		return InputError{err}
	}
	if err := write(file); err != nil {
		return errors.Join(err, file.Cleanup())
	}
	return cmp.Or(file.CloseAtomicallyReplace(), directory.Sync(), file.Cleanup())
}

func readManifest(ctx context.Context, directory string) (*manifest, error) {
	if _, err := os.Stat(directory); err != nil {
		return nil, err
	}
	path, content := filepath.Join(directory, manifestName), new(manifest)
	encoded, err := interruptible.ReadFile(ctx, path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%s is not a complete backup: it has no %s, which a backup writes last", directory, manifestName)
	} else if err != nil {
		return nil, err
	}
	switch err := json.Unmarshal(encoded, content); {
	case err != nil:
		return nil, fmt.Errorf("%s is damaged: %w", path, err)
	case content.FormatVersion != formatVersion && content.FormatVersion != archiveFormatVersion:
		return nil, fmt.Errorf("%s has format version %d, expected %d or %d", path, content.FormatVersion, formatVersion, archiveFormatVersion)
	case (content.Archive != nil) != (content.FormatVersion == archiveFormatVersion),
		content.Archive != nil && content.Archive.Checksum != content.computeArchiveChecksum():
		return nil, fmt.Errorf("%s is damaged: its field archive is missing, or does not match its checksum", path)
	case len(content.Files) == 0 || sumTotals(content.Files) != content.Totals:
		return nil, fmt.Errorf("%s is damaged: its %d files have %v, expected %v", path, len(content.Files), sumTotals(content.Files), content.Totals)
	}
	return content, nil
}
