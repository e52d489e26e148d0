package rowstore

import "github.com/edgechase/edgechase/internal/storage/chunk"

// MeasureBytes reports the size on disk. It counts tables that it cannot read as empty, and leaves their damage to the scrub.
func (r *replica) MeasureBytes(done func(byteCount int64)) {
	var byteCount int64
	r.handle.runOffLoop(func() error {
		tableBytes, _ := r.store.database.EstimateDiskUsage(makeKey(r.shard, chunk.RowSpace, nil), makeKey(r.shard, metadataSpace, nil))
		byteCount = int64(tableBytes)
		for _, file := range r.store.values.listFiles(r.shard) {
			byteCount += file.Length
		}
		return nil
	}, func() { done(byteCount) })
}
