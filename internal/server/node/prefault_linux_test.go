//go:build !race && (amd64 || arm64)

package node

import (
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestPrefaulterMapsOnlyPagesOfItsRegionAndKeepsTheirContent(t *testing.T) {
	mapping, err := unix.Mmap(-1, 0, 4*hugePageBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	require.NoError(t, err)
	defer func() { require.NoError(t, unix.Munmap(mapping)) }()
	_ = unix.Madvise(mapping, unix.MADV_NOHUGEPAGE)
	mapping[hugePageBytes] = 7

	newHeapPrefaulter(mapping[:3*hugePageBytes]).mapPages(hugePageBytes+1, 4*hugePageBytes)
	require.EqualValues(t, 7, mapping[hugePageBytes])
	for index, isExpectedResident := range []bool{false, true, true, false} {
		var residency byte
		page := &mapping[index*hugePageBytes]
		_, _, errno := unix.Syscall(unix.SYS_MINCORE, uintptr(unsafe.Pointer(page)), 1, uintptr(unsafe.Pointer(&residency)))
		require.Zero(t, errno)
		require.Equal(t, isExpectedResident, residency&1 != 0, "huge page %d", index)
	}
}
