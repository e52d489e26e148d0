package valuefile

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/edgechase/edgechase/internal/base/bufferpool"
)

const (
	// maxExtentBytes is the largest transfer that a cloud volume counts as one operation.
	maxExtentBytes = 256 << 10
	// maxGapBytes of unneeded blocks cost less than another operation.
	maxGapBytes = 16 << 10

	// maxParallelDecodings keeps batches from occupying the cores of the event loops.
	maxParallelDecodings = 2

	// pageBytes lets batches of all sizes reuse each other's memory.
	pageBytes = 256 << 10

	// BatchBytesPerValue is the approximate memory of a value in a Batch, without its key and content.
	BatchBytesPerValue = 128
)

// ReadPool is what all batches of a node share.
type ReadPool struct {
	readSlots, decodingSlots chan struct{}
	readers                  sync.Pool
}

// NewReadPool returns an idle pool. maxParallelReads bounds its buffers and descriptors; the disk's scheduler decides how many are in flight.
func NewReadPool(maxParallelReads int) *ReadPool {
	return &ReadPool{
		readSlots: make(chan struct{}, maxParallelReads), decodingSlots: make(chan struct{}, maxParallelDecodings),
		readers: sync.Pool{New: func() any { return new(Reader) }},
	}
}

// Batch reads many values in parallel, and those of neighboring blocks with one operation. One goroutine uses it.
//
// Each checkpoint writes its values in key order. So consecutive rows of a shard lie in many
// files, but a long range of rows has one contiguous extent for each checkpoint.
type Batch struct {
	pool     *ReadPool
	openFile func(number uint64) (File, error)
	requests []request
	// pages have the values of all requests, in their order.
	pages [][]byte
	// extents are ordered by their first request, so the caller can use values while later ones are read.
	extents []*extent
	// nextIndex is that of the first extent that no worker has taken.
	nextIndex atomic.Int64
	workers   sync.WaitGroup
}

type request struct {
	Pointer
	key, value []byte
	extent     *extent
	err        error
}

// extent is the part of a file that one operation reads.
type extent struct {
	start     BlockAddress
	endOffset int64
	// requests are ordered by offset.
	requests []*request
	isQueued bool
	finished sync.WaitGroup
}

// NewBatch returns an empty Batch. openFile must be safe for concurrent use.
func NewBatch(pool *ReadPool, openFile func(number uint64) (File, error)) *Batch {
	const initialRequestCount = 32
	return &Batch{pool: pool, openFile: openFile, requests: make([]request, 0, initialRequestCount)}
}

// AddValue returns the argument for WaitForValue. It retains key, and must precede Start.
func (b *Batch) AddValue(key []byte, pointer Pointer) (index int) {
	if last := len(b.pages) - 1; last < 0 || len(b.pages[last])+pointer.ValueBytes > cap(b.pages[last]) {
		b.pages = append(b.pages, bufferpool.Allocate(max(pointer.ValueBytes, pageBytes))[:0])
	}
	page := &b.pages[len(b.pages)-1]
	start, end := len(*page), len(*page)+pointer.ValueBytes
	*page = (*page)[:end]
	b.requests = append(b.requests, request{Pointer: pointer, key: key, value: (*page)[start:end:end]})
	return len(b.requests) - 1
}

// Start begins the reads. It completes a single one itself, which costs less than a goroutine.
func (b *Batch) Start() {
	if b.planExtents(); len(b.extents) == 1 {
		b.readExtents()
		return
	}
	for range min(len(b.extents), cap(b.pool.readSlots)) {
		b.workers.Go(b.readExtents)
	}
}

func (b *Batch) planExtents() {
	sorted := make([]*request, len(b.requests))
	for index := range b.requests {
		sorted[index] = &b.requests[index]
	}
	slices.SortFunc(sorted, func(left, right *request) int {
		return cmp.Or(cmp.Compare(left.FileNumber, right.FileNumber), cmp.Compare(left.Offset, right.Offset))
	})
	var last *extent
	for index, next := range sorted {
		endOffset := next.Offset + int64(computeBlockBound(next.computeContentBound(next.key)))
		if last == nil || next.FileNumber != last.start.FileNumber || next.Offset > last.endOffset+maxGapBytes ||
			endOffset > max(last.start.Offset+maxExtentBytes, last.endOffset) {
			last = &extent{start: next.BlockAddress, requests: sorted[index:index]}
		}
		next.extent, last.endOffset, last.requests = last, max(last.endOffset, endOffset), last.requests[:len(last.requests)+1]
	}
	for index := range b.requests {
		if needed := b.requests[index].extent; !needed.isQueued {
			needed.isQueued, b.extents = true, append(b.extents, needed)
			needed.finished.Add(1)
		}
	}
}

func (b *Batch) readExtents() {
	for hasMore := true; hasMore; {
		b.pool.readSlots <- struct{}{}
		index := b.nextIndex.Add(1) - 1
		if hasMore = index < int64(len(b.extents)); hasMore {
			b.readExtent(b.extents[index])
		}
		<-b.pool.readSlots
	}
}

func (b *Batch) readExtent(source *extent) {
	defer source.finished.Done()
	reader, _ := b.pool.readers.Get().(*Reader)
	defer b.pool.readers.Put(reader)
	reader.OpenFile = b.openFile
	readError := reader.readBytes(source.start, int(source.endOffset-source.start.Offset))
	b.pool.decodingSlots <- struct{}{}
	defer func() { <-b.pool.decodingSlots }()
	var content []byte
	var blockError error
	for index, next := range source.requests {
		if index == 0 || next.Offset != source.requests[index-1].Offset {
			block := reader.encoded[min(int(next.Offset-source.start.Offset), len(reader.encoded)):]
			content, blockError = reader.decodeBlock(block, next.BlockAddress, readError)
		}
		if next.err = blockError; blockError == nil {
			var value []byte
			value, next.err = next.findValue(content, next.key)
			copy(next.value, value)
		}
	}
}

// WaitForValue returns a value, which is valid until Close.
func (b *Batch) WaitForValue(index int) ([]byte, error) {
	awaited := &b.requests[index]
	if awaited.extent.finished.Wait(); awaited.err != nil {
		return nil, awaited.err
	}
	return awaited.value, nil
}

// Close cancels the reads that have not begun, and waits for the others.
func (b *Batch) Close() {
	b.nextIndex.Store(int64(len(b.extents)))
	b.workers.Wait()
	for _, page := range b.pages {
		bufferpool.Release(page)
	}
	b.pages = nil
}
