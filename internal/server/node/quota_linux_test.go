//go:build amd64 || arm64

package node

import (
	"os"
	"path/filepath"
	"runtime"
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/edgechase/edgechase/internal/harness/knownissue"
)

// simulateExhaustedQuota makes the calling goroutine fail to create files with EDQUOT, while statfs still reports free space.
// A real quota needs a kernel with a quota format. The filter ends with the goroutine, because its thread stays locked.
func simulateExhaustedQuota(t *testing.T) {
	const numberOffset, flagsOffset = 0, 32 // in struct seccomp_data, on a little-endian machine
	runtime.LockOSThread()
	filter := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS, K: numberOffset},
		{Code: unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, K: unix.SYS_OPENAT, Jf: 3},
		{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS, K: flagsOffset},
		{Code: unix.BPF_JMP | unix.BPF_JSET | unix.BPF_K, K: unix.O_CREAT | unix.O_TMPFILE&^unix.O_DIRECTORY, Jf: 1},
		{Code: unix.BPF_RET | unix.BPF_K, K: unix.SECCOMP_RET_ERRNO | uint32(unix.EDQUOT)},
		{Code: unix.BPF_RET | unix.BPF_K, K: unix.SECCOMP_RET_ALLOW},
	}
	program := &unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]}
	require.NoError(t, unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0))
	if _, _, errno := unix.Syscall(unix.SYS_SECCOMP, unix.SECCOMP_SET_MODE_FILTER, 0, uintptr(unsafe.Pointer(program))); errno != 0 {
		t.Skipf("cannot install a seccomp filter: %v", errno)
	}
}

func TestExhaustedQuotaOfAnIdleNodeIsReported(t *testing.T) {
	directory := &dataDirectory{path: t.TempDir()}
	require.NoError(t, os.Mkdir(directory.getPath(EventsDirectoryName), 0o700))
	t.Run("on a filtered thread", func(t *testing.T) {
		simulateExhaustedQuota(t)
		require.ErrorIs(t, os.WriteFile(filepath.Join(directory.getPath(EventsDirectoryName), "segment"), nil, 0o600), unix.EDQUOT)
		isFull := directory.isVolumeFull(EventsDirectoryName)
		knownissue.ExpectFailure(t, "An exhausted user quota", func(t require.TestingT) { require.True(t, isFull) })
	})
}
