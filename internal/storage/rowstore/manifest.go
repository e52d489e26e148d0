package rowstore

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/record"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/atomicfs"

	"github.com/edgechase/edgechase/internal/storage"
	"github.com/edgechase/edgechase/internal/storage/diskio"
)

const (
	manifestPrefix = "MANIFEST-"
	// mirrorPrefix precedes the name of a manifest in the name of its mirror.
	mirrorPrefix = "mirror."

	// Pebble stores these two values in the names of empty files.
	manifestMarker = "manifest"
	formatMarker   = "format-version"
)

// mirroringFileSystem writes each manifest twice. It is the only file that all shards depend on.
type mirroringFileSystem struct{ vfs.FS }

func (f mirroringFileSystem) findMirrorPath(path string) (mirrorPath string, isManifest bool) {
	name := f.PathBase(path)
	return f.PathJoin(f.PathDir(path), mirrorPrefix+name), strings.HasPrefix(name, manifestPrefix)
}

func (f mirroringFileSystem) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := f.FS.Create(path, category)
	mirrorPath, isManifest := f.findMirrorPath(path)
	if err != nil || !isManifest {
		return file, err
	}
	mirror, err := f.FS.Create(mirrorPath, category)
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return mirroredFile{File: file, mirror: mirror}, nil
}

func (f mirroringFileSystem) Remove(path string) error {
	if mirrorPath, isManifest := f.findMirrorPath(path); isManifest {
		if err := f.FS.Remove(mirrorPath); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return f.FS.Remove(path)
}

func (f mirroringFileSystem) Unwrap() vfs.FS { return f.FS }

type mirroredFile struct {
	vfs.File
	mirror vfs.File
}

func (f mirroredFile) Write(data []byte) (int, error) {
	if _, err := f.mirror.Write(bytes.Clone(data)); err != nil { // Write may modify its argument.
		return 0, err
	}
	return f.File.Write(data)
}

func (f mirroredFile) Sync() error { return errors.Join(f.mirror.Sync(), f.File.Sync()) }

func (f mirroredFile) Close() error { return errors.Join(f.mirror.Close(), f.File.Close()) }

// manifestCopy is the readable content of a manifest or of its mirror.
type manifestCopy struct {
	name    string
	content []byte
	// validBytes is the length of the leading records whose checksums match.
	validBytes int64
	// isComplete means that nothing follows those records.
	isComplete bool
}

func (d directory) readManifest(name string) (*manifestCopy, error) {
	content, readError := d.readFile(name)
	if readError != nil && !diskio.IsUnreadable(readError) {
		return nil, readError
	}
	manifest := &manifestCopy{name: name, content: content}
	for records := record.NewReader(bytes.NewReader(content), 0); skipRecord(records) == nil; {
		manifest.validBytes = records.Offset()
	}
	manifest.isComplete = readError == nil && manifest.validBytes == int64(len(content))
	return manifest, nil
}

func skipRecord(records *record.Reader) error {
	next, err := records.Next()
	if err == nil {
		_, err = io.Copy(io.Discard, next)
	}
	return err
}

// findManifestName returns the name of the current manifest, or of the newest one if its marker is missing.
func findManifestName(markedName string, fileNames []string) (newest string) {
	for _, name := range fileNames {
		name = strings.TrimPrefix(name, mirrorPrefix)
		if strings.HasPrefix(name, manifestPrefix) && cmp.Or(len(name)-len(newest), strings.Compare(name, newest)) > 0 {
			newest = name
		}
	}
	return cmp.Or(markedName, newest, manifestPrefix+"000001")
}

// repairManifest gives both copies of the manifest the content of the better one, which it
// returns, and restores missing markers. It returns nil if the directory has no database.
func (s *Store) repairManifest() (*manifestCopy, error) {
	fileNames, listError := s.directory.fileSystem.List(s.directory.path)
	markedName, markerError := atomicfs.ReadMarker(s.directory.fileSystem, s.directory.path, manifestMarker)
	if err := errors.Join(listError, markerError); err != nil {
		return nil, err
	}
	name := findManifestName(markedName, fileNames)
	better, primaryError := s.directory.readManifest(name)
	worse, mirrorError := s.directory.readManifest(mirrorPrefix + name)
	if err := errors.Join(primaryError, mirrorError); err != nil {
		return nil, err
	}
	if worse.validBytes > better.validBytes {
		better, worse = worse, better
	}
	if better.validBytes == 0 {
		if markedName == "" && !slices.ContainsFunc(fileNames, func(name string) bool { return strings.HasSuffix(name, ".sst") }) {
			return nil, nil //nolint:nilnil // A new directory is not an error.
		}
		return nil, fmt.Errorf("%w: manifest %q and its mirror are missing or unreadable", storage.ErrCorrupt, name)
	}
	if worse.validBytes < better.validBytes {
		if isMirrorNew := worse.name != name && len(worse.content) == 0; !isMirrorNew {
			s.options.Logger.Warn("rewriting an incomplete or damaged copy of the manifest", "file", worse.name, "source", better.name)
		}
		if err := s.directory.replaceFile(worse.name, better.content); err != nil {
			return nil, err
		}
	}
	return better, errors.Join(s.directory.restoreMarker(manifestMarker, name),
		s.directory.restoreMarker(formatMarker, s.pebbleOptions.FormatMajorVersion.String()))
}

func (d directory) restoreMarker(name, value string) error {
	marker, current, err := atomicfs.LocateMarker(d.fileSystem, d.path, name)
	if err != nil {
		return err
	}
	if current == "" {
		err = marker.Move(value)
	}
	return errors.Join(err, marker.Close())
}
