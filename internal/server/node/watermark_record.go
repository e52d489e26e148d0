package node

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/storage/eventlog"
)

const (
	// watermarkFileName is the file in the data directory with the committed positions that the node knows of.
	watermarkFileName     = "watermarks.json"
	watermarkSaveInterval = 2 * time.Second
	// firstWatermarkFormatVersion is the first identity.FormatVersion whose release keeps the files current.
	firstWatermarkFormatVersion = 5
)

// watermarkRecord is the content of watermarkFileName, and of its copy beside the configuration file.
type watermarkRecord struct {
	Watermarks []model.Watermark `json:"watermarks"`
	Checksum   uint64            `json:"checksum"`
}

func (r *watermarkRecord) computeChecksum() uint64 {
	return xxhash.Sum64(fmt.Append(nil, r.Watermarks))
}

// openWatermarkRecord loads both files and keeps them current. It must precede the loading of the replicas.
func (s *server) openWatermarkRecord() {
	paths := []string{s.directory.getPath(watermarkFileName), s.options.getWatermarkCopyPath()}
	for _, path := range paths {
		var record watermarkRecord
		content, err := os.ReadFile(path)
		if err = cmp.Or(err, json.Unmarshal(content, &record)); err == nil && record.Checksum == record.computeChecksum() {
			for _, mark := range record.Watermarks {
				s.history.RaiseWatermark(mark)
			}
		} else if !errors.Is(err, fs.ErrNotExist) {
			s.options.Logger.Warn("ignoring damaged watermark record", "path", path, "error", err)
		}
	}
	ctx, cancel := context.WithCancel(context.Background())
	var writer sync.WaitGroup
	for _, path := range paths {
		writer.Go(func() { s.saveWatermarksPeriodically(ctx, path) })
	}
	s.addCleanup(writer.Wait)
	s.addCleanup(cancel)
}

func (o *Options) getWatermarkCopyPath() string { return getCopyPath(o, "-"+watermarkFileName) }

// removeUndoneWatermarks requires that directory still stores the format of its previous start.
func (o *Options) removeUndoneWatermarks(directory *dataDirectory) {
	if path := o.getWatermarkCopyPath(); directory.hasEarlierReleaseRunSince(path) {
		err := errors.Join(os.Remove(path), syncDirectories(filepath.Dir(path)))
		o.Logger.Warn("removing the watermarks of an upgrade that was undone", "path", path, "error", err)
	}
}

// hasEarlierReleaseRunSince reports whether a release without watermarks has started on the directory after the last write of path.
// An operator has then undone an upgrade, with all its commits. A copy that is merely old has no such start.
func (d *dataDirectory) hasEarlierReleaseRunSince(path string) bool {
	info, err := os.Stat(path)
	if err != nil || d.storedFormatVersion == 0 || d.storedFormatVersion >= firstWatermarkFormatVersion {
		return false
	}
	catalog, err := eventlog.FindSegments([]string{d.getPath(EventsDirectoryName)})
	return err == nil && slices.ContainsFunc(catalog.Streams, func(stream []eventlog.Segment) bool {
		return stream[0].Incarnation > info.ModTime().UnixNano()
	})
}

// saveWatermarksPeriodically also writes once after ctx has ended. It only logs a failure, because the directory may be read-only.
func (s *server) saveWatermarksPeriodically(ctx context.Context, path string) {
	var warning sync.Once
	for ticks := time.Tick(watermarkSaveInterval); ctx.Err() == nil; {
		select {
		case <-ctx.Done():
		case <-ticks:
		}
		record := watermarkRecord{Watermarks: s.history.ListWatermarks()}
		if record.Watermarks == nil {
			continue
		}
		record.Checksum = record.computeChecksum()
		if err := writeJSONFile(path, record); err != nil {
			warning.Do(func() {
				s.options.Logger.Warn("cannot record the committed positions, which reveal a rolled-back disk", "path", path, "error", err)
			})
		}
	}
}
