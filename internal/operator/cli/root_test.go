package cli_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestZeroPaddedFlagsAreDecimal(t *testing.T) {
	directory := t.TempDir()
	assert.Contains(t, runInDirectory(t, directory, "cluster init --hosts localhost --shards 0400 --output-dir DIR", 0).Stdout,
		"400 shards")
	assert.Contains(t, runInDirectory(t, directory, "node --config DIR/cluster.yaml --data-dir DIR --id 010", 2).Stderr,
		"--id 10 is not a node")
	assert.Contains(t, runInDirectory(t, directory, "cluster drain --config DIR/cluster.yaml --node 09,05000", 2).Stderr,
		"--node is 5000")
}

func TestEmptyPathIsRefusedWithItsFlag(t *testing.T) {
	for command, flag := range map[string]string{
		"status": "--config", "export --input-dir DIR": "--output", "export": "--input-dir", "import --config DIR": "--input",
		"backup --config DIR": "--output-dir", "changes --config DIR": "--cursor-file", "node --config DIR --id 1": "--data-dir",
	} {
		assert.Contains(t, runInDirectory(t, t.TempDir(), command+" "+flag+"=", 2).Stderr, flag+" is empty")
	}
}

func TestUntilBeforeSinceIsRefused(t *testing.T) {
	for _, command := range []string{"locks top", "deadlocks top", "deadlocks list", "deadlocks show"} {
		assert.Contains(t, runInDirectory(t, t.TempDir(), command+" --config DIR --since 1h --until 2h", 2).Stderr, "--until must be later than --since")
	}
}

func TestExportReplacesNoFileOfItsBackup(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, os.Mkdir(filepath.Join(directory, "backup"), 0o700))
	require.NoError(t, os.Symlink("backup", filepath.Join(directory, "latest")))
	assert.Contains(t, runInDirectory(t, directory, "export --input-dir DIR/latest --output DIR/backup/manifest.json", 2).Stderr, "is in --input-dir")
}
