package rowstore

import (
	"bytes"
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/storage/chunk"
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
	var key []byte
	for {
		select {
		case <-s.closed:
			return nil
		case batch := <-s.readBatches:
			for index := range batch {
				read := &batch[index]
				key = appendKey(key[:0], read.replica.shard, chunk.RowSpace, []byte(read.key))
				var err error
				read.value, err = readValue(s.database, key)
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
