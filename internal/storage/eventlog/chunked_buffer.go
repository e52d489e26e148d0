package eventlog

const (
	// maxRetainedBufferBytes bounds each buffer that is kept for reuse after a burst.
	maxRetainedBufferBytes = 2 << 20
	// fullChunkBytes leaves spare capacity for the append that fills a chunk.
	fullChunkBytes = maxRetainedBufferBytes * 3 / 4
)

// chunkedBuffer is a byte sequence that grows without copying its full chunks. A new segment restates all lock
// tables in one block. One slice for that would be reallocated for longer than an election timeout.
type chunkedBuffer struct {
	// sealed chunks precede tail. They are never modified or reused, because buffers share them.
	sealed      [][]byte
	sealedBytes int
	// tail is appended to directly, followed by a call of sealFullTail.
	tail []byte
}

func (b *chunkedBuffer) getSize() int { return b.sealedBytes + len(b.tail) }

func (b *chunkedBuffer) sealFullTail() {
	if len(b.tail) >= fullChunkBytes {
		b.sealTail(maxRetainedBufferBytes)
	}
}

func (b *chunkedBuffer) sealTail(nextCapacity int) {
	b.sealed = append(b.sealed, b.tail)
	b.sealedBytes += len(b.tail)
	b.tail = make([]byte, 0, nextCapacity)
}

// appendBuffer shares the sealed chunks of source, and copies its tail.
func (b *chunkedBuffer) appendBuffer(source *chunkedBuffer) {
	if len(source.sealed) > 0 {
		b.sealTail(len(source.tail))
		b.sealed = append(b.sealed, source.sealed...)
		b.sealedBytes += source.sealedBytes
	}
	b.tail = append(b.tail, source.tail...)
	b.sealFullTail()
}

// listChunks yields each chunk with its offset.
func (b *chunkedBuffer) listChunks(yield func(offset int, chunk []byte) bool) {
	offset := 0
	for _, chunk := range b.sealed {
		if !yield(offset, chunk) {
			return
		}
		offset += len(chunk)
	}
	yield(offset, b.tail)
}

// recycleBuffer returns an empty buffer that may reuse the tail of buffer.
func recycleBuffer(buffer chunkedBuffer) chunkedBuffer {
	if cap(buffer.tail) > maxRetainedBufferBytes {
		return chunkedBuffer{}
	}
	return chunkedBuffer{tail: buffer.tail[:0]}
}
