package rowstore

import (
	"errors"
	"io/fs"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/storage/valuefile"
)

// valueRegistry knows the value files of each shard, and deletes those that no shard or view needs. It is safe for concurrent use.
//
// A file is added before the ingestion of its first pointer, and removed after that which hides its last.
// So at any instant a shard's files include all that the database points to.
type valueRegistry struct {
	directory  directory
	lastNumber atomic.Uint64
	// unconverted maps each shard that may have unescaped values to its shardMetadata at start-up. After Open, all of them are damaged.
	unconverted sync.Map

	// mutex is never held during I/O, because event loops take it.
	mutex  sync.Mutex
	shards map[model.ShardID][]valuefile.Info
	// referenceCounts counts, by file number, the shard and its views.
	referenceCounts map[uint64]int
	// lengths has the same keys.
	lengths map[uint64]int64
	// descriptors has up to maxDescriptorCount of these files.
	descriptors        map[descriptorKey]*sharedFile
	maxDescriptorCount int
}

func (r *valueRegistry) isUnconverted(shard model.ShardID) bool {
	_, isFound := r.unconverted.Load(shard)
	return isFound
}

// addFiles adds files, or updates their lengths.
func (r *valueRegistry) addFiles(files ...valuefile.Info) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, added := range files {
		r.lengths[added.Number] = added.Length
		known := r.shards[added.Shard]
		if index := slices.IndexFunc(known, func(file valuefile.Info) bool { return file.Number == added.Number }); index >= 0 {
			known[index] = added
		} else {
			r.shards[added.Shard] = append(known, added)
			r.referenceCounts[added.Number]++
		}
	}
}

// removeFiles removes the files of shard that are not in retained.
func (r *valueRegistry) removeFiles(shard model.ShardID, retained []valuefile.Info) error {
	r.mutex.Lock()
	removed := slices.DeleteFunc(r.shards[shard], func(file valuefile.Info) bool { return slices.Contains(retained, file) })
	r.shards[shard] = slices.Clone(retained)
	r.mutex.Unlock()
	return r.unpinFiles(removed)
}

func (r *valueRegistry) listFiles(shard model.ShardID) []valuefile.Info {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return slices.Clone(r.shards[shard])
}

func (r *valueRegistry) listAllFiles() (files []valuefile.Info) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, known := range r.shards {
		files = append(files, known...)
	}
	return files
}

// sumDiskBytes includes the files that only views need.
func (r *valueRegistry) sumDiskBytes() (byteCount int64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, length := range r.lengths {
		byteCount += length
	}
	return byteCount
}

// pinFiles keeps all files that an iterator from openIterator can point to, until unpinFiles.
func (r *valueRegistry) pinFiles(shard model.ShardID, openIterator func()) []valuefile.Info {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	openIterator()
	for _, file := range r.shards[shard] {
		r.referenceCounts[file.Number]++
	}
	return slices.Clone(r.shards[shard])
}

func (r *valueRegistry) unpinFiles(files []valuefile.Info) error {
	r.mutex.Lock()
	files = slices.DeleteFunc(files, func(file valuefile.Info) bool {
		if r.referenceCounts[file.Number]--; r.referenceCounts[file.Number] > 0 {
			return true
		}
		delete(r.referenceCounts, file.Number)
		delete(r.lengths, file.Number)
		return false
	})
	r.mutex.Unlock()
	return r.deleteFiles(files)
}

// deleteFiles need not be durable, because Open deletes the files that no shard lists.
func (r *valueRegistry) deleteFiles(files []valuefile.Info) error {
	r.closeDescriptors(files)
	for _, file := range files {
		if err := r.directory.fileSystem.Remove(r.directory.getPath(file.GetName())); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}

// adoptStoredFiles deletes the files that no shard lists. It keeps those of a shard whose list is unreadable, until an import.
func (r *valueRegistry) adoptStoredFiles(isListUnreadable func(model.ShardID) bool) error {
	names, err := r.directory.fileSystem.List(r.directory.path)
	var unlisted []valuefile.Info
	for _, name := range names {
		switch file, isValueFile := valuefile.ParseName(name); {
		case !isValueFile || r.referenceCounts[file.Number] > 0:
		case isListUnreadable(file.Shard):
			r.addFiles(file)
		default:
			unlisted = append(unlisted, file)
		}
	}
	for _, file := range slices.Concat(unlisted, r.listAllFiles()) {
		r.lastNumber.Store(max(r.lastNumber.Load(), file.Number))
	}
	return errors.Join(err, r.deleteFiles(unlisted))
}
