package chaos

import (
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCorruptionSelectsNoEmptyFile(t *testing.T) {
	directory := t.TempDir()
	emptyPath, dataPath := filepath.Join(directory, "empty"), filepath.Join(directory, "data")
	require.NoError(t, os.WriteFile(emptyPath, nil, 0o600))
	for seed := range uint64(20) {
		require.NoError(t, os.WriteFile(dataPath, []byte{1}, 0o600))
		require.NoError(t, corruptRandomFiles([]string{emptyPath, dataPath}, rand.New(rand.NewPCG(seed, 0))))
		content, err := os.ReadFile(dataPath)
		require.NoError(t, err)
		require.Equal(t, []byte{0xfe}, content, "seed %d", seed)
	}
}
