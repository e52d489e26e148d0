package rowstore

import (
	"bytes"
	"errors"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/storage/chunk"
	"github.com/edgechase/edgechase/internal/storage/valuefile"
)

// computeMaxParallelReads returns the limit for each loop, and for all scans together. It fills the
// queue of a disk, unless descriptors are scarce. Each read in progress blocks a thread, and may open a file.
func computeMaxParallelReads() int { return min(max(computeMaxOpenTables()/16, 8), 128) }

// diskRead is a read that missed the cache.
type diskRead struct {
	replica    *replica
	generation uint64
	key        string
	done       func(model.Value, error)
	value      model.Value
	err        error
	duration   time.Duration
}

// readQueue has the reads of one loop. Only submitted may be used off that loop.
type readQueue struct {
	submitted chan *diskRead
	// waiting has the reads beyond the capacity of submitted.
	waiting                     []*diskRead
	submittedCount, readerCount int
}

// submitRead starts read at once, on a new goroutine if all are busy.
func (h *handle) submitRead(read *diskRead) {
	queue := &h.reads
	if queue.submittedCount == cap(queue.submitted) {
		queue.waiting = append(queue.waiting, read)
		return
	}
	queue.submitted <- read
	if queue.submittedCount++; queue.submittedCount > queue.readerCount {
		queue.readerCount++
		h.store.startGoroutine(h.runReader)
	}
}

func (h *handle) finishRead(read *diskRead) {
	queue := &h.reads
	if queue.submittedCount--; len(queue.waiting) > 0 {
		h.submitRead(queue.waiting[0])
		queue.waiting[0], queue.waiting = nil, queue.waiting[1:]
	}
	read.replica.completeRead(read)
}

func (h *handle) runReader() error {
	reader := rowReader{store: h.store}
	reader.values.OpenFile = func(number uint64) (valuefile.File, error) {
		return h.store.values.openFile(parseShard(reader.key), descriptorKey{number: number})
	}
	for {
		select {
		case <-h.store.closed:
			return nil
		case read := <-h.reads.submitted:
			var err error
			source, start := h.store.damage.getSource(read.replica.shard), time.Now()
			read.value, err = reader.readRow(read.replica, read.key)
			read.duration = time.Since(start)
			if read.err, err = source.classifyError(err); err != nil {
				return err
			}
			reader.values.ShrinkBuffers()
			h.store.diskReadCount.Add(1)
			h.post(func() { h.finishRead(read) })
		}
	}
}

// rowReader keeps the buffers of one goroutine.
type rowReader struct {
	store  *Store
	key    []byte
	values valuefile.Reader
}

// readRow pins no value file. If a commit deletes the file meanwhile, the row has changed, and is read again.
func (r *rowReader) readRow(source *replica, key string) (model.Value, error) {
	r.key = appendKey(r.key[:0], source.shard, chunk.RowSpace, []byte(key))
	if value, isFound := source.index.Load().readValue(r.key[keyPrefixBytes:], &r.values); isFound {
		return model.Value{Data: bytes.Clone(value), Exists: true}, nil
	}
	r.values.RejectsEscapes = r.store.values.isUnconverted(source.shard)
	var failedPointer []byte
	for {
		stored, err := readValue(r.store.database, r.key)
		if err != nil || !stored.Exists {
			return stored, err
		}
		value, err := r.values.ResolveValue(r.key[keyPrefixBytes:], stored.Data)
		if err == nil || bytes.Equal(stored.Data, failedPointer) {
			return model.Value{Data: bytes.Clone(value), Exists: err == nil}, err
		}
		failedPointer = stored.Data
	}
}

func readValue(database *pebble.DB, key []byte) (model.Value, error) {
	data, closer, err := database.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return model.Value{}, nil
	}
	if err != nil {
		return model.Value{}, err
	}
	value := model.Value{Data: bytes.Clone(data), Exists: true}
	return value, closer.Close()
}
