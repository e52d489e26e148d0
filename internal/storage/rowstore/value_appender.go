package rowstore

import (
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/storage/valuefile"
)

const (
	// A value file ends at 1/valueFileDivisor of its shard's files. Space is reclaimed a file at a time, and each takes a descriptor in a scan.
	valueFileDivisor  = 16
	minValueFileBytes = 1 << 20
	// maxValueFileBytes takes a minute to scrub, which a restart repeats.
	maxValueFileBytes = 256 << 20
)

// valueAppender writes the large values of one shard's checkpoints, or of one import.
type valueAppender struct {
	store    *Store
	shard    model.ShardID
	category vfs.DiskWriteCategory
	// isRelocator quarters the least size of a file. Its head fills slowly, and no sweep measures it until it ends.
	isRelocator bool
	// head is nil, or the file that receives values. It is never one from before a restart, whose end may be torn.
	head   *valuefile.Writer
	stored []byte
}

// storeValue returns the form of value for the database, valid until the next call. key is a database key.
func (a *valueAppender) storeValue(key, value []byte) ([]byte, error) {
	if len(value) < valuefile.MinValueBytes {
		return valuefile.EscapeValue(value), nil
	}
	if a.head == nil {
		if err := a.createHead(); err != nil {
			return nil, err
		}
	}
	pointer, err := a.head.AddValue(key[keyPrefixBytes:], value)
	a.stored = pointer.AppendTo(a.stored[:0])
	return a.stored, err
}

// createHead leaves the sync of the directory to the ingestion of the first pointer, which links its tables there.
func (a *valueAppender) createHead() error {
	directory, info := a.store.directory, valuefile.Info{Shard: a.shard, Number: a.store.values.lastNumber.Add(1)}
	file, err := directory.fileSystem.Create(directory.getPath(info.GetName()), a.category)
	if err == nil {
		a.head = valuefile.NewWriter(file, info, a.store.options.Scheduler.AppendFrame)
	}
	return err
}

func (a *valueAppender) isHead(file valuefile.Info) bool {
	return a.head != nil && a.head.Number == file.Number
}

// isHeadFull takes the other files of the shard.
func (a *valueAppender) isHeadFull(files []valuefile.Info) bool {
	minBytes := a.store.minValueFileBytes
	if a.isRelocator {
		minBytes /= 4
	}
	return a.head != nil && a.head.Length >= max(min(sumLengths(files)/valueFileDivisor, maxValueFileBytes), minBytes)
}

// syncHead makes all stored values durable, and returns their file if there is one. With isLast, later values go to a new file.
func (a *valueAppender) syncHead(isLast bool) ([]valuefile.Info, error) {
	head := a.head
	if head == nil {
		return nil, nil
	}
	err := head.Sync()
	if isLast {
		err = errors.Join(err, a.closeHead())
	}
	return []valuefile.Info{head.Info}, err
}

func (a *valueAppender) closeHead() error {
	head := a.head
	if a.head = nil; head == nil {
		return nil
	}
	return head.Close()
}

func sumLengths(files []valuefile.Info) (byteCount int64) {
	for _, file := range files {
		byteCount += file.Length
	}
	return byteCount
}

func sumValueBytes(files []valuefile.Info) (byteCount int64) {
	for _, file := range files {
		byteCount += file.ValueBytes
	}
	return byteCount
}
