package prefetch

import "unsafe"

// loadLines prefetches each cache line that overlaps the sizeBytes from start. It never faults.
//
//go:noescape
func loadLines(start unsafe.Pointer, sizeBytes uintptr)
