package backup

import (
	"bytes"
	"cmp"
	"container/heap"
	"context"
	"errors"
	"fmt"
	"iter"
	"os"
	"slices"
	"strings"

	"github.com/edgechase/edgechase/internal/base/model"
)

const (
	// entryOverheadBytes is the memory of a sorterEntry and its slot in the index.
	entryOverheadBytes = 120
	// mergeFanIn is the number of runs of one level that become one of the next. It bounds the open files, and removes overwritten rows from the disk.
	mergeFanIn = 16
)

// rowVisitor receives a key and its value or update, which are valid during the call.
type rowVisitor = func(key, value []byte) error

// sortedRun passes visit one update for each of its keys, in key order. It can be called again.
type sortedRun func(ctx context.Context, visit rowVisitor) error

// temporaryFileError is a failure of a sorter's files, which the input has not caused.
type temporaryFileError struct{ error }

func (e temporaryFileError) Unwrap() error { return e.error }

// sorter combines the updates of each key, in bounded memory. It is an external merge sort, whose runs are row files.
type sorter struct {
	maxMemoryBytes int
	// files is in a new directory in os.TempDir, from the first spill.
	files rowFiles
	// spilled lists the runs from the oldest, so their levels descend.
	spilled []spilledRun

	entries      []sorterEntry
	entryIndexes map[string]int
	memoryBytes  int
}

type spilledRun struct{ fileIndex, level int }

type sorterEntry struct {
	key    string
	update update
}

// addUpdate copies its arguments. next follows all earlier updates of key.
func (s *sorter) addUpdate(ctx context.Context, key []byte, next update) (err error) {
	if index, exists := s.entryIndexes[string(key)]; exists {
		entry := &s.entries[index]
		earlierBytes := cap(entry.update)
		entry.update, err = entry.update.combine(key, next)
		s.memoryBytes += cap(entry.update) - earlierBytes
	} else {
		if s.entryIndexes == nil {
			s.entryIndexes = make(map[string]int)
		}
		entry := sorterEntry{string(key), bytes.Clone(next)}
		s.entryIndexes[entry.key], s.entries = len(s.entries), append(s.entries, entry)
		s.memoryBytes += len(key) + cap(entry.update) + entryOverheadBytes
	}
	if err != nil || s.memoryBytes < s.maxMemoryBytes {
		return err
	}
	if err := s.spillEntries(ctx); err != nil {
		return temporaryFileError{fmt.Errorf("cannot sort rows in %s (set TMPDIR to change that): %w", os.TempDir(), err)}
	}
	return nil
}

func (s *sorter) sortEntries() sortedRun {
	slices.SortFunc(s.entries, func(a, b sorterEntry) int { return strings.Compare(a.key, b.key) })
	return func(_ context.Context, visit rowVisitor) error {
		var key []byte
		for _, entry := range s.entries {
			key = append(key[:0], entry.key...)
			if err := visit(key, entry.update); err != nil {
				return err
			}
		}
		return nil
	}
}

func (s *sorter) spillEntries(ctx context.Context) (err error) {
	if s.files.directory == "" {
		s.files.progress = new(Progress)
		if s.files.directory, err = os.MkdirTemp("", "edgechase-replay-"); err != nil {
			return err
		}
	}
	err = s.writeRun(ctx, s.sortEntries(), 0)
	clear(s.entries)
	clear(s.entryIndexes)
	s.entries, s.memoryBytes = s.entries[:0], 0
	for err == nil && len(s.spilled) >= mergeFanIn {
		start := len(s.spilled) - mergeFanIn
		inputs := slices.Clone(s.spilled[start:])
		if inputs[0].level != inputs[mergeFanIn-1].level {
			break
		}
		s.spilled = s.spilled[:start]
		err = s.writeRun(ctx, mergeRuns(s.openRuns(inputs)), inputs[0].level+1)
		for _, input := range inputs {
			err = cmp.Or(err, os.Remove(getRowFilePath(s.files.directory, input.fileIndex)))
		}
	}
	return err
}

func (s *sorter) writeRun(ctx context.Context, run sortedRun, level int) error {
	fileIndex := len(s.files.expected)
	writer, err := createRowFile(s.files.directory, fileIndex)
	if err != nil {
		return err
	}
	err = cmp.Or(run(ctx, writer.writeRow), writer.finish(), writer.file.Close())
	s.files.expected, s.spilled = append(s.files.expected, writer.Totals), append(s.spilled, spilledRun{fileIndex, level})
	return err
}

