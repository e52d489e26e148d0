package node

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/engine/health"
)

func TestRunQueueWaitSumsAllThreads(t *testing.T) {
	directory := t.TempDir()
	for thread, content := range map[string]string{"1": "10000000 100000000 7\n", "2": "15000000 100000000 9\n", "3": ""} {
		require.NoError(t, os.Mkdir(filepath.Join(directory, thread), 0o700))
		require.NoError(t, os.WriteFile(filepath.Join(directory, thread, "schedstat"), []byte(content), 0o600))
	}
	times := readThreadTimes(directory)
	require.Equal(t, 8*health.CPUSliceTime, computeRunQueueWait(threadTimes{}, times))
	require.Zero(t, computeRunQueueWait(times, threadTimes{}), "after threads have exited")
	require.Equal(t, 200*time.Millisecond/16, computeWakeUpWait(threadTimes{}, times))
	require.Zero(t, computeWakeUpWait(times, threadTimes{}), "after threads have exited")
	require.Zero(t, readThreadTimes(filepath.Join(directory, "missing")))
}
