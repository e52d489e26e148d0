package transport

import "sync"

// largeBuffers has the *[]byte above maxRetainedBufferBytes that no connection uses. A busy
// connection would otherwise allocate one for each packet, and an idle one must not keep it.
var largeBuffers sync.Pool

// allocateBuffer returns sizeBytes of undefined content.
func allocateBuffer(sizeBytes int) []byte {
	if sizeBytes > maxRetainedBufferBytes {
		if pooled, _ := largeBuffers.Get().(*[]byte); pooled != nil && cap(*pooled) >= sizeBytes {
			return (*pooled)[:sizeBytes]
		}
	}
	return make([]byte, sizeBytes)
}

// releaseBuffer takes a buffer to which no reference remains.
func releaseBuffer(buffer []byte) {
	if cap(buffer) > maxRetainedBufferBytes && cap(buffer) <= maxBusyBufferBytes {
		largeBuffers.Put(new(buffer))
	}
}
