//go:build !linux

package diskio

// EnableDirectIO does nothing, because O_DIRECT is specific to Linux.
func EnableDirectIO(uintptr) {}
