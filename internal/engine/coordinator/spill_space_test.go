package coordinator

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/loop"
	"github.com/edgechase/edgechase/internal/harness/knownissue"
	"github.com/edgechase/edgechase/internal/storage/spill"
)

// smallDisk has space for one file of sendLargeSteps, but not for two.
type smallDisk struct{ vfs.FS }

func (smallDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: 3 * model.MaxValueBytes / 2}, nil
}

func TestHolderWaitsAlthoughItsCallExceedsHalfOfTheFreeDisk(t *testing.T) {
	store, err := spill.Open(smallDisk{vfs.NewMem()}, "spill")
	require.NoError(t, err)
	c, callbacks := newTestCoordinator(), make(chan func(), 1)
	c.Context.WriteSpillFile = func(data []byte, done func(error)) loop.SpillFile {
		return store.Write(data, func(callback func()) { callbacks <- callback }, done)
	}
	txn := beginSpilledCalls(c, 1)[0]
	require.True(t, txn.mayBeInCycle())
	(<-callbacks)()
	knownissue.ExpectFailure(t, "Waiting calls that exceed both their memory and half of the free disk", func(t require.TestingT) {
		require.Equal(t, model.OutcomeOpen, txn.lifecycle.outcome, txn.lifecycle.endDetail)
	})
}
