package rowstore

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/storage"
	"github.com/edgechase/edgechase/internal/storage/diskio"
	"github.com/edgechase/edgechase/internal/storage/valuefile"
)

const (
	// A batch ends at scanBatchBytes, or after maxSkippedRowCount rows of the tables, which take about 10 ms.
	scanBatchBytes, maxSkippedRowCount = 256 << 10, 32 << 10
	// scanBatchCount batches are read while the previous pages are transferred. They fill three pages of 1 MiB.
	scanBatchCount = 12
	// minLiveSetBytes is what a scan takes even if the memory for read-ahead is used up.
	minLiveSetBytes = 4 << 20

	liveEntryBytes = 8
	liveHashBits   = 24
)

// liveEntry identifies a live value of a file: the offset of its block, and then liveHashBits of the hash of its key.
type liveEntry uint64

func makeLiveEntry(offset int64, key []byte) liveEntry {
	return liveEntry(uint64(offset)<<liveHashBits | hashKey(key)&(1<<liveHashBits-1))
}

func (e liveEntry) getOffset() int64 { return int64(e >> liveHashBits) }

// unorderedScan implements storage.UnorderedScan. A pass reads the tables to find the live values of
// as many value files as its memory allows, and then reads each of those files from start to end.
type unorderedScan struct {
	view *rowView
	keys storage.KeyRange
	// minLiveSetBytes is the constant of that name, except in tests.
	minLiveSetBytes int

	// batches is closed after the last, and err is then the result. closed is closed by release.
	batches   chan model.RowList
	err       error
	closed    chan struct{}
	closeOnce sync.Once
	producer  sync.WaitGroup
	// unread is the rest of the batch that the last page has ended in. It belongs to pageMutex.
	unread    model.RowList
	pageMutex sync.Mutex

	// These belong to the producer.
	batch     model.RowList
	isStopped bool
	stored    *pebble.Iterator
	dirty     dirtyCursor
}

func (v *rowView) OpenUnorderedScan(keys storage.KeyRange) storage.UnorderedScan {
	opened := &unorderedScan{view: v, keys: keys, minLiveSetBytes: minLiveSetBytes, closed: make(chan struct{})}
	v.referenceCount++
	v.replica.store.resources.Store(opened, nil)
	return opened
}

func (s *unorderedScan) ReadPage(limit storage.PageLimit, done func(storage.RowPage, error)) {
	replica := s.view.replica
	if s.batches == nil {
		s.batches = make(chan model.RowList, scanBatchCount)
		s.producer.Go(s.produceBatches)
	}
	var page storage.RowPage
	var readError error
	replica.handle.runOffLoop(func() (fatalError error) {
		readError, fatalError = s.view.source.classifyError(s.fillPage(&page, limit))
		return fatalError
	}, func() { done(page, readError) })
}

// fillPage ends page early after a short batch, so that a page takes little time even if the scan finds no rows.
func (s *unorderedScan) fillPage(page *storage.RowPage, limit storage.PageLimit) error {
	s.pageMutex.Lock()
	defer s.pageMutex.Unlock()
	for isShort := false; ; {
		for key, value := range s.unread.ListRows {
			if !page.AddRow(key, value, limit) {
				return nil
			}
			s.unread = s.unread[model.ComputeRowBytes(len(key), len(value)):]
		}
		if isShort && len(s.batches) == 0 {
			page.HasMore = true
			return nil
		}
		var isOpen bool
		if s.unread, isOpen = <-s.batches; !isOpen {
			page.HasMore = s.isStopped
			return s.err
		}
		if isShort = len(s.unread) < scanBatchBytes; page.Rows == nil && !isShort {
			page.Rows = make(model.RowList, 0, min(limit.ByteCount, scanBatchCount*scanBatchBytes)+scanBatchBytes/8)
		}
	}
}

func (s *unorderedScan) Close() { s.view.replica.handle.runOffLoop(s.release, s.view.Close) }

func (s *unorderedScan) release() error {
	s.view.replica.store.resources.Delete(s)
	s.closeOnce.Do(func() { close(s.closed) })
	s.producer.Wait()
	return nil
}

// produceBatches holds one of Store.scanSlots, except while it waits for a reader.
func (s *unorderedScan) produceBatches() {
	slots := s.view.replica.store.scanSlots
	slots <- struct{}{}
	if s.err = s.listRows(); s.err == nil && len(s.batch) > 0 {
		s.sendBatch()
	}
	<-slots
	close(s.batches)
}

