package retainedlog

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/storage"
	"github.com/edgechase/edgechase/internal/storage/diskshare"
	"github.com/edgechase/edgechase/internal/storage/wal"
)

// A file ends at 1/filesPerLog of its log's size, within these bounds. It is the unit of truncation, and a read scans its block headers.
const (
	filesPerLog                = 8
	minFileBytes, maxFileBytes = 2 << 20, 32 << 20
)

var errNoSpace = errors.New("the volume has no space for retained entries")

type logFile struct {
	fileID
	sizeBytes int64
	// entryBytes is the size of the entries that this process has appended, before references and compression.
	entryBytes int64
}

// shardLog implements storage.RetainedLog.
type shardLog struct {
	store *Store
	shard model.ShardID
	post  func(func())

	files  []logFile // oldest first
	extent storage.RetainedExtent
	// isAppendable means that this process has written the last file, so that it has no torn end.
	isAppendable bool
	// isPoolUser means that segmentPool.userCount includes this log, and isTracked that the Raft log records the locations of its entries.
	allowsReferences, isPoolUser, isTracked bool
	// lastWrite is closed once all appends and deletions so far have ended. It is nil before the first.
	lastWrite chan struct{}
}

// recoverLog reads only the block headers of the last file. Damage to the others shows when they are read.
func (s *Store) recoverLog(ids []fileID) *shardLog {
	l := &shardLog{store: s}
	slices.SortFunc(ids, func(left, right fileID) int { return cmp.Compare(left.baseIndex, right.baseIndex) })
	// After a crash during the replacement of a log, the Raft log still has the entries of the new series.
	isOneSeries := !slices.ContainsFunc(ids, func(id fileID) bool { return id.series != ids[0].series })
	var files []logFile
	var last blockHeader
	for _, id := range slices.Backward(ids) {
		file := logFile{fileID: id}
		if info, err := s.fileSystem.Stat(s.getPath(id)); err == nil {
			file.sizeBytes = info.Size()
		}
		if files == nil && isOneSeries {
			_ = s.readFile(s.getPath(id), func(opened vfs.File) (err error) { // This ends in an error, at the end of the valid blocks.
				last, _, err = findBlock(opened, id, file.sizeBytes, math.MaxUint64)
				return err
			})
		}
		if last == (blockHeader{}) {
			s.removeFile(s.getPath(id))
		} else {
			files = append(files, file)
		}
	}
	slices.Reverse(files)
	l.setFiles(files, last.History, last.Last)
	return l
}

func (s *Store) readFile(path string, read func(vfs.File) error) error {
	opened, err := s.options.FileSystem.Open(path)
	if err != nil {
		return err
	}
	defer opened.Close()
	return read(opened)
}

func (l *shardLog) setFiles(files []logFile, history uint64, last storage.LogPosition) {
	var extent storage.RetainedExtent
	for _, file := range files {
		extent = storage.RetainedExtent{History: history, BaseIndex: files[0].baseIndex, Last: last, SizeBytes: extent.SizeBytes + file.sizeBytes}
	}
	l.store.sizeBytes.Add(extent.SizeBytes - l.extent.SizeBytes)
	l.store.logCount.Add(int64(min(len(files), 1) - min(len(l.files), 1)))
	l.files, l.extent = files, extent
	l.setPoolUser(slices.ContainsFunc(files, func(file logFile) bool { return file.firstSegment != 0 }))
}

// GetExtent divides the size of the segments equally among their users.
func (l *shardLog) GetExtent() storage.RetainedExtent {
	extent := l.extent
	if pool := &l.store.segments; l.isPoolUser && len(l.files) > 0 {
		extent.SizeBytes += pool.sizeBytes.Load() / pool.userCount.Load()
	}
	return extent
}

func (l *shardLog) FindBaseIndex(maxBytes int64) uint64 {
	excessBytes := l.extent.SizeBytes - min(maxBytes, l.store.getMaxLogBytes())
	expiredCount := l.countExpiredFiles()
	for index, file := range l.files {
		if excessBytes <= 0 && index >= expiredCount {
			return file.baseIndex
		}
		excessBytes -= file.sizeBytes
	}
	return l.extent.Last.Index
}

func (l *shardLog) ComputeShare(totalBytes int64) int64 {
	l.store.segments.totalBytes.Store(totalBytes)
	return storage.ComputeRetainedShare(l.extent.SizeBytes, l.store.countShares(), l.store.sizeBytes.Load(), totalBytes)
}

// findFile returns the index in l.files of the file with the entry after baseIndex, or -1.
func (l *shardLog) findFile(baseIndex uint64) int {
	count, _ := slices.BinarySearchFunc(l.files, baseIndex+1, func(file logFile, index uint64) int { return cmp.Compare(file.baseIndex, index) })
	return count - 1
}

func (l *shardLog) Truncate(index uint64) {
	if index >= l.extent.Last.Index {
		l.dropFiles(len(l.files))
	} else {
		l.dropFiles(l.findFile(index))
	}
}

func (l *shardLog) dropFiles(count int) {
	if count <= 0 {
		return
	}
	dropped := l.files[:count]
	l.setFiles(l.files[count:], l.extent.History, l.extent.Last)
	l.startWrite(func() {
		for _, file := range dropped {
			l.store.removeFile(l.store.getPath(file.fileID))
		}
	})
}

