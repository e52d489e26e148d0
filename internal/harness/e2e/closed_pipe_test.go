package e2e

import (
	"cmp"
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/client"
	"github.com/edgechase/edgechase/internal/operator/localcluster/clustertest"
)

func TestCommandWithAClosedOutputPipeClosesItsSnapshot(t *testing.T) {
	t.Parallel()
	const maxOpenSnapshots = 256
	f := startFixture(t, 1)
	require.NoError(t, beginWriter(t, f.store, "1", "{0}row").Commit(t.Context()))
	for _, name := range []string{"export", "shell"} {
		reader, writer, err := os.Pipe()
		require.NoError(t, cmp.Or(err, reader.Close()))
		var stderr strings.Builder
		command := exec.CommandContext(t.Context(), clustertest.BuildBinary(t), name, "--config", f.ConfigPath)
		command.Stdin, command.Stdout, command.Stderr = strings.NewReader("scan\n"), writer, &stderr
		require.EqualError(t, command.Run(), "exit status 1", name)
		require.Contains(t, stderr.String(), "broken pipe")
		require.NoError(t, writer.Close())
	}
	for range maxOpenSnapshots {
		f.beginSnapshot(t, client.SnapshotOptions{Prefix: "{0}"})
	}
}
