package wal

import (
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/storage"
	"github.com/edgechase/edgechase/internal/storage/diskio"
	"github.com/edgechase/edgechase/internal/storage/storagetest"
)

const sectorBytes = 512

type testLog struct {
	storage.Log
	shared *Log
	loop   *storagetest.Loop
}

func makeOptions(t testing.TB) Options {
	return Options{Directory: t.TempDir(), MaxBytes: 4 << 20, Fatal: func(err error) { t.Error(err) }}
}

func openTestLog(t testing.TB, options Options, write func(*os.File, []byte, int64) error) testLog {
	shared, err := openOnDevice(options, &device{write: write})
	require.NoError(t, err)
	loop := storagetest.NewLoop(t)
	return testLog{Log: shared.NewHandle(loop.Post), shared: shared, loop: loop}
}

// entryMarker ends the data of each entry of appendDurably.
const entryMarker = "entry end"

func makeEntryData(index uint64, dataBytes int) []byte {
	return append(storagetest.MakeIncompressible(strconv.FormatUint(index, 10), dataBytes-len(entryMarker)), entryMarker...)
}

func (l testLog) appendDurably(index uint64, dataBytes int) {
	l.Append(0, nil, []raftpb.Entry{{Index: index, Data: makeEntryData(index, dataBytes)}})
	l.loop.AwaitCallback(l.Sync)
}

func listFiles(t *testing.T, directory, suffix string) []string {
	paths, err := filepath.Glob(filepath.Join(directory, "*"+suffix))
	require.NoError(t, err)
	return paths
}

// powerLossDevice persists a random subset of the sectors of one write, and fails from then on.
type powerLossDevice struct {
	t              *testing.T
	mutex          sync.Mutex
	random         *rand.Rand
	remainingCount int
}

func (d *powerLossDevice) writeBlocks(file *os.File, blocks []byte, offset int64) error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.remainingCount--; d.remainingCount > 0 {
		return writeDurably(file, blocks, offset)
	}
	if d.remainingCount < 0 {
		return syscall.EIO
	}
	torn := diskio.AllocateBlocks(len(blocks))
	copy(torn, d.readContent(file)[offset:])
	for start := 0; start < len(blocks); start += sectorBytes {
		if d.random.IntN(4) > 0 {
			copy(torn[start:], blocks[start:start+sectorBytes])
		}
	}
	return errors.Join(syscall.EIO, writeDurably(file, torn, offset))
}

// readContent reads a write-only file that may have been renamed.
func (d *powerLossDevice) readContent(file *os.File) (content []byte) {
	expected, err := file.Stat()
	require.NoError(d.t, err)
	for _, path := range listFiles(d.t, filepath.Dir(file.Name()), "") {
		if actual, err := os.Stat(path); err == nil && os.SameFile(expected, actual) {
			content, err = os.ReadFile(path)
			require.NoError(d.t, err)
		}
	}
	return content
}

type nodeModel [3]storagetest.LogModel

// findRecoveredModel returns the oldest candidate that the log matches.
func findRecoveredModel(t *testing.T, log storage.Log, candidates []nodeModel) nodeModel {
	for shard := range len(nodeModel{}) {
		state, entries := log.Recover(model.ShardID(shard))
		candidates = slices.DeleteFunc(candidates, func(candidate nodeModel) bool { return !candidate[shard].MatchesRecovery(state, entries) })
	}
	require.NotEmpty(t, candidates, "the log is not a prefix of the operations that includes the last sync")
	return candidates[0]
}

func TestPowerLossKeepsSyncedOperations(t *testing.T) {
	t.Parallel()
	options, random := makeOptions(t), rand.New(rand.NewPCG(1, 1))
	candidates := []nodeModel{{}}
	for crash := range uint64(100) {
		failure := make(chan error, 2)
		options.Fatal = func(err error) { failure <- err }
		disk := &powerLossDevice{t: t, random: rand.New(rand.NewPCG(crash, 2)), remainingCount: 3 + random.IntN(25)}
		shared, err := openOnDevice(options, &device{write: disk.writeBlocks})
		require.NoError(t, err)
		callbacks := make(chan func(), 1)
		log := shared.NewHandle(func(callback func()) { callbacks <- callback })
		current := findRecoveredModel(t, log, candidates)
		for err == nil {
			candidates = []nodeModel{current}
			for range 1 + random.IntN(12) {
				shard := random.IntN(len(current))
				current[shard].ApplyRandomOperation(random, log, model.ShardID(shard))
				candidates = append(candidates, current)
			}
			log.Sync(func() {})
			select {
			case callback := <-callbacks:
				callback()
			case err = <-failure:
			}
		}
		require.ErrorIs(t, shared.Close(), syscall.EIO)
	}
}

func TestFullDiskDelaysSyncAndLosesNothing(t *testing.T) {
	t.Parallel()
	options := makeOptions(t)
	var isFull atomic.Bool
	log := openTestLog(t, options, func(file *os.File, blocks []byte, offset int64) error {
		if isFull.Load() {
			return errors.Join(syscall.ENOSPC, writeDurably(file, blocks[:diskio.BlockBytes], offset))
		}
		return writeDurably(file, blocks, offset)
	})
	isFull.Store(true)
	expected, isSynced := []raftpb.Entry{{Index: 1, Data: makeEntryData(1, 5<<20)}}, false
	log.Append(0, nil, expected)
	log.Sync(func() { isSynced = true })
	require.Eventually(t, func() bool {
		stats := log.shared.GetStats()
		return stats.IsFull && stats.StallDuration > 0
	}, storagetest.Timeout, time.Millisecond)
	log.loop.RunPending()
	require.False(t, isSynced)

	isFull.Store(false)
	log.loop.RunUntil(func() bool { return isSynced })
	isFull.Store(true)
	require.ErrorIs(t, log.shared.Close(), syscall.ENOSPC)

	log = openTestLog(t, options, writeDurably)
	_, entries := log.Recover(0)
	require.Equal(t, expected, entries)
	require.NoError(t, log.shared.Close())
}

func TestReclaimBoundsFilesAndKeepsStateOfIdleShard(t *testing.T) {
	t.Parallel()
	const entryCount = 1500
	options := makeOptions(t)
	log := openTestLog(t, options, writeDurably)
	log.Append(1, []byte("idle"), nil)
	for index := uint64(1); index <= entryCount; index++ {
		log.appendDurably(index, 10_000)
		if reclaimIndex := log.GetReclaimIndex(0); reclaimIndex > 0 {
			// The newest segment counts with its full size, and starts anywhere if the writer has extended an earlier one.
			require.Greater(t, int64(index), (options.MaxBytes/2-minSegmentBytes)/10_100, "reclaim was requested far below the limit")
			log.Truncate(0, reclaimIndex)
		}
	}
	require.Zero(t, log.GetReclaimIndex(1))
	require.GreaterOrEqual(t, log.shared.GetStats().SyncCount, uint64(entryCount))
	require.NoError(t, log.shared.Close())
	var diskBytes int64
	for _, path := range listFiles(t, options.Directory, "") {
		info, err := os.Stat(path)
		require.NoError(t, err)
		diskBytes += info.Size()
	}
	require.LessOrEqual(t, diskBytes, options.MaxBytes)

	log = openTestLog(t, options, writeDurably)
	state, _ := log.Recover(1)
	require.Equal(t, "idle", string(state))
	_, entries := log.Recover(0)
	require.EqualValues(t, entryCount, entries[len(entries)-1].Index)
	require.NoError(t, log.shared.Close())
}