// addRow returns false once the scan is closed, as does sendBatch.
func (s *unorderedScan) addRow(key, value []byte) bool {
	if s.batch = s.batch.AppendRow(key, value); len(s.batch) < scanBatchBytes {
		return true
	}
	isOpen := s.sendBatch()
	s.batch = make(model.RowList, 0, scanBatchBytes+scanBatchBytes/8)
	return isOpen
}

func (s *unorderedScan) sendBatch() bool {
	store := s.view.replica.store
	<-store.scanSlots
	select {
	case s.batches <- s.batch:
	case <-s.closed:
		s.isStopped = true
	case <-store.closed:
		s.isStopped = true
	}
	store.scanSlots <- struct{}{}
	s.batch = nil
	return !s.isStopped
}

func (s *unorderedScan) listRows() (err error) {
	view, bounds := s.view, s.view.makeBounds(s.keys)
	view.mutex.Lock()
	s.dirty.runs = view.sortLayers(nil)
	s.stored, err = view.iterator.Clone(pebble.CloneOptions{IterOptions: &pebble.IterOptions{LowerBound: bounds.Start, UpperBound: bounds.End}})
	view.mutex.Unlock()
	if err != nil {
		return err
	}
	defer func() { _ = s.stored.Close() }() // Its error has been returned.
	for s.dirty.seekRange(s.keys); s.dirty.key != nil; s.dirty.advance() {
		if s.dirty.value.Exists && !s.addRow(s.dirty.key, s.dirty.value.Data) {
			return nil
		}
	}
	pass := scanPass{unorderedScan: s, isFirst: true}
	files := slices.SortedFunc(slices.Values(view.valueFiles), compareFileNumbers)
	for ; err == nil && !pass.isStopped && (pass.isFirst || len(files) > 0); pass.isFirst = false {
		pass.files = files
		err = pass.run()
		files = files[len(pass.files):]
	}
	return err
}

func compareFileNumbers(left, right valuefile.Info) int {
	return cmp.Compare(left.Number, right.Number)
}

// findPointedFile returns the index of the file of pointer in files, which are sorted by number.
func findPointedFile(files []valuefile.Info, pointer valuefile.Pointer) (int, error) {
	index, isFound := slices.BinarySearchFunc(files, valuefile.Info{Number: pointer.FileNumber}, compareFileNumbers)
	if !isFound || pointer.Offset >= files[index].Length {
		return 0, fmt.Errorf("a row points to offset %d of value file %d, which its shard does not have", pointer.Offset, pointer.FileNumber)
	}
	return index, nil
}

// scanPass returns the rows whose values are in files. The first also returns those with no value in any file.
type scanPass struct {
	*unorderedScan
	isFirst bool
	// files loses its last elements if their entries do not fit in memory. liveSets has the entries of each.
	files    []valuefile.Info
	liveSets [][]liveEntry
}

func (p *scanPass) run() error {
	store := p.view.replica.store
	reservedBytes := store.reserveReadAhead(int(sumValueBytes(p.files) / valuefile.MinValueBytes * liveEntryBytes))
	usedBytes, err := p.readTables(max(reservedBytes, p.minLiveSetBytes))
	store.readAheadBytes.Add(int64(usedBytes - reservedBytes))
	defer store.readAheadBytes.Add(int64(-usedBytes))
	for index := 0; index < len(p.files) && err == nil && !p.isStopped; index++ {
		err = p.readFile(p.files[index], p.liveSets[index])
		p.liveSets[index] = nil
	}
	return err
}

