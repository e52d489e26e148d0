package cli_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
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
