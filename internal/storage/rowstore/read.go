package rowstore

import (
	"bytes"
	"errors"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/storage/chunk"
	"github.com/edgechase/edgechase/internal/storage/valuefile"
)

const (
	readerCount       = 8
	maxReadsPerBatch  = 16
	maxBatchesPerLoop = readerCount
)

// diskRead is a read that missed the cache.
type diskRead struct {
	replica    *replica
	generation uint64
	key        string
	done       func(model.Value, error)
	value      model.Value
	err        error
}

func (h *handle) queueRead(read diskRead) {
	h.queuedReads = append(h.queuedReads, read)
	h.submitReads()
}

// submitReads starts a batch at once if none is in progress, and otherwise only full
// batches, so that concurrent misses share the wake-ups of a reader and of the loop.
func (h *handle) submitReads() {
	for h.batchCount == 0 && len(h.queuedReads) > 0 ||
		h.batchCount < maxBatchesPerLoop && len(h.queuedReads) >= maxReadsPerBatch {
		count := min(len(h.queuedReads), maxReadsPerBatch)
		h.batchCount++
		h.store.readBatches <- h.queuedReads[:count]
		h.queuedReads = h.queuedReads[count:]
	}
}

func (h *handle) completeBatch(batch []diskRead) {
	for index := range batch {
		batch[index].replica.completeRead(&batch[index])
	}
	clear(batch)
	h.batchCount--
	h.submitReads()
}

func (s *Store) runReader() error {
	reader := rowReader{store: s}
	reader.values.OpenFile = reader.openValueFile
	for {
		select {
		case <-s.closed:
			return nil
		case batch := <-s.readBatches:
			for index := range batch {
				read := &batch[index]
				var err error
				read.value, err = reader.readRow(read.replica.shard, read.key)
				if read.err, err = s.classifyReadError(read.replica.shard, err); err != nil {
					return err
				}
			}
			s.diskReadCount.Add(uint64(len(batch)))
			owner := batch[0].replica.handle
			owner.post(func() { owner.completeBatch(batch) })
		}
	}
}

// rowReader keeps the buffers of one goroutine.
type rowReader struct {
	store  *Store
	key    []byte
	values valuefile.Reader
}

func (r *rowReader) openValueFile(number uint64) (vfs.File, error) {
	return r.store.values.openFile(valuefile.Info{Shard: parseShard(r.key), Number: number})
}

// readRow pins no value file. If a commit deletes the file meanwhile, the row has changed, and is read again.
func (r *rowReader) readRow(shard model.ShardID, key string) (model.Value, error) {
	r.key = appendKey(r.key[:0], shard, chunk.RowSpace, []byte(key))
	r.values.RejectsEscapes = r.store.values.isUnconverted(shard)
	var failedPointer []byte
	for {
		stored, err := readValue(r.store.database, r.key)
		if err != nil || !stored.Exists {
			return stored, err
		}
		value, err := r.values.ResolveValue(r.key[keyPrefixBytes:], stored.Data)
		if err = errors.Join(err, r.values.Close()); err == nil || bytes.Equal(stored.Data, failedPointer) {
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
