//go:build !amd64

package prefetch

import "unsafe"

// loadLines does nothing on an architecture where its gain has not been measured.
func loadLines(unsafe.Pointer, uintptr) {}
