package rowstore

import (
	"errors"
	"slices"

	"github.com/edgechase/edgechase/internal/storage"
	"github.com/edgechase/edgechase/internal/storage/chunk"
	"github.com/edgechase/edgechase/internal/storage/diskio"
	"github.com/edgechase/edgechase/internal/storage/valuefile"
)

// exporter implements storage.Export. It reads each file once, from start to end: first the value files, whose blocks
// it passes on as they are, and then the tables. Those are merged, because Pebble ingests no table with sequence numbers.
type exporter struct {
	*view
	// chunkCapacity allows for the last block or row of a chunk. A small shard gets no large buffer.
	chunkCapacity int
	// These belong to view.mutex. The next block is at offset of valueFiles[fileIndex], and view.blocks is nil or reads that file.
	fileIndex int
	offset    int64
}

func (r *replica) OpenExport() storage.Export {
	opened := &exporter{view: r.openView(makeKey(r.shard, chunk.RowSpace, nil), makeKey(r.shard, metadataSpace, nil))}
	slices.SortFunc(opened.valueFiles, compareFileNumbers)
	const slackBytes = 32 << 10
	opened.chunkCapacity = int(min(sumLengths(opened.valueFiles), chunk.TargetBytes)) + slackBytes
	return opened
}

func (e *exporter) ReadChunk(done func([]byte, bool, error)) {
	var data []byte
	var isLast bool
	var readError error
	e.replica.handle.runOffLoop(func() (fatalError error) {
		var err error
		data, isLast, err = e.readChunk()
		readError, fatalError = e.source.classifyError(err)
		return fatalError
	}, func() { done(data, isLast && readError == nil, readError) })
}

func (e *exporter) readChunk() (data []byte, isLast bool, err error) {
	if e.isUnconverted {
		return nil, false, errors.New("the encoding of the rows is unknown, because damage prevented their conversion")
	}
	e.replica.store.options.Scheduler.RecordCopy()
	data, err = e.appendParts(slices.Grow(chunk.Begin(), e.chunkCapacity))
	if err != nil || len(data) >= chunk.TargetBytes {
		return chunk.AppendChecksum(data), false, err
	}
	e.replica.store.scanSlots <- struct{}{}
	defer func() { <-e.replica.store.scanSlots }()
	hasMore, err := e.readPairs(false, func(cursor *rowCursor) (bool, error) {
		key := cursor.getKey()[shardPrefixBytes:]
		stored, err := cursor.getStored()
		if pointer, isPointer := valuefile.ParsePointer(stored); isPointer && key[0] == chunk.RowSpace {
			_, err = findPointedFile(e.valueFiles, pointer)
		}
		data = chunk.AppendPair(data, key, stored)
		return len(data) < chunk.TargetBytes, err
	})
	return chunk.AppendChecksum(data), !hasMore, err
}

// appendParts fills the chunk with verified blocks, as long as any remain.
func (e *exporter) appendParts(data []byte) (_ []byte, err error) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	for err == nil && e.iterator != nil && e.fileIndex < len(e.valueFiles) && len(data) < chunk.TargetBytes {
		part := valuefile.Part{File: e.valueFiles[e.fileIndex], Offset: e.offset}
		if e.blocks == nil {
			if e.blocks, err = e.replica.store.values.openBlockReader(part.File, diskio.CopyReads); err != nil {
				return data, err
			}
		}
		data = chunk.AppendPairInPlace(data, part.AppendKey([]byte{chunk.FileSpace}), func(data []byte) []byte {
			for start := len(data); err == nil && e.offset < part.File.Length && (len(data) == start || len(data) < chunk.TargetBytes); {
				data, err = e.blocks.AppendBlock(data, e.offset)
				e.offset = part.Offset + int64(len(data)-start)
			}
			return data
		})
		if e.offset == part.File.Length {
			err = errors.Join(err, e.closeBlocks())
			e.fileIndex, e.offset = e.fileIndex+1, 0
		}
	}
	return data, err
}

func (e *exporter) Close() { e.replica.store.startGoroutine(e.release) }

func (r *valueRegistry) openBlockReader(info valuefile.Info, mode diskio.ReadMode) (*valuefile.BlockReader, error) {
	file, err := r.openFile(info.Shard, descriptorKey{number: info.Number, mode: mode})
	if err != nil {
		return nil, err
	}
	return valuefile.NewBlockReader(file, info), nil
}
