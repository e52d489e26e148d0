package e2e

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

// testdata/format-5.zip is a cluster directory that commit 1c38a0b wrote before its nodes were killed. It has
// rows 0-99 in checkpoints, and rows 50-149 and a deletion in the Raft logs. Never regenerate it.
func TestFormat5DirectoryOpensWithAllData(t *testing.T) {
	t.Parallel()
	f := startStoredCluster(t, extractArchive(t, "testdata/format-5.zip"))
	keys, expected := []string{"deleted"}, []string{missingValue}
	for index := range 150 {
		prefix := "checkpointed"
		if index >= 50 {
			prefix = "logged"
		}
		keys, expected = append(keys, fmt.Sprint("row", index)), append(expected, fmt.Sprint(prefix, index))
	}
	require.Equal(t, expected, f.readValues(t, keys...))
	require.NoError(t, f.KillNodes(f.ListNodeIDs()...))
	require.NoError(t, f.StartAllNodes(t.Context()))
	require.Equal(t, expected, f.readValues(t, keys...))
}