func (s *sorter) openRuns(spilled []spilledRun) (runs []sortedRun) {
	for _, run := range spilled {
		runs = append(runs, func(ctx context.Context, visit rowVisitor) error { return s.files.readFile(ctx, run.fileIndex, visit) })
	}
	return runs
}

// finishRuns returns the runs from the oldest. No update may be added afterwards.
func (s *sorter) finishRuns() []sortedRun {
	s.entryIndexes = nil
	return append(s.openRuns(s.spilled), s.sortEntries())
}

func (s *sorter) removeFiles() { _ = os.RemoveAll(s.files.directory) } // A failure leaves only temporary files.

// runCursor is the next update of the run with runIndex.
type runCursor struct {
	key, update []byte
	runIndex    int
	next        func() (key, update []byte, exists bool)
}

// cursorHeap orders by key, and then from the oldest run.
type cursorHeap []*runCursor

func (h cursorHeap) Len() int      { return len(h) }
func (h cursorHeap) Swap(i, j int) { h[i], h[j] = h[j], h[i] }
func (h cursorHeap) Less(i, j int) bool {
	return cmp.Or(bytes.Compare(h[i].key, h[j].key), h[i].runIndex-h[j].runIndex) < 0
}
func (h *cursorHeap) Push(cursor any) { *h = append(*h, cursor.(*runCursor)) }
func (h *cursorHeap) Pop() any {
	*h = (*h)[:len(*h)-1]
	return nil
}

// advanceFirst moves the first cursor to its next update.
func (h *cursorHeap) advanceFirst() {
	first, exists := (*h)[0], false
	if first.key, first.update, exists = first.next(); exists {
		heap.Fix(h, 0)
	} else {
		heap.Pop(h)
	}
}

// errVisitStopped ends a visit whose remaining input is not needed.
var errVisitStopped = errors.New("the visit was stopped")

// mergeRuns returns a run that combines the updates of each key in runs, which are ordered from the oldest.
func mergeRuns(runs []sortedRun) sortedRun {
	return func(ctx context.Context, visit rowVisitor) (err error) {
		var cursors cursorHeap
		var readErr error
		for index, run := range runs {
			next, stop := iter.Pull2(func(yield func(key, update []byte) bool) {
				readErr = cmp.Or(run(ctx, func(key, update []byte) error {
					if !yield(key, update) {
						return errVisitStopped
					}
					return nil
				}), readErr)
			})
			defer stop()
			if key, update, exists := next(); exists {
				heap.Push(&cursors, &runCursor{key, update, index, next})
			}
		}
		var key []byte
		var combined update
		for err == nil && len(cursors) > 0 {
			key, combined = append(key[:0], cursors[0].key...), append(combined[:0], cursors[0].update...)
			for cursors.advanceFirst(); err == nil && len(cursors) > 0 && bytes.Equal(cursors[0].key, key); cursors.advanceFirst() {
				combined, err = combined.combine(key, cursors[0].update)
			}
			if err = cmp.Or(readErr, err); err == nil {
				err = visit(key, combined)
			}
		}
		return cmp.Or(err, readErr)
	}
}

// rowBatcher collects rows in lists that send may keep.
type rowBatcher struct {
	send func(model.RowList)
	rows model.RowList
}

func (b *rowBatcher) addRow(key, value []byte) {
	if b.rows == nil {
		b.rows = make(model.RowList, 0, batchBytes+batchBytes/8)
	}
	if b.rows = b.rows.AppendRow(key, value); len(b.rows) >= batchBytes {
		b.flush()
	}
}

func (b *rowBatcher) flush() {
	b.send(b.rows)
	b.rows = nil
}

// prefetchRun returns a run that reads run in another goroutine.
func prefetchRun(run sortedRun) sortedRun {
	return func(ctx context.Context, visit rowVisitor) (err error) {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		queue := make(chan model.RowList, maxQueuedBatches)
		var readErr error
		go func() {
			defer close(queue)
			batcher := rowBatcher{send: func(rows model.RowList) { queue <- rows }}
			defer batcher.flush()
			readErr = run(ctx, func(key, update []byte) error {
				batcher.addRow(key, update)
				return ctx.Err()
			})
		}()
		for rows := range queue {
			for key, update := range rows.ListRows {
				if err != nil {
					cancel()
					break
				}
				err = visit(key, update)
			}
		}
		return cmp.Or(err, readErr)
	}
}
