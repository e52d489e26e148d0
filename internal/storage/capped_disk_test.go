package storage_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/harness/document"
	"github.com/edgechase/edgechase/internal/storage"
	"github.com/edgechase/edgechase/internal/storage/diskio"
	"github.com/edgechase/edgechase/internal/storage/diskshare"
	"github.com/edgechase/edgechase/internal/storage/rowstore"
	"github.com/edgechase/edgechase/internal/storage/storagetest"
	"github.com/edgechase/edgechase/internal/storage/wal"
)

// cappedLoad writes uniformly random rows to a node's log and row store, as its replicas would. It runs on the
// clock of synctest, on which only the caps take time, so its results do not depend on the speed of the machine.
type cappedLoad struct {
	caps                 diskio.Caps
	shardCount, rowCount int
	valueBytes           int
	offeredMiBPerSecond  float64
	maxLogBytes          int64
	duration             time.Duration
}

// cappedResult covers the second half of a run, except for the maximums.
type cappedResult struct {
	valueMiBPerSecond, diskMiBPerSecond float64
	// amplification is the bytes written per value byte, without the zeros of new log segments.
	amplification, logAmplification float64
	medianSync, p99Sync             time.Duration
	maxDebt                         float64
	maxLogBytes, compactedBytes     int64
}

type cappedReplica struct {
	storage.Replica
	lastIndex, durableIndex uint64
	dirtyLimitBytes         int
	isWriting               bool
}

type cappedNode struct {
	cappedLoad
	random   *rand.Rand
	log      storage.Log
	replicas []cappedReplica
	value    []byte

	unsyncedBytes, syncedBytes int
	syncDelays                 []time.Duration
}

func (l cappedLoad) run(t *testing.T) (result cappedResult) {
	synctest.Test(t, func(t *testing.T) {
		scheduler, loop, reportError := diskio.NewScheduler(l.caps), storagetest.NewLoop(t), func(err error) { t.Error(err) }
		rows, err := rowstore.Open(rowstore.Options{Directory: t.TempDir(), CacheBytes: 64 << 20, Scheduler: scheduler, Fatal: reportError})
		require.NoError(t, err)
		log, err := wal.Open(wal.Options{Directory: t.TempDir(), MaxBytes: l.maxLogBytes, Scheduler: scheduler, Fatal: reportError})
		require.NoError(t, err)
		node := &cappedNode{cappedLoad: l, random: rand.New(rand.NewPCG(1, 1)), log: log.NewHandle(loop.Post)}
		store := rows.NewHandle(loop.Post)
		for shard := range model.ShardID(l.shardCount) {
			replica, _ := store.OpenReplica(shard)
			node.replicas = append(node.replicas, cappedReplica{Replica: replica})
		}
		for range 2 {
			start := scheduler.GetStats()
			node.syncedBytes, node.syncDelays = 0, nil
			node.offerLoad(loop, l.duration/2, func() float64 {
				debt := storage.GetDebt(node.log, store)
				result.maxDebt, result.maxLogBytes = max(result.maxDebt, debt), max(result.maxLogBytes, log.GetStats().DiskBytes)
				return debt
			})
			end := scheduler.GetStats()
			byteCount := float64(end.GetTotalBytes() - start.GetTotalBytes())
			result.diskMiBPerSecond = (byteCount + float64(end.Reads.Bytes-start.Reads.Bytes)) / (1 << 20) / (l.duration / 2).Seconds()
			byteCount -= float64(end.BackgroundBytes[diskshare.Maintenance] - start.BackgroundBytes[diskshare.Maintenance])
			result.amplification, result.logAmplification = byteCount/float64(node.syncedBytes), float64(end.LogBytes-start.LogBytes)/float64(node.syncedBytes)
		}
		slices.Sort(node.syncDelays)
		result.medianSync, result.p99Sync = node.syncDelays[len(node.syncDelays)/2], node.syncDelays[len(node.syncDelays)*99/100]
		result.valueMiBPerSecond = float64(node.syncedBytes) / (1 << 20) / (l.duration / 2).Seconds()
		result.compactedBytes = int64(rows.GetStats().CompactedBytes)
		t.Logf("%+v; store of %d MiB", result, rows.GetStats().DiskBytes>>20)
		require.NoError(t, log.Close())
		require.NoError(t, rows.Close())
	})
	return result
}

