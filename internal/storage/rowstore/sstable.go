package rowstore

import (
	"context"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/edgechase/edgechase/internal/base/model"
)

// stagedFile is an SSTable that is written for ingestion. It implements sink.
type stagedFile struct {
	path   string
	writer *sstable.Writer
}

func (s *Store) createStagedFile(category vfs.DiskWriteCategory) (*stagedFile, error) {
	fileSystem := s.pebbleOptions.FS
	path := fileSystem.PathJoin(s.stagingDirectory, fmt.Sprintf("%d.sst", s.stagedFileCount.Add(1)))
	file, err := fileSystem.Create(path, category)
	if err != nil {
		return nil, err
	}
	options := s.pebbleOptions.MakeWriterOptions(0, s.database.TableFormat())
	return &stagedFile{path: path, writer: sstable.NewWriter(objstorageprovider.NewFileWritable(file), options)}, nil
}

func (f *stagedFile) DeleteRange(start, end []byte, _ *pebble.WriteOptions) error {
	return f.writer.DeleteRange(start, end)
}

func (f *stagedFile) Set(key, value []byte, _ *pebble.WriteOptions) error {
	return f.writer.Set(key, value)
}

func (f *stagedFile) Delete(key []byte, _ *pebble.WriteOptions) error { return f.writer.Delete(key) }

// readTable passes read a reader of file, and closes file.
func readTable(ctx context.Context, file vfs.File, options sstable.ReaderOptions, read func(*sstable.Reader) error) error {
	readable, err := sstable.NewSimpleReadable(file)
	if err != nil {
		return errors.Join(err, file.Close())
	}
	reader, err := sstable.NewReader(ctx, readable, options)
	if err != nil {
		return errors.Join(err, file.Close())
	}
	return errors.Join(read(reader), reader.Close())
}

// ReadTableShard returns the shard of the SSTable at path, for fault injection.
func ReadTableShard(path string) (shard model.ShardID, err error) {
	file, err := vfs.Default.Open(path)
	if err != nil {
		return 0, err
	}
	err = readTable(context.Background(), file, sstable.ReaderOptions{}, func(reader *sstable.Reader) error {
		iterator, err := reader.NewIter(sstable.NoTransforms, nil, nil, sstable.AssertNoBlobHandles)
		if err != nil {
			return err
		}
		first := iterator.First()
		if first == nil {
			return errors.Join(fmt.Errorf("table %s has no readable key", path), iterator.Close())
		}
		shard = parseShard(first.K.UserKey)
		return iterator.Close()
	})
	return shard, err
}
