package bufferpool

import "unsafe"

const (
	maxCachedShift = 12
	// maxCachedBytes is the size of the largest buffer that a Cache keeps, and maxClassBytes bounds those of one class.
	maxCachedBytes = 1 << maxCachedShift
	maxClassBytes  = 64 << 10
)

// Cache is the pool of one goroutine. It keeps a few small buffers, which need no atomic
// operation and are in that core's cache, and shares all others. The zero value is empty.
type Cache struct {
	free [maxCachedShift<<subclassBits + 1][]*byte
}

// Allocate is the function Allocate.
func (c *Cache) Allocate(byteCount int) []byte {
	class := findFittingClass(byteCount)
	if byteCount > maxCachedBytes || len(c.free[class]) == 0 {
		return Allocate(byteCount)
	}
	lastIndex := len(c.free[class]) - 1
	start := c.free[class][lastIndex]
	c.free[class] = c.free[class][:lastIndex]
	return unsafe.Slice(start, computeClassBytes(class))[:byteCount]
}

// Clone returns a copy of data.
func (c *Cache) Clone(data []byte) []byte { return append(c.Allocate(len(data))[:0], data...) }

// Release is the function Release.
func (c *Cache) Release(buffer []byte) {
	if cap(buffer) < minPooledBytes || cap(buffer) > maxCachedBytes {
		Release(buffer)
	} else if free := &c.free[findClass(cap(buffer))]; len(*free)*cap(buffer) >= maxClassBytes {
		Release(buffer)
	} else {
		*free = append(*free, retireBuffer(buffer))
	}
}
