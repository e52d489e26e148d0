package cli_test

import (
	"os"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/operator/localcluster/clustertest"
)

func TestDemoShowsCycleAndDeletesItsFiles(t *testing.T) {
	clustertest.BuildBinary(t) // before the environment changes
	directory := t.TempDir()
	t.Setenv("TMPDIR", directory)
	t.Setenv("GOMAXPROCS", "2")
	output := runInDirectory(t, directory, "demo", 0).Stdout
	assert.Contains(t, output, `"booking" waits for "{203}account/9" on shard 203`)
	assert.Contains(t, output, `"settlement" waits for "{17}container/42" on shard 17`)
	assert.Contains(t, output, "PASS")
	entries, err := os.ReadDir(directory)
	require.NoError(t, err)
	assert.Empty(t, entries)
}
