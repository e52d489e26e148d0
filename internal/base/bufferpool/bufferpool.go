// Package bufferpool shares byte buffers among owners that are too many, or too short-lived, to keep one each.
//
// A new buffer is cold memory that must be cleared, and while the heap grows it is fresh pages, which a virtual machine
// supplies at as little as 200 MB/s. The last released one is usually in the processor's cache. The garbage
// collector frees unused buffers, and those that an owner drops without Release.
package bufferpool

import (
	"math/bits"
	"sync"
	"testing"
	"unsafe"
)

const (
	minPooledBytes = 64
	// Each doubling of the size has 1 << subclassBits classes, so a buffer exceeds its request by at most a quarter.
	subclassBits = 2
	// poisonByte fills released buffers if isPoisoning is set, so that a later use of one gives a wrong result at once.
	poisonByte = 0xDB
)

// isPoisoning is set in tests, and by the build tag poison.
var isPoisoning = testing.Testing()

// pools has the first bytes of the buffers of each class. Unlike a slice, a pointer fits in an interface without an allocation.
var pools [bits.UintSize << subclassBits]sync.Pool

// findClass returns the largest class whose buffers have at most byteCount bytes.
func findClass(byteCount int) int {
	shift := bits.Len(uint(byteCount)) - 1 - subclassBits
	return shift<<subclassBits + byteCount>>shift
}

// findFittingClass returns the smallest class whose buffers have at least byteCount bytes.
func findFittingClass(byteCount int) int { return findClass(max(byteCount, minPooledBytes)-1) + 1 }

func computeClassBytes(class int) int {
	const subclassCount = 1 << subclassBits
	return (subclassCount + class%subclassCount) << (class/subclassCount - 1)
}

// Allocate returns byteCount bytes of arbitrary content.
func Allocate(byteCount int) []byte {
	class := findFittingClass(byteCount)
	if start, isReused := pools[class].Get().(*byte); isReused {
		return unsafe.Slice(start, computeClassBytes(class))[:byteCount]
	}
	return make([]byte, byteCount, computeClassBytes(class))
}

// Clone returns a copy of data, or nil if that is empty.
func Clone(data []byte) []byte {
	if len(data) == 0 {
		return nil
	}
	clone := Allocate(len(data))
	copy(clone, data)
	return clone
}

// Grow returns buffer, or a larger copy, so that byteCount more bytes can be appended without an allocation.
// The caller must keep no other reference to buffer. The capacity beyond the length has arbitrary content.
func Grow(buffer []byte, byteCount int) []byte {
	if byteCount <= cap(buffer)-len(buffer) {
		return buffer
	}
	grown := Allocate(max(len(buffer)+byteCount, 2*len(buffer)))[:len(buffer)]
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

// Release passes the whole capacity of buffer to the pool. The caller must keep no reference to it.
func Release(buffer []byte) {
	if cap(buffer) >= minPooledBytes {
		pools[findClass(cap(buffer))].Put(retireBuffer(buffer))
	}
}

// retireBuffer returns the first byte of buffer, which is no longer in use.
func retireBuffer(buffer []byte) *byte {
	if isPoisoning {
		poisonBuffer(buffer[:cap(buffer)])
	}
	return unsafe.SliceData(buffer)
}

func poisonBuffer(buffer []byte) {
	buffer[0] = poisonByte
	for filledBytes := 1; filledBytes < len(buffer); {
		filledBytes += copy(buffer[filledBytes:], buffer[:filledBytes])
	}
}
