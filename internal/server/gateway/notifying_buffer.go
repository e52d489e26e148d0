package gateway

import (
	"runtime"

	"google.golang.org/grpc/mem"
)

// newNotifyingBuffer returns a buffer of data that calls release, possibly twice, when gRPC no longer holds it.
func newNotifyingBuffer(data []byte, release func()) mem.Buffer {
	// gRPC leaves some buffers of canceled streams and closed connections to the garbage collector.
	runtime.AddCleanup(&data[0], func(release func()) { release() }, release)
	return mem.NewBuffer(&data, notifyingPool{release: release})
}

type notifyingPool struct {
	mem.NopBufferPool
	release func()
}

func (p notifyingPool) Put(*[]byte) { p.release() }
