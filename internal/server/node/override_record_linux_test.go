package node

import (
	"os"
	"path/filepath"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/edgechase/edgechase/internal/engine/replication"
)

// dropCapabilities makes file permissions apply to the calling goroutine, even for root. Its thread stays locked, and ends with it.
func dropCapabilities(t *testing.T) {
	runtime.LockOSThread()
	var capabilities [2]unix.CapUserData
	require.NoError(t, unix.Capset(&unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}, &capabilities[0]))
}

func TestPermitOverridesAReadOnlyCopyOfTheRecord(t *testing.T) {
	configDirectory, volume, flags := t.TempDir(), t.TempDir(), replication.Override{AcceptDataLoss: true}
	runStart := func(requested replication.Override, hasPermit bool) replication.Override {
		if hasPermit {
			require.NoError(t, os.WriteFile(filepath.Join(volume, overridePermitName), nil, 0o600))
		}
		return runOverrideStart(t, configDirectory, volume, requested)
	}
	runStart(replication.Override{}, false)
	require.Equal(t, flags, runStart(flags, false))
	runOverrideStart(t, t.TempDir(), volume, replication.Override{})
	require.Zero(t, runStart(flags, true), "the copy is writable")

	copyDirectory := filepath.Join(configDirectory, RegistryCopyDirectoryName)
	require.NoError(t, os.Chmod(copyDirectory, 0o500))
	t.Cleanup(func() { _ = os.Chmod(copyDirectory, 0o700) })
	dropCapabilities(t)
	require.Zero(t, runStart(flags, true), "the previous start had the flag")
	runStart(replication.Override{}, false)
	require.Zero(t, runStart(flags, false))
	runStart(replication.Override{}, false)
	require.Equal(t, flags, runStart(flags, true))
}
