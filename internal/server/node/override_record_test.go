package node

import (
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/config"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/replication"
)

func TestOverrideActsOnlyInTheStartThatAddsIt(t *testing.T) {
	type override = replication.Override
	configDirectory, dataDirectory := t.TempDir(), t.TempDir()
	one, two := []model.NodeID{3}, []model.NodeID{2, 3}
	forced, all := override{LostNodes: two, ForceQuorum: true}, override{LostNodes: two, ForceQuorum: true, AcceptDataLoss: true}
	for index, start := range []struct{ requested, expected override }{
		{all, override{}}, // an empty directory
		{all, override{}},
		{override{}, override{}},
		{override{LostNodes: one}, override{LostNodes: one}},
		{override{LostNodes: one}, override{}},
		{override{LostNodes: two}, override{LostNodes: two}},
		{forced, forced},
		{forced, override{}},
		{all, override{LostNodes: two, AcceptDataLoss: true}},
		{all, override{}},
		{override{LostNodes: one, ForceQuorum: true}, override{}},
		{forced, override{LostNodes: two}},
		{override{}, override{}},
		{all, all},
	} {
		require.Equal(t, start.expected, runOverrideStart(t, configDirectory, dataDirectory, start.requested), "start %d", index)
	}
}

func TestRemainingFlagDoesNotActInAnotherDirectory(t *testing.T) {
	configDirectory, mountPoint, volume := t.TempDir(), t.TempDir(), t.TempDir()
	flags := replication.Override{AcceptDataLoss: true}
	runOverrideStart(t, configDirectory, mountPoint, replication.Override{})
	runOverrideStart(t, configDirectory, volume, replication.Override{})
	require.Equal(t, flags, runOverrideStart(t, configDirectory, volume, flags))
	require.Zero(t, runOverrideStart(t, configDirectory, mountPoint, flags))

	runOverrideStart(t, configDirectory, mountPoint, replication.Override{})
	require.Equal(t, flags, runOverrideStart(t, configDirectory, mountPoint, flags))
}

// Each start has a new configuration directory, and so finds no copy of the record.
func TestFlagActsOnlyInARecentlyUsedDirectory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		mountPoint, volume, flags := t.TempDir(), t.TempDir(), replication.Override{AcceptDataLoss: true}
		runOverrideStart(t, t.TempDir(), mountPoint, replication.Override{})
		runOverrideStart(t, t.TempDir(), volume, replication.Override{})
		ctx, cancel := context.WithTimeout(t.Context(), 2*maxOverrideRecordAge)
		defer cancel()
		refreshOverrideRecord(ctx, volume, replication.Override{})
		require.Equal(t, flags, runOverrideStart(t, t.TempDir(), volume, flags))
		require.Zero(t, runOverrideStart(t, t.TempDir(), mountPoint, flags))
	})
}

// A file in place of the directory fails writes as a read-only mount does, even for root.
func TestFlagNeedsAPermitWithAReadOnlyConfigurationDirectory(t *testing.T) {
	configDirectory, mountPoint, volume := t.TempDir(), t.TempDir(), t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(configDirectory, RegistryCopyDirectoryName), nil, 0o400))
	flags, permitPath := replication.Override{AcceptDataLoss: true}, filepath.Join(volume, "allow_override")
	runOverrideStart(t, configDirectory, mountPoint, replication.Override{})
	runOverrideStart(t, configDirectory, volume, replication.Override{})
	require.NoError(t, os.WriteFile(permitPath, nil, 0o600))
	require.Equal(t, flags, runOverrideStart(t, configDirectory, volume, flags))
	require.Zero(t, runOverrideStart(t, configDirectory, mountPoint, flags))
	require.NoFileExists(t, permitPath)
}

func runOverrideStart(t *testing.T, configDirectory, dataDirectory string, requested replication.Override) replication.Override {
	t.Helper()
	added, err := consumeOverride(&Options{
		Cluster: config.NewDefault(), ConfigPath: filepath.Join(configDirectory, "cluster.yaml"), DataDirectory: dataDirectory,
		Override: requested, Logger: slog.New(slog.DiscardHandler),
	})
	require.NoError(t, err)
	return added
}
