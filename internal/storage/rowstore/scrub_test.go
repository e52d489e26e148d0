package rowstore

import (
	"context"
	"path/filepath"
	"slices"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/storage/diskio"
	"github.com/edgechase/edgechase/internal/storage/storagetest"
)

func TestScrubContinuesAfterARestartAndBeginsWithDamagedFiles(t *testing.T) {
	t.Parallel()
	var (
		mutex       sync.Mutex
		openedNames []string
		lastName    string
	)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	fileSystem := errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		mutex.Lock()
		defer mutex.Unlock()
		if name := filepath.Base(operation.Path); operation.Kind == errorfs.OpOpen && filepath.Ext(name) == ".values" {
			if openedNames = append(openedNames, name); name == lastName {
				cancel()
			}
		}
		return nil
	}))
	resetNames := func(nextLastName string) []string {
		mutex.Lock()
		defer mutex.Unlock()
		names := slices.Clone(openedNames)
		openedNames, lastName = nil, nextLastName
		return names
	}
	options := makeOptions(t)
	store := openTestStore(t, options, fileSystem)
	require.Eventually(t, func() bool { return store.shared.GetStats().ScrubCount > 0 }, storagetest.Timeout, pollInterval)
	store.shared.scrubPositionInterval = 0
	for shard, label := range []string{"a", "damaged", "c", "d", "e"} {
		opened, _ := store.OpenReplica(model.ShardID(shard))
		opened.Write([]byte("row"), model.Value{Data: storagetest.MakeIncompressible(label, 200), Exists: true})
		store.AwaitCallback(func(done func()) { opened.Checkpoint([]byte("metadata"), done) })
	}
	storagetest.FlipBitInMatch(t, filepath.Join(options.Directory, "*.values"), storagetest.MakeIncompressible("damaged", 200))
	resetNames("3-4.values")
	require.ErrorIs(t, store.shared.scrubFiles(ctx, diskio.NewScrubber(store.shared.options.Scheduler)), context.Canceled)
	require.NoError(t, store.shared.Close())

	resetNames("")
	openScrubbedStore(t, options, fileSystem)
	require.Equal(t, []string{"1-2.values", "3-4.values", "4-5.values", "0-1.values", "2-3.values"}, resetNames("")[:5])
}
