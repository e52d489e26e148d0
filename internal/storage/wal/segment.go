package wal

import (
	"os"

	"github.com/edgechase/edgechase/internal/storage/diskio"
)

// maxRetainedBufferBytes bounds the buffers that are kept between writes. It exceeds the batches
// of a busy node, whose event loops would otherwise grow a new buffer for each, under Log.mutex.
const maxRetainedBufferBytes = 8 << 20

// device performs the log's durable writes.
type device struct {
	diskio.Monitor
	scheduler *diskio.Scheduler
	// write is writeDurably, except in fault tests.
	write func(file *os.File, blocks []byte, offset int64) error
}

// writeBlocks repeats the whole write while the disk is full, so it never depends on
// what a failed attempt left in the page cache.
func (d *device) writeBlocks(file *os.File, blocks []byte, offset int64) error {
	return d.RetryWhileFull(func() error {
		return d.scheduler.RunLogSync(len(blocks), func() error { return d.write(file, blocks, offset) })
	})
}

// segment is a file that is open for appending.
type segment struct {
	segmentHeader
	file *os.File
	// length is the offset of the next batch.
	length int64
	// tail is an aligned buffer that holds the used part of the last block.
	tail []byte
}

// reserveTail makes the capacity of s.tail sufficient for size more bytes.
func (s *segment) reserveTail(size int) {
	size += len(s.tail)
	if size > cap(s.tail) || cap(s.tail) > max(4*size, maxRetainedBufferBytes) {
		s.tail = append(diskio.AllocateBlocks(size + size/2)[:0], s.tail...)
	}
}

// appendBatch durably appends next.
func (s *segment) appendBatch(device *device, next batch) error {
	s.reserveTail(batchHeaderBytes + len(next.records))
	return s.writeTail(device, next.appendTo(s.tail, s.salt))
}

// writeTail writes data, which extends s.tail within its capacity, padded with zeros to whole blocks.
func (s *segment) writeTail(device *device, data []byte) error {
	offset := s.length - int64(len(s.tail))
	blocks := data[:diskio.RoundUpToBlock(len(data))]
	clear(blocks[len(data):])
	if err := device.writeBlocks(s.file, blocks, offset); err != nil {
		return err
	}
	s.length = offset + int64(len(data))
	s.tail = append(s.tail[:0], data[len(data)-len(data)%diskio.BlockBytes:]...)
	return nil
}
