package source

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/storage/eventlog"
	"github.com/edgechase/edgechase/internal/verify/history"
)

// OpenFiles finds the event logs and fault schedules under directories. The caller must call Close.
func OpenFiles(directories, historyPaths, faultPaths []string) (*Input, error) {
	result := new(Input)
	if err := result.loadRunRecords(directories); err != nil { // before the segments, which a starting node creates first
		return nil, err
	}
	catalog, err := eventlog.FindSegments(directories)
	if err != nil {
		return nil, err
	}
	if len(catalog.Streams) == 0 {
		return nil, fmt.Errorf("found no readable event log (*%s) under %q", eventlog.FileExtension, directories)
	}
	result.UnreadablePaths = catalog.UnreadablePaths
	for _, path := range historyPaths {
		result.Histories = append(result.Histories,
			&HistoryFile{Name: path, openFile: func() (io.ReadCloser, error) { return os.Open(path) }})
	}
	err = result.loadFaults(directories, faultPaths)
	for index := 0; index < len(catalog.Streams) && err == nil; index++ {
		err = result.openStream(catalog.Streams[index])
	}
	if err != nil {
		result.Close()
		return nil, err
	}
	return result, nil
}

func (s *Input) openStream(files []eventlog.Segment) error {
	opened := &Stream{StreamID: files[0].StreamID}
	for _, description := range files {
		file, err := os.Open(description.Path)
		if errors.Is(err, fs.ErrNotExist) { // a running node deleted it
			continue
		} else if err != nil {
			return err
		}
		if len(opened.Segments) == 0 {
			s.Streams = append(s.Streams, opened)
		}
		opened.Segments = append(opened.Segments, &Segment{Segment: description, Stream: opened, file: file})
	}
	return nil
}

// Close closes the files that OpenFiles opened.
func (s *Input) Close() {
	for _, opened := range s.ListSegments() {
		_ = opened.file.Close() // read-only
	}
}

// HasWriteSince reports whether a segment was modified after since.
func (s *Input) HasWriteSince(since time.Time) bool {
	return slices.ContainsFunc(s.ListSegments(), func(opened *Segment) bool {
		info, err := opened.file.Stat()
		return err == nil && info.ModTime().After(since)
	})
}

// findFiles returns the paths of the files called name under directories.
func findFiles(directories []string, name string) (paths []string, _ error) {
	for _, directory := range directories {
		err := fs.WalkDir(os.DirFS(directory), ".", func(path string, entry fs.DirEntry, err error) error {
			if err == nil && entry.Name() == name {
				paths = append(paths, filepath.Join(directory, path))
			}
			if errors.Is(err, fs.ErrNotExist) {
				return nil
			}
			return err
		})
		if err != nil {
			return nil, fmt.Errorf("data directory %q: %w", directory, err)
		}
	}
	return paths, nil
}

// readJSONArrays returns the elements of all files called name under directories.
func readJSONArrays[T any](directories []string, name string) (elements []T, _ error) {
	paths, err := findFiles(directories, name)
	for _, path := range paths {
		var added []T
		data, err := os.ReadFile(path)
		if err := cmp.Or(err, json.Unmarshal(data, &added)); err != nil {
			return nil, fmt.Errorf("%q: %w", path, err)
		}
		elements = append(elements, added...)
	}
	return elements, err
}

func (s *Input) loadRunRecords(directories []string) error {
	runs, err := readJSONArrays[model.NodeRun](directories, eventlog.RunsFileName)
	if err != nil {
		return err
	}
	s.LatestStarts = map[model.NodeID]model.Timestamp{}
	for _, run := range runs {
		s.LatestStarts[run.Node] = max(s.LatestStarts[run.Node], run.Start)
	}
	s.Recoveries, err = readJSONArrays[eventlog.Recovery](directories, eventlog.RecoveriesFileName)
	return err
}

func (s *Input) loadFaults(directories, faultPaths []string) error {
	paths, err := findFiles(directories, history.FaultFileName)
	if err != nil {
		return err
	}
	for _, path := range slices.Concat(faultPaths, paths) {
		data, err := os.ReadFile(path)
		if err != nil {
			return err
		}
		faults, err := history.ReadFaults(bytes.NewReader(data))
		if err != nil {
			return fmt.Errorf("%q: %w", path, err)
		}
		s.ScheduledFaults = append(s.ScheduledFaults, faults...)
		s.HasFaultSchedule = true
	}
	return nil
}
