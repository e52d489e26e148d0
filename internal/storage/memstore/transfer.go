package memstore

import (
	"cmp"
	"maps"
	"slices"

	"github.com/edgechase/edgechase/internal/storage"
	"github.com/edgechase/edgechase/internal/storage/chunk"
)

// exporter implements storage.Export.
type exporter struct {
	replica   *replica
	isDamaged bool             // the last chunk fails
	pairs     []storage.Record // not yet exported; keys include the key space
}

func (r *replica) OpenExport() storage.Export {
	var pairs []storage.Record
	for _, key := range slices.Sorted(maps.Keys(r.rows)) {
		pairs = append(pairs, storage.Record{Key: append([]byte{chunk.RowSpace}, key...), Value: r.rows[key]})
	}
	for _, record := range r.records {
		pairs = append(pairs, storage.Record{Key: append([]byte{chunk.RecordSpace}, record.Key...), Value: record.Value})
	}
	return &exporter{replica: r, isDamaged: r.getDefects() != nil, pairs: pairs}
}

func (e *exporter) ReadChunk(done func([]byte, bool, error)) {
	data := chunk.Begin()
	targetBytes := cmp.Or(e.replica.handle.options.ChunkBytes, chunk.TargetBytes)
	for ; len(e.pairs) > 0 && len(data) <= targetBytes; e.pairs = e.pairs[1:] {
		data = chunk.AppendPair(data, e.pairs[0].Key, e.pairs[0].Value)
	}
	isLast, handle := len(e.pairs) == 0, e.replica.handle
	if isLast && e.isDamaged {
		e.replica.failRead(func(err error) { done(nil, false, err) })
		return
	}
	handle.submitOperation(&handle.readQueue, func() { done(chunk.AppendChecksum(data), isLast, nil) })
}

func (e *exporter) Close() {}

// importer implements storage.Import.
type importer struct {
	replica *replica
	decoder chunk.Decoder
	content content
}

func (r *replica) OpenImport() storage.Import {
	return &importer{replica: r, content: content{}.clone()}
}

func (i *importer) WriteChunk(data []byte, done func(error)) {
	err := i.decoder.Decode(data, func(key, value []byte) {
		if key[0] == chunk.RowSpace {
			i.content.rows[string(key[1:])] = value
		} else {
			i.content.records = append(i.content.records, storage.Record{Key: key[1:], Value: value})
		}
	})
	handle := i.replica.handle
	handle.submitOperation(&handle.readQueue, func() { done(err) })
}

func (i *importer) Commit(metadata []byte, done func(error)) {
	if disk := i.replica.handle.disk; disk.failingImportCount > 0 {
		disk.failingImportCount--
		i.replica.handle.submitOperation(&i.replica.handle.readQueue, func() { done(storage.ErrCorrupt) })
		return
	}
	i.replica.replaceContent(i.content, metadata, func() { done(nil) })
}

func (i *importer) Abort() {}
