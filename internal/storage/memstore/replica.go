package memstore

import (
	"bytes"
	"maps"
	"slices"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/storage"
)

// content holds the rows and records of a replica. Stored values are immutable.
type content struct {
	rows    map[string][]byte
	records []storage.Record // sorted by key
}

func (c content) clone() content {
	rows := make(map[string][]byte, len(c.rows))
	maps.Copy(rows, c.rows)
	return content{rows: rows, records: slices.Clone(c.records)}
}

// image is the immutable durable state of a replica.
type image struct {
	content  content
	metadata []byte
	isLost   bool // see storage.DamageTotal
}

// replica implements storage.Replica.
type replica struct {
	content
	handle     *Handle
	shard      model.ShardID
	dirtyBytes int
}

// OpenReplica implements storage.Store.
func (h *Handle) OpenReplica(shard model.ShardID) (storage.Replica, []byte) {
	durable := h.disk.images[shard]
	return &replica{content: durable.content.clone(), handle: h, shard: shard}, bytes.Clone(durable.metadata)
}

func (r *replica) getRow(key string) model.Value {
	data, exists := r.rows[key]
	return model.Value{Data: data, Exists: exists}
}

func (r *replica) ReadCached(key string) (model.Value, bool) {
	if isCached := r.handle.options.IsCached; isCached != nil && !isCached() || r.isRowDamaged(key) {
		return model.Value{}, false
	}
	return r.getRow(key), true
}

func (r *replica) Read(key string, done func(model.Value, error)) {
	if r.isRowDamaged(key) {
		r.failRead(func(err error) { done(model.Value{}, err) })
		return
	}
	if value, isCached := r.ReadCached(key); isCached {
		done(value, nil)
		return
	}
	value := r.getRow(key)
	r.handle.submitOperation(&r.handle.readQueue, func() { done(value, nil) })
}

func (r *replica) Write(key []byte, value model.Value) {
	r.dirtyBytes += 1 + len(key) + len(value.Data)
	r.writeRow(key, value)
}

func (c content) writeRow(key []byte, value model.Value) {
	if value.Exists {
		c.rows[string(key)] = bytes.Clone(value.Data)
	} else {
		delete(c.rows, string(key))
	}
}

// findRecord returns the index of the first record whose key is not less than key.
func (r *replica) findRecord(key []byte) (index int, exists bool) {
	return slices.BinarySearchFunc(r.records, key, func(record storage.Record, key []byte) int {
		return bytes.Compare(record.Key, key)
	})
}

func (r *replica) findRange(start, end []byte) (startIndex, endIndex int) {
	startIndex, _ = r.findRecord(start)
	endIndex, _ = r.findRecord(end)
	return startIndex, max(startIndex, endIndex)
}

func (r *replica) PutRecord(key, value []byte) {
	r.dirtyBytes += 1 + len(key) + len(value)
	record := storage.Record{Key: bytes.Clone(key), Value: bytes.Clone(value)}
	if index, exists := r.findRecord(key); exists {
		r.records[index] = record
	} else {
		r.records = slices.Insert(r.records, index, record)
	}
}

func (r *replica) DeleteRecords(start, end []byte) {
	r.dirtyBytes += len(start) + len(end)
	startIndex, endIndex := r.findRange(start, end)
	r.records = slices.Delete(r.records, startIndex, endIndex)
}

func (r *replica) ScanRecords(start, end []byte, limit int, descending bool, done func([]storage.Record, error)) {
	if found := r.getDefects(); found != nil && found.areRecordsDamaged {
		r.failRead(func(err error) { done(nil, err) })
		return
	}
	startIndex, endIndex := r.findRange(start, end)
	var records []storage.Record
	for offset := range min(limit, endIndex-startIndex) {
		record := r.records[startIndex+offset]
		if descending {
			record = r.records[endIndex-1-offset]
		}
		records = append(records, storage.Record{Key: bytes.Clone(record.Key), Value: bytes.Clone(record.Value)})
	}
	r.handle.submitOperation(&r.handle.readQueue, func() { done(records, nil) })
}

func (r *replica) GetDirtyBytes() int { return r.dirtyBytes }

func (r *replica) Checkpoint(metadata []byte, done func()) {
	r.assertNotLost()
	r.saveImage(metadata, func() {}, done)
}

// replaceContent also ends any damage.
func (r *replica) replaceContent(replacement content, metadata []byte, done func()) {
	r.content = replacement
	r.saveImage(metadata, func() {
		delete(r.handle.disk.defects, r.shard)
		delete(r.handle.disk.isDamageKnown, r.shard)
	}, done)
}

// saveImage calls onDurable also if the write completes during a crash, when done is not called.
func (r *replica) saveImage(metadata []byte, onDurable, done func()) {
	byteCount := int64(r.dirtyBytes)
	r.dirtyBytes = 0
	r.handle.disk.backlogBytes += byteCount
	durable := image{content: r.clone(), metadata: bytes.Clone(metadata)}
	r.handle.submitOperation(&r.handle.writeQueue, func() {
		r.handle.disk.images[r.shard] = durable
		r.handle.disk.backlogBytes -= byteCount
		onDurable()
		if !r.handle.hasCrashed {
			done()
		}
	})
}

func (r *replica) Destroy(done func()) {
	r.replaceContent(content{}.clone(), nil, done)
}
