package backup

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"

	"github.com/klauspost/compress/s2"
	"golang.org/x/sync/errgroup"

	"github.com/edgechase/edgechase/internal/base/interruptible"
	"github.com/edgechase/edgechase/internal/base/model"
)

// A row file is an S2 stream of batches. A batch is its 4-byte little-endian size and a model.RowList.
const (
	batchBytes    = 64 << 10
	maxBatchBytes = batchBytes + 2*model.MaxValueBytes
	rowFileFormat = "rows-%05d.s2"
	// maxParallelCompressions lets one large shard use more than a core.
	maxParallelCompressions = 4
)

func getRowFilePath(directory string, index int) string {
	return filepath.Join(directory, fmt.Sprintf(rowFileFormat, index))
}

// rowFileWriter writes one row file. The caller closes file.
type rowFileWriter struct {
	rowCounter
	file   *os.File
	stream *s2.Writer
	batch  model.RowList
}

func createRowFile(directory string, index int) (*rowFileWriter, error) {
	file, err := os.OpenFile(getRowFilePath(directory, index), os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return nil, err
	}
	return &rowFileWriter{file: file, stream: s2.NewWriter(file, s2.WriterConcurrency(maxParallelCompressions), s2.WriterBlockSize(batchBytes))}, nil
}

func (w *rowFileWriter) writeRow(key, value []byte) error {
	w.countRow(key, value)
	if w.batch = w.batch.AppendRow(key, value); len(w.batch) < batchBytes {
		return nil
	}
	return w.writeBatch()
}

func (w *rowFileWriter) writeBatch() error {
	sizeErr := binary.Write(w.stream, binary.LittleEndian, uint32(len(w.batch)))
	_, err := w.stream.Write(w.batch)
	w.batch = w.batch[:0]
	return cmp.Or(sizeErr, err)
}

// discardRows returns to the start of an empty file.
func (w *rowFileWriter) discardRows() error {
	w.stream.Reset(w.file)
	w.Totals, w.batch = Totals{}, w.batch[:0]
	_, err := w.file.Seek(0, io.SeekStart)
	return cmp.Or(err, w.file.Truncate(0))
}

func (w *rowFileWriter) finish() error { return cmp.Or(w.writeBatch(), w.stream.Close()) }

// rowFiles is a directory of row files, and what each must contain.
type rowFiles struct {
	directory string
	expected  []Totals
	progress  *Progress
}

// readFile passes visit the rows of one file, which are valid during the call. Damage may be found only after the last.
func (f *rowFiles) readFile(ctx context.Context, index int, visit func(key, value []byte) error) error {
	path := getRowFilePath(f.directory, index)
	file, err := interruptible.Open(ctx, path)
	if err != nil {
		return fmt.Errorf("the backup is incomplete or unreadable: %w", err)
	}
	defer file.Close()
	var actual rowCounter
	var batch model.RowList
	for stream := s2.NewReader(interruptible.NewReader(ctx, file), s2.ReaderAllocBlock(batchBytes)); ; {
		if batch, err = readBatch(stream, batch); errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return fmt.Errorf("%s is damaged or truncated after row %d: %w", path, actual.RowCount, err)
		}
		for key, value := range batch.ListRows {
			actual.countRow(key, value)
			if err := cmp.Or(visit(key, value), f.progress.reportCounted(ctx, key, actual.Totals)); err != nil {
				return err
			}
		}
	}
	f.progress.finishFile(actual.RowCount)
	if actual.Totals != f.expected[index] {
		return fmt.Errorf("%s is damaged, truncated or from another backup: it has %v, expected %v", path, actual.Totals, f.expected[index])
	}
	return nil
}

func readBatch(stream io.Reader, buffer model.RowList) (model.RowList, error) {
	var size uint32
	if err := binary.Read(stream, binary.LittleEndian, &size); err != nil {
		return nil, err
	}
	if size > maxBatchBytes {
		return nil, fmt.Errorf("a batch has %d bytes; the limit is %d", size, maxBatchBytes)
	}
	buffer = slices.Grow(buffer[:0], int(size))[:size]
	_, err := io.ReadFull(stream, buffer)
	return buffer, err
}

// runForEachFile runs task for the indexes below fileCount, a few at a time, until one fails.
func runForEachFile(ctx context.Context, fileCount int, task func(ctx context.Context, index int) error) error {
	const maxParallelFiles = 4
	tasks, ctx := errgroup.WithContext(ctx)
	tasks.SetLimit(maxParallelFiles)
	for index := range fileCount {
		tasks.Go(func() error {
			if ctx.Err() != nil {
				return context.Cause(ctx)
			}
			return task(ctx, index)
		})
	}
	return tasks.Wait()
}