func (l *shardLog) startWrite(write func()) {
	previous, next := l.lastWrite, make(chan struct{})
	l.lastWrite = next
	l.store.goroutines.Go(func() {
		defer close(next)
		if previous != nil {
			<-previous
		}
		write()
	})
}

func (l *shardLog) Append(history uint64, entries storage.LogRange, done func(error)) {
	if history != l.extent.History || entries.Base != l.extent.Last {
		l.dropFiles(len(l.files))
	}
	keptCount, target := len(l.files), logFile{fileID: fileID{shard: l.shard, series: rand.Uint64(), baseIndex: entries.Base.Index}}
	var newest logFile
	if keptCount > 0 {
		newest = l.files[keptCount-1]
		target.series = newest.series
	}
	locations, firstSegment := l.planReferences(entries, newest.firstSegment)
	if target.firstSegment = firstSegment; keptCount > 0 && l.isAppendable && newest.firstSegment == firstSegment && !l.isFull(newest) {
		keptCount, target = keptCount-1, newest
	}
	l.setPoolUser(l.isPoolUser || firstSegment != 0)
	l.startWrite(func() {
		err := l.store.appendBlocks(&target, history, entries, locations)
		l.post(func() {
			l.isAppendable = true
			l.setFiles(append(l.files[:keptCount], target), history, entries.GetPosition(entries.GetLastIndex()))
			if err != nil {
				l.dropFiles(len(l.files))
			}
			done(err)
		})
	})
}

func (l *shardLog) isFull(file logFile) bool {
	return file.sizeBytes >= min(max(l.extent.SizeBytes/filesPerLog, minFileBytes), maxFileBytes) || file.firstSegment != 0 && file.entryBytes >= maxFileBytes
}

// appendBlocks durably adds entries to target, which it creates if that is empty.
func (s *Store) appendBlocks(target *logFile, history uint64, entries storage.LogRange, locations []wal.Location) (err error) {
	encoder := <-s.encoders
	defer func() { s.encoders <- encoder }()
	if s.maxSizeBytes.Load() <= 0 {
		return errNoSpace
	}
	isNew := target.sizeBytes == 0
	if isNew { // An operator may have deleted the directory to free space.
		if err := s.createDirectory(); err != nil {
			return err
		}
	}
	file, err := s.fileSystem.OpenReadWrite(s.getPath(target.fileID), writeCategory)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	for index := range entries.Entries {
		target.entryBytes += int64(len(entries.Entries[index].Data))
	}
	references := s.segments.makeReferences(entries, locations)
	for len(entries.Entries) > 0 {
		var block []byte
		block, entries = encoder.encodeBlock(target.fileID, history, entries, references, s.options.Scheduler)
		if _, err := file.WriteAt(block, target.sizeBytes); err != nil {
			return err
		}
		target.sizeBytes += int64(len(block))
	}
	if err := file.Sync(); err != nil || !isNew {
		return err
	}
	directory, err := s.fileSystem.OpenDir(s.options.Directory)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}

func (l *shardLog) Read(baseIndex uint64, done func(storage.LogRange, error)) {
	if baseIndex < l.extent.BaseIndex || baseIndex >= l.extent.Last.Index {
		err := fmt.Errorf("entry %d of shard %d is not retained", baseIndex+1, l.shard)
		l.store.goroutines.Go(func() { l.post(func() { done(storage.LogRange{}, err) }) })
		return
	}
	file := l.files[l.findFile(baseIndex)]
	l.store.goroutines.Go(func() {
		entries, err := l.store.readBlock(file, baseIndex)
		if err != nil {
			err = fmt.Errorf("%w: %s: %w", storage.ErrCorrupt, l.store.getPath(file.fileID), err)
		}
		l.post(func() { done(entries, err) })
	})
}

// readBlock returns the entries after baseIndex of the block that has the first of them.
func (s *Store) readBlock(file logFile, baseIndex uint64) (entries storage.LogRange, _ error) {
	s.readSlots <- struct{}{}
	defer func() { <-s.readSlots }()
	var references []reference
	err := s.readFile(s.getPath(file.fileID), func(opened vfs.File) error {
		header, offset, err := findBlock(opened, file.fileID, file.sizeBytes, baseIndex)
		frame := make([]byte, header.FrameBytes)
		if err == nil {
			err = s.readPieces(opened, frame, offset)
		}
		if err == nil {
			entries, references, err = decodeFrame(file.fileID, header, frame)
		}
		return err
	})
	if err == nil {
		entries = entries.SelectAfter(baseIndex)
		err = s.resolveReferences(file.shard, entries, references)
	}
	if err != nil {
		return storage.LogRange{}, err
	}
	return entries, nil
}

// readPieces fills data from offset on, in the turns of a replica copy.
func (s *Store) readPieces(file vfs.File, data []byte, offset int64) (err error) {
	for err == nil && len(data) > 0 {
		piece := data[:min(len(data), s.options.Scheduler.GetPieceBytes(diskshare.Copy))]
		err = s.options.Scheduler.RunPiece(s.closed, diskshare.Copy, func() (int, error) { return file.ReadAt(piece, offset) })
		data, offset = data[len(piece):], offset+int64(len(piece))
	}
	return err
}
