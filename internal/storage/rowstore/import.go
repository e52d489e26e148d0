package rowstore

import (
	"bytes"
	"errors"
	"sync"

	"github.com/edgechase/edgechase/internal/storage"
	"github.com/edgechase/edgechase/internal/storage/chunk"
	"github.com/edgechase/edgechase/internal/storage/valuefile"
)

// maxImportFileBytes keeps later compactions of imported data small.
const maxImportFileBytes = 32 << 20

var errImportAborted = errors.New("import was aborted")

// importer implements storage.Import. It streams chunks to staged files.
type importer struct {
	replica *replica
	// hasEnded reports a call of Commit or Abort. It belongs to the loop.
	hasEnded bool

	mutex   sync.Mutex
	decoder chunk.Decoder
	// inputError rejects all further chunks.
	inputError error
	file       *stagedFile
	paths      []string
	appender   valueAppender
	// valueFiles excludes the head of appender.
	valueFiles []valuefile.Info
}

func (r *replica) OpenImport() storage.Import {
	opened := &importer{replica: r, appender: valueAppender{store: r.store, shard: r.shard, category: importCategory}}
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
	data = bytes.Clone(data)
	var inputError error
	i.replica.handle.runOffLoop(func() (err error) {
		i.mutex.Lock()
		defer i.mutex.Unlock()
		if i.inputError == nil {
			err = i.stageChunk(data)
		}
		inputError = i.inputError
		return err
	}, func() { done(inputError) })
}

// stageChunk returns I/O errors, and stores decoding errors in i.inputError.
func (i *importer) stageChunk(data []byte) error {
	err := i.prepareFile()
	if err == nil && i.appender.isHeadFull(i.valueFiles) {
		err = i.finishValueFile()
	}
	databaseKey := appendShardPrefix(nil, i.replica.shard)
	i.inputError = i.decoder.Decode(data, func(key, value []byte) {
		databaseKey = append(databaseKey[:shardPrefixBytes], key...)
		if err == nil && key[0] == chunk.RowSpace {
			value, err = i.appender.storeValue(databaseKey, value)
		}
		if err == nil {
			err = i.file.writer.Set(databaseKey, value)
		}
	})
	return err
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
