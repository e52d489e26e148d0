package gateway

import (
	"runtime"

	"google.golang.org/grpc/mem"

	"github.com/edgechase/edgechase/internal/base/bufferpool"
)

// newNotifyingBuffer takes ownership of data. Its buffer calls release, possibly twice, when gRPC no longer holds it.
func newNotifyingBuffer(data []byte, release func()) mem.Buffer {
	// gRPC leaves some buffers of canceled streams and closed connections to the garbage collector.
	cleanup := runtime.AddCleanup(&data[0], func(release func()) { release() }, release)
	return mem.NewBuffer(&data, notifyingPool{release: release, cleanup: cleanup})
}

type notifyingPool struct {
	mem.NopBufferPool
	release func()
	cleanup runtime.Cleanup
}

func (p notifyingPool) Put(data *[]byte) {
	p.cleanup.Stop()
	p.release()
	bufferpool.Release(*data)
}
