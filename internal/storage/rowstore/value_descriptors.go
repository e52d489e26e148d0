package rowstore

import (
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/storage/diskio"
	"github.com/edgechase/edgechase/internal/storage/valuefile"
)

// descriptorKey identifies an open value file.
type descriptorKey struct {
	number uint64
	mode   diskio.ReadMode
}

// sharedFile is an open value file that its last user closes. The valueRegistry is one of them while it caches the file.
type sharedFile struct {
	vfs.File
	userCount atomic.Int64
}

// Close accepts a nil receiver.
func (f *sharedFile) Close() error {
	if f == nil || f.userCount.Add(-1) > 0 {
		return nil
	}
	return f.File.Close()
}

// makeOpener returns a function for valuefile.Reader.
func (r *valueRegistry) makeOpener(shard model.ShardID, mode diskio.ReadMode) func(number uint64) (valuefile.File, error) {
	return func(number uint64) (valuefile.File, error) { return r.openFile(shard, descriptorKey{number, mode}) }
}

func (r *valueRegistry) newReader(shard model.ShardID) *valuefile.Reader {
	return &valuefile.Reader{OpenFile: r.makeOpener(shard, diskio.RowReads), RejectsEscapes: r.isUnconverted(shard)}
}

// openFile caches descriptors, because opening a file takes as much CPU time as the rest of a cache miss.
func (r *valueRegistry) openFile(shard model.ShardID, key descriptorKey) (valuefile.File, error) {
	r.mutex.Lock()
	if cached := r.descriptors[key]; cached != nil {
		cached.userCount.Add(1)
		r.mutex.Unlock()
		return cached, nil
	}
	r.mutex.Unlock()
	file, err := r.directory.fileSystem.Open(r.directory.getPath(valuefile.Info{Shard: shard, Number: key.number}.GetName()), vfs.RandomReadsOption, key.mode)
	if err != nil {
		return nil, err
	}
	opened := &sharedFile{File: file}
	opened.userCount.Add(1)
	_ = r.cacheDescriptor(key, opened).Close() // Closing a read-only file loses nothing.
	return opened, nil
}

// cacheDescriptor returns the file that it has evicted at random, or nil. It does not cache a deleted file, which would keep its space.
func (r *valueRegistry) cacheDescriptor(key descriptorKey, opened *sharedFile) (evicted *sharedFile) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.referenceCounts[key.number] == 0 || r.descriptors[key] != nil {
		return nil
	}
	if len(r.descriptors) >= r.maxDescriptorCount {
		for evictedKey, file := range r.descriptors {
			evicted = file
			delete(r.descriptors, evictedKey)
			break
		}
	}
	opened.userCount.Add(1)
	r.descriptors[key] = opened
	return evicted
}

// closeDescriptors removes files from the cache.
func (r *valueRegistry) closeDescriptors(files []valuefile.Info) {
	for _, file := range files {
		for mode := range diskio.ReadModeCount {
			key := descriptorKey{file.Number, mode}
			r.mutex.Lock()
			cached := r.descriptors[key]
			delete(r.descriptors, key)
			r.mutex.Unlock()
			_ = cached.Close() // Closing a read-only file loses nothing.
		}
	}
}
