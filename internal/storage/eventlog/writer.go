package eventlog

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/storage/diskio"
)

const (
	minSegmentBytes = 16 << 10
	maxSegmentBytes = 64 << 20
	// segmentsPerLoop makes the deletion of one segment remove a small part of a stream.
	segmentsPerLoop = 8
)

// WriterOptions configures OpenWriter.
type WriterOptions struct {
	Directory string
	ClusterID string
	Node      model.NodeID
	LoopCount int
	// MaxBytes limits the total size of the segments. The oldest are deleted first.
	MaxBytes int64
	// Fatal is called, from any goroutine, after an I/O error other than a full disk.
	Fatal func(error)
	// Scheduler is shared by all users of the disk. If it is nil, one is created.
	Scheduler *diskio.Scheduler
}

// Writer owns the event log directory of one node.
type Writer struct {
	options      WriterOptions
	fileSystem   vfs.FS
	disk         diskio.Monitor
	incarnation  int64
	segmentBytes int64
	closing      chan struct{}
	closeOnce    sync.Once
	streams      sync.WaitGroup

	recoveredTimestamp  model.Timestamp
	previousIncarnation int64

	mutex         sync.Mutex
	sinks         []*sink
	finished      []finishedSegment // oldest first
	finishedBytes int64
	err           error
}

type finishedSegment struct {
	path        string
	size        int64
	incarnation int64
	modifiedAt  time.Time
}

// OpenWriter creates the directory if necessary and starts a new incarnation in it.
// It never appends to existing segments.
func OpenWriter(options WriterOptions) (*Writer, error) {
	return openWriter(options, vfs.Default)
}

func openWriter(options WriterOptions, fileSystem vfs.FS) (*Writer, error) {
	if options.LoopCount < 1 || options.LoopCount > model.MaxLoopCount || options.MaxBytes < 1 {
		return nil, fmt.Errorf("event log needs LoopCount in 1..%d and a positive MaxBytes, got %d and %d",
			model.MaxLoopCount, options.LoopCount, options.MaxBytes)
	}
	options.Scheduler = cmp.Or(options.Scheduler, diskio.NewScheduler(diskio.Caps{}))
	fileSystem = options.Scheduler.WrapFileSystem(fileSystem, nil, nil)
	w := &Writer{
		options:      options,
		fileSystem:   fileSystem,
		incarnation:  time.Now().UnixNano(),
		segmentBytes: min(max(options.MaxBytes/int64(options.LoopCount*segmentsPerLoop), minSegmentBytes), maxSegmentBytes),
		closing:      make(chan struct{}),
	}
	if err := fileSystem.MkdirAll(options.Directory, 0o700); err != nil {
		return nil, err
	}
	if err := errors.Join(w.syncDirectory(fileSystem.PathDir(options.Directory)), w.listExistingSegments()); err != nil {
		return nil, err
	}
	w.disk.SetRetrying(true)
	return w, w.deleteOldSegments()
}

func (w *Writer) listExistingSegments() error {
	names, err := w.fileSystem.List(w.options.Directory)
	if err != nil {
		return err
	}
	var segments []Segment
	for _, name := range names {
		header, isSegment := parseFileName(name)
		if !isSegment {
			continue
		}
		path := w.fileSystem.PathJoin(w.options.Directory, name)
		info, err := w.fileSystem.Stat(path)
		if err != nil {
			return err
		}
		w.incarnation = max(w.incarnation, header.Incarnation+1)
		w.finished = append(w.finished, finishedSegment{path, info.Size(), header.Incarnation, info.ModTime()})
		w.finishedBytes += info.Size()
		segments = append(segments, Segment{header, path})
	}
	w.previousIncarnation, w.recoveredTimestamp = findLastTimestamp(segments)
	slices.SortFunc(w.finished, func(a, b finishedSegment) int {
		return cmp.Or(cmp.Compare(a.incarnation, b.incarnation), a.modifiedAt.Compare(b.modifiedAt), cmp.Compare(a.path, b.path))
	})
	return nil
}

// NewSink starts the stream of one event loop. post runs a callback on that loop.
func (w *Writer) NewSink(loopIndex int, post func(func())) Sink {
	s := &sink{segmentBytes: w.segmentBytes, rotationBytes: w.segmentBytes}
	s.stream = &stream{
		writeTimer: time.NewTimer(math.MaxInt64),
		writer:     w,
		header: Header{
			StreamID:            StreamID{Node: w.options.Node, Incarnation: w.incarnation, LoopIndex: loopIndex},
			ClusterID:           w.options.ClusterID,
			LoopCount:           w.options.LoopCount,
			PreviousIncarnation: w.previousIncarnation,
		},
		wakeup:       make(chan struct{}, 1),
		notifySynced: func() { post(s.completeSyncs) },
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.sinks = append(w.sinks, s)
	w.streams.Go(func() { w.reportError(s.stream.run()) })
	return s
}

// Close makes all records durable and marks each stream as complete.
// The event loops must have stopped using their sinks.
func (w *Writer) Close() error {
	w.closeOnce.Do(func() {
		w.mutex.Lock()
		defer w.mutex.Unlock()
		for _, s := range w.sinks {
			s.submitBuffer(submitWrite)
		}
		close(w.closing)
		w.disk.SetRetrying(false)
	})
	w.streams.Wait()
	return w.err
}

func (w *Writer) reportError(err error) {
	if err == nil {
		return
	}
	err = fmt.Errorf("write event log: %w", err)
	w.mutex.Lock()
	w.err = errors.Join(w.err, err)
	w.mutex.Unlock()
	select {
	case <-w.closing:
	default:
		w.options.Fatal(err)
	}
}

// IsDiskFull reports whether a write is waiting for disk space.
func (w *Writer) IsDiskFull() bool { return w.disk.GetStats().IsFull }

func (w *Writer) syncDirectory(path string) error {
	directory, err := w.fileSystem.OpenDir(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}

// deleteOldSegments registers added, then deletes segments until those that are
// being written can reach their full size within MaxBytes.
func (w *Writer) deleteOldSegments(added ...finishedSegment) error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for _, segment := range added {
		w.finished = append(w.finished, segment)
		w.finishedBytes += segment.size
	}
	for len(w.finished) > 0 && w.finishedBytes+int64(w.options.LoopCount)*w.segmentBytes > w.options.MaxBytes {
		if err := w.fileSystem.Remove(w.finished[0].path); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		w.finishedBytes -= w.finished[0].size
		w.finished = w.finished[1:]
	}
	return nil
}
