package wal

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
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

func removeFiles(_ error, paths ...string) (err error) {
	for _, path := range paths {
		err = errors.Join(err, os.Remove(path))
	}
	return err
}

func openSalvagedLog(t *testing.T, options Options) testLog {
	options.Quarantine = removeFiles
	shared, err := Open(options)
	require.NoError(t, err)
	loop := storagetest.NewLoop(t)
	return testLog{Log: shared.NewHandle(loop.Post), shared: shared, loop: loop}
}

// raftHistory is the log of one shard. Unlike storagetest.LogModel, it has Raft's log matching property.
type raftHistory struct {
	term, truncatedIndex uint64
	entries              []raftpb.Entry
}

func (h *raftHistory) applyRandomOperation(random *rand.Rand, log storage.Log, shard model.ShardID) {
	switch choice, count := random.IntN(100), random.IntN(len(h.entries)+1); {
	case choice < 1:
		h.truncatedIndex, h.entries = h.truncatedIndex+uint64(len(h.entries))+10, nil
		log.Reset(shard, []byte("state"))
		return
	case choice < 4:
		h.truncatedIndex, h.entries = h.truncatedIndex+uint64(count), h.entries[count:]
		log.Truncate(shard, h.truncatedIndex)
		return
	case choice < 10:
		h.term, h.entries = h.term+1, h.entries[:max(count, len(h.entries)-3)]
	}
	index := h.truncatedIndex + uint64(len(h.entries)) + 1
	h.entries = append(h.entries, raftpb.Entry{Term: h.term, Index: index, Data: storagetest.MakeHalfCompressible(fmt.Sprint(h.term, index), 2000)})
	log.Append(shard, nil, h.entries[len(h.entries)-1:])
}

// damageSegment removes or truncates a segment, clears one of its blocks, or flips a bit.
func damageSegment(t *testing.T, random *rand.Rand, path string) {
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	switch offset := random.IntN(len(content) >> (12 * random.IntN(2))); random.IntN(6) {
	case 0:
		require.NoError(t, os.Remove(path))
		return
	case 1:
		content = content[:offset]
	case 2:
		clear(content[offset&^(diskio.BlockBytes-1):][:diskio.BlockBytes])
	default:
		content[offset] ^= 0x10
	}
	require.NoError(t, os.WriteFile(path, content, 0o600))
}

func TestSalvagedShardIsCompleteOrReportsItsLastPosition(t *testing.T) {
	t.Parallel()
	completeCount, lossCount := 0, 0
	for seed := range uint64(40) {
		options, random := makeOptions(t), rand.New(rand.NewPCG(seed, 1))
		log := openTestLog(t, options, writeDurably)
		var histories [8]raftHistory
		for len(listFiles(t, options.Directory, segmentSuffix)) < 5 {
			shard := random.IntN(len(histories))
			histories[shard].applyRandomOperation(random, log, model.ShardID(shard))
			if random.IntN(8) == 0 {
				log.loop.AwaitCallback(log.Sync)
			}
		}
		log.loop.AwaitCallback(log.Sync)
		require.NoError(t, log.shared.Close())
		paths := listFiles(t, options.Directory, segmentSuffix)
		for _, index := range random.Perm(len(paths) - 2)[:1+random.IntN(2)] {
			damageSegment(t, random, paths[index])
		}

		log = openSalvagedLog(t, options)
		for shard, expected := range histories {
			_, entries := log.Recover(model.ShardID(shard))
			if loss := log.GetLoss(model.ShardID(shard)); loss == (storage.LogLoss{}) {
				completeCount++
				require.Equal(t, slices.Concat(expected.entries), slices.Concat(entries), "seed %d, shard %d", seed, shard)
			} else {
				lossCount++
				last := expected.entries[len(expected.entries)-1]
				require.Equal(t, storage.LogLoss{Term: last.Term, Index: last.Index}, loss, "seed %d, shard %d", seed, shard)
			}
		}
		require.NoError(t, log.shared.Close())
	}
	require.Greater(t, min(completeCount, lossCount), 30)
}

// writeThreeBatches gives shard 0 three entries and shard 1 one, and damages the second entry of shard 0.
func writeThreeBatches(t *testing.T, options Options) testLog {
	log := openTestLog(t, options, writeDurably)
	log.Append(1, nil, []raftpb.Entry{{Index: 1}})
	for index, dataBytes := range []int{10, 2 * diskio.BlockBytes, 10} {
		log.appendDurably(uint64(index+1), dataBytes)
	}
	storagetest.FlipBitInMatch(t, filepath.Join(options.Directory, "*"), makeEntryData(2, 2*diskio.BlockBytes))
	return log
}

