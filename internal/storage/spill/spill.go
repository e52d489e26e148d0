// Package spill keeps data that exceeds a memory budget in temporary files. They do not outlive the process.
package spill

import (
	"errors"
	"fmt"
	"os"
	"strconv"
	"sync"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/edgechase/edgechase/internal/storage/diskio"
)

// maxOperationCount concurrent writes, and as many other operations, keep the queue of the disk short for the logs.
const maxOperationCount = 2

// Store is safe for concurrent use.
type Store struct {
	fileSystem            vfs.FS
	directory             string
	lastNumber, usedBytes atomic.Int64
	writerSlots           chan struct{}
	readerSlots           chan struct{}
}

// Open deletes the files of an earlier run from directory. The first write creates that directory.
func Open(fileSystem vfs.FS, directory string) (*Store, error) {
	s := &Store{
		fileSystem: fileSystem, directory: directory,
		writerSlots: make(chan struct{}, maxOperationCount), readerSlots: make(chan struct{}, maxOperationCount),
	}
	return s, s.DeleteFiles()
}

// DeleteFiles deletes the store's directory.
func (s *Store) DeleteFiles() error { return s.fileSystem.RemoveAll(s.directory) }

// File is the data of one Write. Its methods do not block.
type File struct {
	store     *Store
	path      string
	post      func(callback func())
	byteCount int
	isDeleted atomic.Bool

	// writing guards checksum and err.
	writing  sync.WaitGroup
	checksum uint64
	err      error
}

// Write does not block. It retains data until it passes done to post.
func (s *Store) Write(data []byte, post func(callback func()), done func(error)) *File {
	f := &File{store: s, path: s.fileSystem.PathJoin(s.directory, strconv.FormatInt(s.lastNumber.Add(1), 10)), post: post, byteCount: len(data)}
	f.writing.Go(func() {
		s.writerSlots <- struct{}{}
		f.err = f.writeData(data)
		<-s.writerSlots
		post(func() { done(f.err) })
	})
	return f
}

// writeData leaves at least as much of the disk free as the store uses.
func (f *File) writeData(data []byte) error {
	fileSystem, usedBytes := f.store.fileSystem, f.store.usedBytes.Add(f.getDiskBytes())
	if f.isDeleted.Load() {
		return os.ErrClosed
	}
	if err := fileSystem.MkdirAll(f.store.directory, 0o700); err != nil {
		return err
	}
	usage, err := fileSystem.GetDiskUsage(f.store.directory)
	if err != nil {
		return err
	}
	if freeBytes := int64(usage.AvailBytes) - f.getDiskBytes(); usedBytes > freeBytes {
		return fmt.Errorf("temporary files of %d bytes would exceed the %d bytes that remain free", usedBytes, freeBytes)
	}
	file, err := fileSystem.Create(f.path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	f.checksum = xxhash.Sum64(data)
	_, err = file.Write(data)
	return errors.Join(err, file.Close())
}

func (f *File) getDiskBytes() int64 { return int64(f.byteCount + diskio.BlockBytes) }

// Read posts done with the written data, after the end of the write.
func (f *File) Read(done func(data []byte, err error)) { f.ReadRange(0, f.byteCount, done) }

// ReadRange is Read for byteCount bytes at offset. It detects damage only if that is the whole file.
func (f *File) ReadRange(offset, byteCount int, done func(data []byte, err error)) {
	go func() {
		f.writing.Wait()
		f.store.readerSlots <- struct{}{}
		data, err := f.readData(offset, byteCount)
		<-f.store.readerSlots
		f.post(func() { done(data, err) })
	}()
}

func (f *File) readData(offset, byteCount int) ([]byte, error) {
	if f.err != nil {
		return nil, f.err
	}
	file, err := f.store.fileSystem.Open(f.path)
	if err != nil {
		return nil, err
	}
	data := make([]byte, byteCount)
	if _, err = file.ReadAt(data, int64(offset)); err == nil && byteCount == f.byteCount && xxhash.Sum64(data) != f.checksum {
		err = fmt.Errorf("checksum mismatch in %s", f.path)
	}
	return data, errors.Join(err, file.Close())
}

// Delete must be called exactly once. A Read that is in progress may fail.
func (f *File) Delete() {
	f.isDeleted.Store(true)
	go func() {
		f.writing.Wait()
		f.store.readerSlots <- struct{}{}
		_ = f.store.fileSystem.Remove(f.path) // It may not exist. The next Open deletes any that remains.
		<-f.store.readerSlots
		f.store.usedBytes.Add(-f.getDiskBytes())
	}()
}
