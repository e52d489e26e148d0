package node

import (
	"os"
	"runtime"
	"testing"

	"github.com/shirou/gopsutil/v4/process"
	"github.com/stretchr/testify/require"
)

func readResidentBytes(t *testing.T) uint64 {
	t.Helper()
	memory, err := (&process.Process{Pid: int32(os.Getpid())}).MemoryInfo()
	require.NoError(t, err)
	return memory.RSS
}

func TestAdviseHugePagesDoesNotTouchReusedAddresses(t *testing.T) {
	const heapBytes = 256 << 20
	adviseHugePages(heapBytes)
	runtime.GC()
	residentBytes := readResidentBytes(t)
	adviseHugePages(heapBytes)
	require.Less(t, readResidentBytes(t), residentBytes+heapBytes/2)
}