// offerLoad stands in for byte credits with a window of 5 ms of the disk's bandwidth, and a rate that falls with the debt.
func (n *cappedNode) offerLoad(loop *storagetest.Loop, duration time.Duration, getDebt func() float64) {
	const step = 250 * time.Microsecond
	windowBytes, dueBytes := int(n.caps.MiBPerSecond<<20)/200, 0.0
	for end := time.Now().Add(duration); time.Now().Before(end); time.Sleep(step) {
		loop.RunPending()
		rate := n.offeredMiBPerSecond
		if debt := getDebt(); debt > 0 {
			rate = min(rate, 2*float64(n.caps.MiBPerSecond)*(1-debt)*(1-debt))
		}
		dueBytes = min(dueBytes+rate*(1<<20)*step.Seconds(), float64(4*(windowBytes+n.valueBytes)))
		byteCount, start := 0, time.Now()
		for ; dueBytes >= float64(n.valueBytes) && n.unsyncedBytes+byteCount < windowBytes; dueBytes -= float64(n.valueBytes) {
			n.writeRow()
			byteCount += n.valueBytes
		}
		if byteCount > 0 {
			n.unsyncedBytes += byteCount
			n.log.Sync(func() {
				n.unsyncedBytes, n.syncedBytes = n.unsyncedBytes-byteCount, n.syncedBytes+byteCount
				n.syncDelays = append(n.syncDelays, time.Since(start))
			})
		}
	}
}

func (n *cappedNode) writeRow() {
	row := n.random.IntN(n.rowCount)
	shard, key := model.ShardID(row%n.shardCount), fmt.Sprintf("booking/%09d", row)
	replica := &n.replicas[shard]
	replica.lastIndex++
	n.value = document.Append(append(n.value[:0], key...), key, int64(replica.lastIndex), n.valueBytes)
	n.log.Append(shard, nil, []raftpb.Entry{{Term: 1, Index: replica.lastIndex, Data: n.value}})
	replica.Write(n.value[:len(key)], model.Value{Data: n.value[len(key):], Exists: true})
	if replica.dirtyLimitBytes == 0 {
		replica.dirtyLimitBytes = 1<<20 + n.random.IntN(2<<20)
	}
	if !replica.isWriting && (replica.GetDirtyBytes() >= replica.dirtyLimitBytes || n.log.GetReclaimIndex(shard) > replica.durableIndex) {
		index := replica.lastIndex
		replica.isWriting, replica.dirtyLimitBytes = true, 0
		replica.Checkpoint(nil, func() {
			replica.isWriting, replica.durableIndex = false, index
			n.log.Truncate(shard, index)
		})
	}
}

func TestLogSyncsStayShortBesideBackgroundWork(t *testing.T) {
	const maxLogBytes = 64 << 20
	slowVolume := diskio.Caps{MiBPerSecond: 16, IOPS: 3000}
	for name, test := range map[string]struct {
		cappedLoad
		// The window of offerLoad alone delays a sync by 5 ms beyond capacity, and a row of 1 MiB by up to 63 ms.
		// A checkpoint that is written at once adds over 100 ms.
		maxP99Sync time.Duration
	}{
		"16 B":             {cappedLoad{caps: diskio.Caps{MiBPerSecond: 16, IOPS: 1000}, valueBytes: 16, offeredMiBPerSecond: 0.4}, 15 * time.Millisecond},
		"1 KB":             {cappedLoad{caps: slowVolume, valueBytes: 1000, offeredMiBPerSecond: 2}, 15 * time.Millisecond},
		"1 KB, overloaded": {cappedLoad{caps: slowVolume, valueBytes: 1000, offeredMiBPerSecond: 40}, 40 * time.Millisecond},
		"1 MiB":            {cappedLoad{caps: slowVolume, valueBytes: 1 << 20, offeredMiBPerSecond: 2}, 100 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			load := test.cappedLoad
			load.shardCount, load.rowCount, load.maxLogBytes, load.duration = 2, 40<<20/load.valueBytes, maxLogBytes, 40*time.Second
			result := load.run(t)
			require.LessOrEqual(t, result.p99Sync, test.maxP99Sync)
			require.Positive(t, result.compactedBytes)
			require.LessOrEqual(t, result.maxLogBytes, int64(maxLogBytes))
			if capacity := float64(load.caps.MiBPerSecond); load.offeredMiBPerSecond > capacity {
				require.Greater(t, result.diskMiBPerSecond, 0.95*capacity)
				require.Less(t, result.amplification, 1.4)
			} else {
				require.InEpsilon(t, load.offeredMiBPerSecond, result.valueMiBPerSecond, 0.05)
				require.Zero(t, result.maxDebt)
			}
		})
	}
}
