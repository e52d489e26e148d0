package node

import (
	"runtime"

	"golang.org/x/sys/unix"
)

// adviseHugePages asks for transparent huge pages under the next heapBytes of Go heap, which
// many distributions provide only on request. It marks one large allocation and frees it
// untouched: the mark stays on the addresses, and the runtime reuses them.
func adviseHugePages(heapBytes uint64) {
	region := allocateUntouched(int(heapBytes))
	_ = unix.Madvise(region, unix.MADV_HUGEPAGE)
	prefaulter := newHeapPrefaulter(region)
	runtime.GC()
	go prefaulter.run()
}
