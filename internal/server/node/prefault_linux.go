package node

import (
	"runtime/metrics"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	hugePageBytes    = 2 << 20
	prefaultInterval = 50 * time.Millisecond
	// The mapped memory leads the heap by the allocations of prefaultLeadIntervals, up to maxPrefaultLeadBytes.
	prefaultLeadIntervals = 8
	maxPrefaultLeadBytes  = 48 << 20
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

// run returns only if the kernel refuses, as it does before Linux 5.14.
func (p heapPrefaulter) run() {
	outsideBytes, previousTotalBytes := readHeapUsage()
	for range time.Tick(prefaultInterval) {
		usedBytes, totalBytes := readHeapUsage()
		leadBytes := min(prefaultLeadIntervals*(totalBytes-previousTotalBytes), maxPrefaultLeadBytes)
		previousTotalBytes = totalBytes
		if p.mapPages(max(usedBytes-outsideBytes, 0), leadBytes) != nil {
			return
		}
	}
}

// mapPages changes no content. It maps one huge page per system call, because each blocks the process's calls of mmap.
func (p heapPrefaulter) mapPages(offset, byteCount int64) error {
	offset -= offset % hugePageBytes
	for end := min(offset+byteCount, p.sizeBytes); offset+hugePageBytes <= end; offset += hugePageBytes {
		if _, _, errno := unix.Syscall(unix.SYS_MADVISE, p.startAddress+uintptr(offset), hugePageBytes, unix.MADV_POPULATE_WRITE); errno != 0 {
			return errno
		}
	}
	return nil
}

// readHeapUsage returns the size of the heap's spans that are in use, and of all allocations since the start of the process.
func readHeapUsage() (usedBytes, totalBytes int64) {
	samples := []metrics.Sample{
		{Name: "/gc/heap/allocs:bytes"},
		{Name: "/memory/classes/heap/objects:bytes"},
		{Name: "/memory/classes/heap/unused:bytes"},
		{Name: "/memory/classes/heap/stacks:bytes"},
	}
	metrics.Read(samples)
	for _, sample := range samples[1:] {
		usedBytes += int64(sample.Value.Uint64())
	}
	return usedBytes, int64(samples[0].Value.Uint64())
}
