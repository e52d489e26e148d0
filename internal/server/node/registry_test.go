package node

import (
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/config"
)

func TestRegistryAfterRestart(t *testing.T) {
	for name, test := range map[string]struct {
		changeNode func(*Options) error
		expected   []bool
	}{
		"unchanged": {func(*Options) error { return nil }, []bool{false, true}},
		"deleted data directory": {func(options *Options) error {
			return os.RemoveAll(options.DataDirectory)
		}, []bool{false, true}},
		"damaged file": {func(options *Options) error {
			return os.WriteFile(filepath.Join(options.DataDirectory, registryFileName), []byte("{"), 0o600)
		}, []bool{true, true}},
		"new cluster in the same directories": {func(options *Options) error {
			options.Cluster = config.New(nil, 2)
			return os.RemoveAll(options.DataDirectory)
		}, []bool{false, false}},
	} {
		t.Run(name, func(t *testing.T) {
			options := &Options{
				Cluster: config.New(nil, 2), Node: 1, Logger: slog.New(slog.DiscardHandler),
				DataDirectory: t.TempDir(), ConfigPath: filepath.Join(t.TempDir(), config.FileName),
			}
			registry := openShardRegistry(options)
			registry.Add(1)
			registry.close()
			require.NoError(t, test.changeNode(options))
			registry = openShardRegistry(options)
			defer registry.close()
			require.Equal(t, test.expected, []bool{registry.Contains(0), registry.Contains(1)})
		})
	}
}
