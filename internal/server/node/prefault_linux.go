//go:build !race && (amd64 || arm64)

package node

import (
	"runtime"
	"runtime/metrics"
	"sync/atomic"
	"time"
	"unsafe"
)

const (
	hugePageBytes    = 2 << 20
	prefaultInterval = 50 * time.Millisecond
	// The mapped memory leads the heap by the allocations of prefaultLeadIntervals, up to the collector's goal.
	// An idle node thus maps nothing.
	prefaultLeadIntervals = 5
)

// heapPrefaulter maps the memory that a growing heap is about to use. In a virtual machine, the first write to
// a huge page can take 10 ms, for which an event loop would stall. See journal/peak-latency.md.
type heapPrefaulter struct {
	// The runtime fills this freed region from its start. A pointer would keep it allocated.
	startAddress uintptr
	sizeBytes    int64
}

func newHeapPrefaulter(region []byte) heapPrefaulter {
	return heapPrefaulter{uintptr(unsafe.Pointer(unsafe.SliceData(region))), int64(len(region))}
}

// run lasts as long as the process.
func (p heapPrefaulter) run() {
	previous := readHeapUsage()
	outsideBytes, mappedBytes := previous.usedBytes, int64(0)
	for range time.Tick(prefaultInterval) {
		current := readHeapUsage()
		start := max(current.usedBytes-outsideBytes, mappedBytes, 0)
		// This falls with the load, because the runtime then returns free pages to the kernel.
		mappedBytes = min(current.usedBytes+prefaultLeadIntervals*(current.allocatedBytes-previous.allocatedBytes), current.goalBytes) - outsideBytes
		mappedBytes -= mappedBytes % hugePageBytes
		p.mapPages(start, mappedBytes)
		previous = current
	}
}

// mapPages avoids MADV_POPULATE_WRITE, which blocks the runtime's calls of mmap, and with them all goroutines.
func (p heapPrefaulter) mapPages(start, end int64) {
	for offset := start - start%hugePageBytes; offset < min(end, p.sizeBytes); offset += hugePageBytes {
		touchPage(p.startAddress + uintptr(offset))
		// The loop spends nearly all its time in touchPage, where it cannot be preempted. Without this
		// call, the collector would keep all other goroutines stopped until the last page is mapped.
		runtime.Gosched()
	}
}

// touchPage causes a write fault. Its atomic addition of zero changes no object that the runtime may have put at address.
// The function has no safe point, at which the collector would reject a pointer to free memory.
//
//go:nosplit
//go:noinline
func touchPage(address uintptr) { atomic.AddUint32((*uint32)(unsafe.Add(nil, address)), 0) }

type heapUsage struct {
	usedBytes, goalBytes int64
	allocatedBytes       int64 // since the start of the process
}

// readHeapUsage returns the heap's sizes. usedBytes includes the free slots of used spans.
func readHeapUsage() heapUsage {
	samples := []metrics.Sample{
		{Name: "/gc/heap/allocs:bytes"},
		{Name: "/gc/heap/goal:bytes"},
		{Name: "/memory/classes/heap/objects:bytes"},
		{Name: "/memory/classes/heap/unused:bytes"},
		{Name: "/memory/classes/heap/stacks:bytes"},
	}
	metrics.Read(samples)
	usage := heapUsage{allocatedBytes: int64(samples[0].Value.Uint64()), goalBytes: int64(samples[1].Value.Uint64())}
	for _, sample := range samples[2:] {
		usage.usedBytes += int64(sample.Value.Uint64())
	}
	return usage
}
