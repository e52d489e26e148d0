//go:build !linux

package node

// adviseHugePages does nothing, because transparent huge pages are specific to Linux.
func adviseHugePages(uint64) {}
