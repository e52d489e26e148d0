package shell

import (
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/client"
	"github.com/edgechase/edgechase/internal/operator/localcluster"
	"github.com/edgechase/edgechase/internal/operator/localcluster/clustertest"
)

func TestUnterminatedWriteCommitsOnlyFromARegularFile(t *testing.T) {
	cluster := clustertest.StartCluster(t, localcluster.Options{NodeCount: 1, ShardCount: 1})
	store, err := client.ConnectConfig(t.Context(), cluster.ConfigPath)
	require.NoError(t, err)
	defer store.Close()
	runPipe := func(script string) (string, error) {
		reader, writer, err := os.Pipe()
		require.NoError(t, err)
		defer reader.Close()
		_, err = writer.WriteString(script)
		require.NoError(t, err)
		require.NoError(t, writer.Close())
		var output strings.Builder
		err = New(store, &output).RunScript(t.Context(), reader)
		return output.String(), err
	}
	requireBalance := func(expected string) {
		output, err := runPipe("get balance")
		require.NoError(t, err)
		require.Equal(t, `"balance" = "`+expected+"\"\n", output)
	}

	for _, truncatedLine := range []string{"put balance 10", "ADD balance 1", "delete balance"} {
		_, err := runPipe("put balance 500\n" + truncatedLine)
		require.ErrorIs(t, err, ErrInvalidCommand)
		require.ErrorContains(t, err, "line 2")
		requireBalance("500")
	}

	_, err = runPipe("begin\nput balance 600\ncommit")
	require.NoError(t, err)
	requireBalance("600")

	path := filepath.Join(t.TempDir(), "script")
	require.NoError(t, os.WriteFile(path, []byte("put balance 700\r\nput balance 1000"), 0o600))
	file, err := os.Open(path)
	require.NoError(t, err)
	defer file.Close()
	require.NoError(t, New(store, io.Discard).RunScript(t.Context(), file))
	requireBalance("1000")
}
