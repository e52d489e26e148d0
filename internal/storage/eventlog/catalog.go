package eventlog

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"path/filepath"
	"slices"
)

// Segment is one segment file.
type Segment struct {
	Header
	Path string
}

// Catalog lists the event logs under some directories.
type Catalog struct {
	// Streams holds each stream's segments in order of Number, ordered by node,
	// incarnation and loop. Of several copies of a segment it has the most complete.
	Streams [][]Segment
	// UnreadablePaths are files that are large enough to hold records but have no valid header.
	UnreadablePaths []string
}

// FindSegments searches directories recursively. All segments must belong to one cluster.
func FindSegments(directories []string) (*Catalog, error) {
	catalog := new(Catalog)
	paths := make(map[Header]string)
	visit := func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() && filepath.Ext(path) == FileExtension {
			err = catalog.addFile(paths, path, entry)
		}
		if errors.Is(err, fs.ErrNotExist) { // a running node deleted it
			return nil
		}
		return err
	}
	for _, directory := range directories {
		root, err := filepath.EvalSymlinks(directory)
		if err != nil {
			return nil, err
		}
		if err := filepath.WalkDir(root, visit); err != nil {
			return nil, err
		}
	}
	headers := slices.SortedFunc(maps.Keys(paths), func(a, b Header) int {
		return cmp.Or(cmp.Compare(a.Node, b.Node), cmp.Compare(a.Incarnation, b.Incarnation),
			cmp.Compare(a.LoopIndex, b.LoopIndex), cmp.Compare(a.Number, b.Number))
	})
	for index, header := range headers {
		if header.ClusterID != headers[0].ClusterID {
			return nil, fmt.Errorf("%q belongs to cluster %q, but %q belongs to cluster %q",
				paths[header], header.ClusterID, paths[headers[0]], headers[0].ClusterID)
		}
		if index == 0 || header.StreamID != headers[index-1].StreamID {
			catalog.Streams = append(catalog.Streams, nil)
		}
		stream := &catalog.Streams[len(catalog.Streams)-1]
		*stream = append(*stream, Segment{header, paths[header]})
	}
	return catalog, nil
}

func (c *Catalog) addFile(paths map[Header]string, path string, entry fs.DirEntry) error {
	info, err := entry.Info()
	if err != nil {
		return err
	}
	err = ReadFile(path, func(reader *Reader) error {
		otherPath, isDuplicate := paths[reader.Header]
		if !isDuplicate {
			paths[reader.Header] = path
			return nil
		}
		return ReadFile(otherPath, func(other *Reader) error {
			size, err := reader.measureValidBytes()
			otherSize, otherErr := other.measureValidBytes()
			if size > otherSize {
				paths[reader.Header] = path
			}
			return errors.Join(err, otherErr)
		})
	})
	if !errors.Is(err, ErrNoHeader) {
		return err
	}
	// The header is synced before the file grows, so a crash leaves an invalid one only in a tiny file.
	if info.Size() > maxTornHeaderBytes {
		c.UnreadablePaths = append(c.UnreadablePaths, path)
	}
	return nil
}

const maxTornHeaderBytes = 128

// measureValidBytes skips all blocks and returns a size that is larger for a more complete copy.
func (r *Reader) measureValidBytes() (int64, error) {
	for !r.isAtEnd {
		if err := r.advanceBlock(); err != nil {
			return 0, err
		}
	}
	if r.Ending == EndingRotated || r.Ending == EndingClosed {
		return r.offset + blockHeaderBytes, nil
	}
	return r.offset, nil
}
