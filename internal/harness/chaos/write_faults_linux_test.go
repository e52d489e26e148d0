package chaos

import (
	"errors"
	"os"
	"path/filepath"
	"runtime"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestWriteFaultsAffectOnlyTheirNode(t *testing.T) {
	t.Parallel()
	file, err := os.Create(filepath.Join(t.TempDir(), "log"))
	require.NoError(t, err)
	writeByte := func() error {
		_, err := file.WriteAt([]byte{1}, 0)
		return err
	}
	var writes writeFaults
	runtime.LockOSThread() // the thread and its filter end with the test
	require.NoError(t, writes.prepareNodeThread(1))

	writes.startFault(FullDisk, 2)
	require.NoError(t, writeByte())
	writes.startFault(FullDisk, 1)
	require.ErrorIs(t, writeByte(), syscall.ENOSPC)

	writes.startFault(SlowDisk, 1)
	start := time.Now()
	require.NoError(t, writeByte())
	require.GreaterOrEqual(t, time.Since(start), slowWriteDelay)

	rowsDirectory := filepath.Join(t.TempDir(), "node1", "rows")
	require.NoError(t, os.MkdirAll(rowsDirectory, 0o700))
	table, err := os.Create(filepath.Join(rowsDirectory, "table"))
	require.NoError(t, err)
	writes.startFault(StalledRows, 1)
	require.NoError(t, file.Sync())
	writes.startFault(StalledRowSyncs, 1)
	_, err = table.WriteAt([]byte{1}, 0)
	require.NoError(t, err)

	for kind, stalledFile := range map[Kind]*os.File{StalledDisk: file, StalledRows: table, StalledRowSyncs: table} {
		writes.startFault(kind, 1)
		start = time.Now()
		time.AfterFunc(2*slowWriteDelay, writes.healFault)
		require.NoError(t, stalledFile.Sync())
		require.GreaterOrEqual(t, time.Since(start), 2*slowWriteDelay)
	}
	require.NoError(t, errors.Join(file.Close(), table.Close()))
}

// With --overlap the faults are declared, so the result does not depend on the speed of the handovers.
func TestPromisesHoldUnderEachWriteFault(t *testing.T) { checkEachFault(t, WriteKinds, "--overlap") }

func TestLeadersWithBlockedRowSyncsMoveInTime(t *testing.T) { checkFailoverTime(t, StalledRowSyncs) }