// readTables fills liveSets with about maxBytes, or with all entries of the first file.
func (p *scanPass) readTables(maxBytes int) (usedBytes int, _ error) {
	inline, allFiles := valuefile.Reader{RejectsEscapes: p.view.isUnconverted}, p.files
	p.liveSets = make([][]liveEntry, len(p.files))
	p.dirty.seekRange(p.keys)
	for rowCount, isValid := 1, p.stored.First(); isValid && !p.isStopped; rowCount, isValid = rowCount+1, p.stored.Next() {
		if rowCount%maxSkippedRowCount == 0 && !p.sendBatch() {
			break
		}
		key := p.stored.Key()[keyPrefixBytes:]
		for p.dirty.key != nil && bytes.Compare(p.dirty.key, key) < 0 {
			p.dirty.advance()
		}
		stored, err := p.stored.ValueAndErr()
		pointer, isPointer := valuefile.ParsePointer(stored)
		switch {
		case err != nil, p.dirty.key != nil && bytes.Equal(p.dirty.key, key):
		case !isPointer && p.isFirst:
			if stored, err = inline.ResolveValue(key, stored); err == nil {
				p.addRow(key, stored)
			}
		case isPointer && (p.isFirst || pointer.FileNumber >= allFiles[0].Number):
			var index int
			if index, err = findPointedFile(allFiles, pointer); err == nil && index < len(p.files) {
				usedBytes = p.addEntry(index, makeLiveEntry(pointer.Offset, key), usedBytes, maxBytes)
			}
		}
		if err != nil {
			return usedBytes, err
		}
	}
	return usedBytes, p.stored.Error()
}

// addEntry returns the new usedBytes.
func (p *scanPass) addEntry(fileIndex int, entry liveEntry, usedBytes, maxBytes int) int {
	usedBytes -= liveEntryBytes * cap(p.liveSets[fileIndex])
	p.liveSets[fileIndex] = append(p.liveSets[fileIndex], entry)
	usedBytes += liveEntryBytes * cap(p.liveSets[fileIndex])
	for last := len(p.files) - 1; usedBytes > maxBytes && last > 0; last-- {
		usedBytes -= liveEntryBytes * cap(p.liveSets[last])
		p.files, p.liveSets[last] = p.files[:last], nil
	}
	return usedBytes
}

func (p *scanPass) readFile(info valuefile.Info, entries []liveEntry) error {
	if len(entries) == 0 {
		return nil
	}
	blocks, err := p.view.replica.store.values.openBlockReader(info, diskio.CopyReads)
	if err != nil {
		return err
	}
	defer func() { _ = blocks.Close() }() // Closing a read-only file loses nothing.
	slices.Sort(entries)
	var rows []storage.Record
	for len(entries) > 0 {
		address, count := valuefile.BlockAddress{FileNumber: info.Number, Offset: entries[0].getOffset()}, 1
		for count < len(entries) && entries[count].getOffset() == address.Offset {
			count++
		}
		if rows, err = p.readLiveRows(rows[:0], blocks, address, entries[:count]); err != nil {
			return err
		}
		for _, row := range rows {
			if !p.addRow(row.Key, row.Value) {
				return nil
			}
		}
		entries = entries[count:]
	}
	return nil
}

// readLiveRows appends one row of the block at address for each of entries.
func (p *scanPass) readLiveRows(
	rows []storage.Record, blocks *valuefile.BlockReader, address valuefile.BlockAddress, entries []liveEntry,
) ([]storage.Record, error) {
	pairs, err := blocks.ReadPairs(address.Offset)
	if err != nil {
		return nil, err
	}
	for key, value := range pairs {
		if slices.Contains(entries, makeLiveEntry(address.Offset, key)) {
			rows = append(rows, storage.Record{Key: key, Value: value})
		}
	}
	if len(rows) > len(entries) { // A dead value has the hash of a live one.
		rows = slices.DeleteFunc(rows, func(row storage.Record) bool { return !p.isLive(row.Key, address) })
	}
	if len(rows) != len(entries) {
		return nil, cmp.Or(p.stored.Error(),
			fmt.Errorf("value file %d has %d live values at offset %d, expected %d", address.FileNumber, len(rows), address.Offset, len(entries)))
	}
	return rows, nil
}

// isLive reports whether the value of the row key is in the block at address. An error makes it false.
func (p *scanPass) isLive(key []byte, address valuefile.BlockAddress) bool {
	keys := storage.KeyRange{Start: key, End: slices.Concat(key, []byte{0})}
	databaseKey := p.view.makeBounds(keys).Start
	if p.dirty.seekRange(keys); p.dirty.key != nil || p.stored.Error() != nil || !p.stored.SeekGE(databaseKey) {
		return false
	}
	stored, _ := p.stored.ValueAndErr()
	pointer, isPointer := valuefile.ParsePointer(stored)
	return isPointer && pointer.BlockAddress == address && bytes.Equal(p.stored.Key(), databaseKey)
}
