package diskio

import (
	"slices"
	"sync"
)

const (
	// maxReadAheadBuffers is one for each table that several scans and compactions have open.
	maxReadAheadBuffers = 64
	// maxReadAheadBytes is the most that Pebble requests.
	maxReadAheadBytes = 256 << 10
)

// readAheadBuffer is the content of file at offset.
type readAheadBuffer struct {
	file   *readOnlyFile
	offset int64
	data   []byte
}

// readAheadCache holds the latest prefetched ranges of immutable files. It is safe for concurrent use.
type readAheadCache struct {
	mutex sync.Mutex
	// buffers are ordered from the least recently used.
	buffers []readAheadBuffer
}

// findBuffer returns the index of a buffer that has byteCount bytes at offset, or -1.
func (c *readAheadCache) findBuffer(file *readOnlyFile, offset int64, byteCount int) int {
	for index := len(c.buffers) - 1; index >= 0; index-- {
		if buffer := &c.buffers[index]; buffer.file == file && offset >= buffer.offset && int(offset-buffer.offset)+byteCount <= len(buffer.data) {
			return index
		}
	}
	return -1
}

func (c *readAheadCache) removeBuffer(index int) readAheadBuffer {
	buffer := c.buffers[index]
	c.buffers = slices.Delete(c.buffers, index, index+1)
	return buffer
}

// copyBytes fills data if one buffer has all of it.
func (c *readAheadCache) copyBytes(file *readOnlyFile, data []byte, offset int64) (isFound bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	index := c.findBuffer(file, offset, len(data))
	if index >= 0 {
		buffer := c.removeBuffer(index)
		copy(data, buffer.data[offset-buffer.offset:])
		c.buffers = append(c.buffers, buffer)
	}
	return index >= 0
}

// allocateBuffer reuses the buffer that a sequential reader of file leaves at offset, or the least recently used one.
func (c *readAheadCache) allocateBuffer(file *readOnlyFile, offset int64, byteCount int) (data []byte) {
	c.mutex.Lock()
	if index := c.findBuffer(file, offset, 0); index >= 0 {
		data = c.removeBuffer(index).data
	} else if len(c.buffers) >= maxReadAheadBuffers {
		data = c.removeBuffer(0).data
	}
	c.mutex.Unlock()
	byteCount = min(byteCount, maxReadAheadBytes)
	return slices.Grow(data[:0], byteCount)[:byteCount]
}

func (c *readAheadCache) addBuffer(buffer readAheadBuffer) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if len(c.buffers) >= maxReadAheadBuffers {
		c.removeBuffer(0)
	}
	c.buffers = append(c.buffers, buffer)
}
