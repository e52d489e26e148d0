package rowstore

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/edgechase/edgechase/internal/storage"
	"github.com/edgechase/edgechase/internal/storage/chunk"
	"github.com/edgechase/edgechase/internal/storage/valuefile"
)

// maxImportFileBytes keeps later compactions of imported data small.
const maxImportFileBytes = 32 << 20

// An import leaves maxImportReserveBytes free, or 1/importReserveDivisor of a smaller disk.
const maxImportReserveBytes, importReserveDivisor = 256 << 20, 8

var errImportAborted = errors.New("import was aborted")

// importer implements storage.Import. It streams chunks to staged files.
type importer struct {
	replica *replica
	// hasEnded reports a call of Commit or Abort. It belongs to the loop, as does lastWrite.
	hasEnded bool
	// lastWrite is done when the last call of WriteChunk is.
	lastWrite *sync.WaitGroup
	// getDiskUsage is that of vfs.Default, except in tests.
	getDiskUsage func(directory string) (vfs.DiskUsage, error)

	mutex   sync.Mutex
	decoder chunk.Decoder
	// inputError rejects all further chunks.
	inputError error
	file       *stagedFile
	paths      []string
	// appender first writes the copies of the sender's value files, and then the large values that were in none.
	appender valueAppender
	// valueFiles excludes the head of appender.
	valueFiles []valuefile.Info
	// copies has the complete copies by the sender's file numbers. partialSource is the file whose copy is the head, if any.
	copies        map[uint64]valuefile.Info
	partialSource valuefile.Info
	key, pointer  []byte
}

func (r *replica) OpenImport() storage.Import {
	opened := &importer{
		replica: r, appender: valueAppender{store: r.store, shard: r.shard, category: importCategory},
		lastWrite: new(sync.WaitGroup), copies: map[uint64]valuefile.Info{}, getDiskUsage: vfs.Default.GetDiskUsage,
	}
	r.store.resources.Store(opened, nil)
	return opened
}

// prepareFile makes i.file an open file that is below the size limit.
func (i *importer) prepareFile() (err error) {
	if i.inputError != nil {
		return i.inputError
	}
	if full := i.file; full != nil {
		if full.writer.Raw().EstimatedSize() < maxImportFileBytes {
			return nil
		}
		i.file = nil
		if err := full.writer.Close(); err != nil {
			return err
		}
	}
	if i.file, err = i.replica.store.createStagedFile(importCategory); err == nil {
		i.paths = append(i.paths, i.file.path)
	}
	return err
}

func (i *importer) WriteChunk(data []byte, done func(error)) {
	var inputError error
	previous, current := i.lastWrite, new(sync.WaitGroup)
	current.Add(1)
	i.lastWrite = current
	i.replica.handle.runOffLoop(func() (err error) {
		previous.Wait()
		defer current.Done()
		i.mutex.Lock()
		defer i.mutex.Unlock()
		if i.inputError == nil {
			i.inputError = i.checkFreeSpace()
		}
		if i.inputError == nil {
			err = i.stageChunk(data)
		}
		inputError = i.inputError
		return err
	}, func() { done(inputError) })
}

// checkFreeSpace ends an import before the disk is full. Its write would then wait for the space that only its own files can free, and so would all other replicas.
func (i *importer) checkFreeSpace() error {
	usage, err := i.getDiskUsage(i.replica.store.options.Directory)
	if reserveBytes := min(maxImportReserveBytes, usage.TotalBytes/importReserveDivisor); err == nil && usage.AvailBytes < reserveBytes {
		return fmt.Errorf("%w: %d bytes are free, and %d must remain", storage.ErrNoSpace, usage.AvailBytes, reserveBytes)
	}
	return nil
}

// stageChunk returns I/O errors, and stores those of its input in i.inputError.
func (i *importer) stageChunk(data []byte) error {
	err := i.prepareFile()
	i.inputError = i.decoder.Decode(data, func(key, value []byte) {
		switch {
		case err != nil:
		case key[0] == chunk.FileSpace:
			err = i.stagePart(key[1:], value)
		default:
			err = i.stagePair(key, value)
		}
	})
	if errors.Is(err, valuefile.ErrInvalidPart) {
		i.inputError, err = err, nil
	}
	return err
}

func (i *importer) stagePart(key, blocks []byte) error {
	part, err := valuefile.ParsePart(key, blocks)
	if err == nil && i.appender.head == nil {
		i.partialSource, err = part.File, i.appender.createHead()
	}
	if err == nil {
		err = cmp.Or(i.checkPartialSource(part.File), i.appender.head.AddPart(part))
	}
	if err != nil || i.appender.head.Length < part.File.Length {
		return err
	}
	i.copies[part.File.Number], i.partialSource = i.appender.head.Info, valuefile.Info{}
	return i.finishValueFile()
}

func (i *importer) checkPartialSource(expected valuefile.Info) error {
	if i.partialSource != expected {
		return fmt.Errorf("%w: the end of file %d is missing", valuefile.ErrInvalidPart, i.partialSource.Number)
	}
	return nil
}

// stagePair takes the key of a row or a record, with its key space.
func (i *importer) stagePair(key, stored []byte) error {
	i.key = append(appendShardPrefix(i.key[:0], i.replica.shard), key...)
	err := i.checkPartialSource(valuefile.Info{})
	if err == nil && key[0] == chunk.RowSpace {
		stored, err = i.convertValue(stored)
	}
	if err != nil {
		return err
	}
	return i.file.writer.Set(i.key, stored)
}

// convertValue returns this store's form of a value that has the sender's.
func (i *importer) convertValue(stored []byte) ([]byte, error) {
	pointer, isPointer := valuefile.ParsePointer(stored)
	if !isPointer {
		if i.appender.isHeadFull(i.valueFiles) {
			if err := i.finishValueFile(); err != nil {
				return nil, err
			}
		}
		return i.appender.storeValue(i.key, valuefile.UnescapeValue(stored))
	}
	copied := i.copies[pointer.FileNumber]
	if pointer.Offset >= copied.Length {
		return nil, fmt.Errorf("%w: offset %d of file %d is missing", valuefile.ErrInvalidPart, pointer.Offset, pointer.FileNumber)
	}
	pointer.FileNumber = copied.Number
	i.pointer = pointer.AppendTo(i.pointer[:0])
	return i.pointer, nil
}

func (i *importer) finishValueFile() error {
	head, err := i.appender.syncHead(true)
	i.valueFiles = append(i.valueFiles, head...)
	return err
}

func (i *importer) Commit(metadata []byte, done func(error)) {
	i.hasEnded = true
	imported := &commit{replica: i.replica, source: i, metadata: bytes.Clone(metadata)}
	imported.done = func() {
		if imported.readError == nil {
			i.replica.clearMemory()
		}
		done(imported.readError)
	}
	i.replica.store.queueCommit(imported)
}

func (i *importer) Abort() {
	if !i.hasEnded {
		i.hasEnded = true
		i.replica.store.startGoroutine(i.release)
	}
}

func (i *importer) release() (err error) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	store := i.replica.store
	store.resources.Delete(i)
	if i.file != nil {
		err = i.file.writer.Close()
	}
	err = errors.Join(err, store.removeStagedFiles(i.paths))
	if head := i.appender.head; head != nil {
		i.valueFiles = append(i.valueFiles, head.Info)
	}
	err = errors.Join(err, i.appender.closeHead(), store.values.deleteFiles(i.valueFiles))
	i.inputError, i.file, i.paths, i.valueFiles = errImportAborted, nil, nil, nil
	return err
}