func TestLossSurvivesCrashesUntilItIsCleared(t *testing.T) {
	t.Parallel()
	options := makeOptions(t)
	require.NoError(t, writeThreeBatches(t, options).shared.Close())
	options.Quarantine = func(error, ...string) error { return os.ErrClosed }
	_, err := Open(options)
	require.ErrorIs(t, err, os.ErrClosed)

	for restartCount, expected := range []storage.LogLoss{{Index: 3}, {Index: 3}, {}} {
		log := openSalvagedLog(t, options)
		_, entries := log.Recover(0)
		require.Len(t, entries, 1)
		require.Equal(t, expected, log.GetLoss(0))
		require.Zero(t, log.GetLoss(1))
		if restartCount == 1 {
			log.ClearLoss(0)
			log.loop.AwaitCallback(log.Sync)
		}
		require.NoError(t, log.shared.Close())
	}
}

func TestLossIsUnknownWithoutLaterSummary(t *testing.T) {
	t.Parallel()
	options, header := makeOptions(t), segmentHeader{salt: rand.Uint64()}
	content := header.appendTo(nil)
	for shard, text := range []string{"before", "damaged", "after"} {
		records := appendRecord(nil, kindEntry, model.ShardID(shard), &raftpb.Entry{Index: 1, Data: []byte(text)})
		content = batch{records: records}.appendTo(content, header.salt)
	}
	content[bytes.Index(content, []byte("damaged"))]++
	content = append(content, make([]byte, minSegmentBytes)...)
	require.NoError(t, os.WriteFile(formatPath(options.Directory, 0, segmentSuffix), content, 0o600))

	log := openSalvagedLog(t, options)
	require.Equal(t, storage.LogLoss{Term: math.MaxUint64, Index: math.MaxUint64}, log.GetLoss(0))
	require.Zero(t, log.GetLoss(2))
	require.NoError(t, log.shared.Close())
}

func TestLogWithoutAnyBatchOpensEmpty(t *testing.T) {
	t.Parallel()
	options := makeOptions(t)
	require.NoError(t, writeThreeBatches(t, options).shared.Close())
	require.NoError(t, os.Remove(formatPath(options.Directory, 0, segmentSuffix)))
	log := openSalvagedLog(t, options)
	_, entries := log.Recover(0)
	require.Empty(t, entries)
	require.NoError(t, log.shared.Close())
}

func TestUnreadableBlockCostsOnlyItsBatches(t *testing.T) {
	t.Parallel()
	header := segmentHeader{salt: 0x0123456789abcdef}
	content := header.appendTo(nil)
	for range 6 { // Batch n lies in blocks n and n+1.
		content = batch{records: bytes.Repeat([]byte{'x'}, diskio.BlockBytes)}.appendTo(content, header.salt)
	}
	for block, expectedCount := range []int{0, 4, 4, 4, 4, 4, 5} {
		var found readableSegment
		data := make([]byte, len(content))
		found.parseContent(data, readBlocks(failingReader{bytes.NewReader(content), int64(block * diskio.BlockBytes)}, data))
		require.Len(t, found.batches, expectedCount, "block %d", block)
		hasGap := slices.ContainsFunc(found.batches, func(next locatedBatch) bool { return next.followsGap })
		require.True(t, hasGap || found.isEndDamaged, "block %d", block)
	}
}

type failingReader struct {
	*bytes.Reader
	failingOffset int64
}

func (r failingReader) ReadAt(data []byte, offset int64) (int, error) {
	if offset == r.failingOffset {
		return 0, syscall.EIO
	}
	return r.Reader.ReadAt(data, offset)
}

func TestScrubReleasesDamagedSegment(t *testing.T) {
	t.Parallel()
	options := makeOptions(t)
	log := writeThreeBatches(t, options)
	require.Eventually(t, func() bool {
		log.shared.requestSummary()
		return log.shared.scrubSegments(t.Context(), diskio.NewScrubber(log.shared.writer.device.scheduler)) == nil && log.GetReclaimIndex(0) > 0
	}, storagetest.Timeout, 10*time.Millisecond)
	for shard, expectedIndex := range []uint64{3, 1} {
		require.Equal(t, expectedIndex, log.GetReclaimIndex(model.ShardID(shard)))
		log.Truncate(model.ShardID(shard), expectedIndex)
	}
	require.Eventually(t, func() bool {
		return !slices.Contains(listFiles(t, options.Directory, segmentSuffix), formatPath(options.Directory, 0, segmentSuffix))
	}, storagetest.Timeout, 10*time.Millisecond)
	require.NoError(t, log.shared.Close())
	require.NoError(t, openTestLog(t, options, writeDurably).shared.Close())
}
