// Package bufferpool shares large byte buffers among owners that are too many to keep one each.
//
// Without it, each large value would allocate every buffer that it passes. While the heap grows, those are fresh
// pages, which a virtual machine supplies at as little as 200 MB/s. The garbage collector frees unused buffers.
package bufferpool

import (
	"math/bits"
	"sync"
)

// Buffers of up to minPooledBytes are not pooled.
const minPooledBytes = 256 << 10

// pools has the buffers with a capacity of at least 1 << index.
var pools [bits.UintSize]sync.Pool

// Allocate returns byteCount bytes of arbitrary content.
func Allocate(byteCount int) []byte {
	if byteCount <= minPooledBytes {
		return make([]byte, byteCount)
	}
	index := bits.Len(uint(byteCount - 1))
	if pooled, isReused := pools[index].Get().(*[]byte); isReused {
		return (*pooled)[:byteCount]
	}
	return make([]byte, byteCount, 1<<index)
}

// Grow returns buffer, or a larger copy, so that byteCount more bytes can be appended without a large allocation.
// The caller must keep no other reference to buffer. The capacity beyond the length has arbitrary content.
func Grow(buffer []byte, byteCount int) []byte {
	size := len(buffer) + byteCount
	if size <= max(cap(buffer), minPooledBytes) {
		return buffer
	}
	grown := Allocate(size)[:len(buffer)]
	copy(grown, buffer)
	Release(buffer)
	return grown
}

// Reset returns buffer without its content. If its capacity exceeds maxRetainedBytes, it goes to the pool, and the result is nil.
func Reset(buffer []byte, maxRetainedBytes int) []byte {
	if cap(buffer) <= maxRetainedBytes {
		return buffer[:0]
	}
	Release(buffer)
	return nil
}

// Release passes buffer to the pool if it is large. The caller must keep no reference to it.
func Release(buffer []byte) {
	if cap(buffer) > minPooledBytes {
		pooled := buffer[:0]
		pools[bits.Len(uint(cap(pooled)))-1].Put(&pooled)
	}
}
