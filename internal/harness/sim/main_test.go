package sim

import (
	"runtime"
	"runtime/debug"
	"testing"
)

// heapBytesPerCore is a soft limit. The five nodes of the largest test fill their budgets for Raft entries, 2.1 GB in all,
// and the garbage collector would let the heap grow to twice that.
const heapBytesPerCore = 2 << 30

func TestMain(m *testing.M) {
	debug.SetMemoryLimit(int64(max(runtime.GOMAXPROCS(0), 2)) * heapBytesPerCore)
	m.Run()
}
