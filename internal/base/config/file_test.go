package config

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRevisedNodeListRequiresInitialNodes(t *testing.T) {
	path := filepath.Join(t.TempDir(), FileName)
	for settings, isValid := range map[string]bool{"": true, "revision: 1\n": false, "revision: 1\ninitial_nodes: 1\n": true} {
		require.NoError(t, os.WriteFile(path, []byte(minimalConfig+settings), 0o600))
		_, err := Load(path)
		require.NoError(t, err, "clients do not need initial_nodes")
		if _, err = LoadWithPlacement(path); isValid {
			require.NoError(t, err)
		} else {
			require.ErrorContains(t, err, "initial_nodes is missing")
		}
	}
}
