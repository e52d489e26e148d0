package rowstore

import (
	"cmp"
	"flag"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strconv"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/harness/document"
	"github.com/edgechase/edgechase/internal/storage"
	"github.com/edgechase/edgechase/internal/storage/diskio"
	"github.com/edgechase/edgechase/internal/storage/storagetest"
)

var (
	shardRowCount    = flag.Int("shard.rows", 250_000, "rows of BenchmarkLargeShard")
	shardValueBytes  = flag.Int("shard.value-bytes", 1000, "size of each value")
	shardCacheMiB    = flag.Int64("shard.cache-mib", 0, "size of the caches; 0 is 1/32 of the values")
	shardDirectory   = flag.String("shard.directory", "", "keeps the store, so that later runs need no load")
	shardReadLatency = flag.Duration("shard.read-latency", time.Millisecond, "latency of the emulated disk; 0 for the real disk")
	shardIOPS        = flag.Uint("shard.iops", 0, "operations per second of the emulated disk, except in the load")
)

// largeShard is shard 0 of a store. Its keys and values are those of the workloads of edgechase bench, with the table "big".
type largeShard struct {
	testStore
	*testing.B
	replica    storage.Replica
	metadata   []byte
	key, value []byte
	isWriting  bool
}

// openLargeShard starts with empty caches, the kernel's included.
func openLargeShard(b *testing.B, directory string, caps diskio.Caps) *largeShard {
	paths, err := filepath.Glob(filepath.Join(directory, "*.*"))
	require.NoError(b, err)
	for _, path := range paths {
		storagetest.DropCachedPages(b, path)
	}
	options := makeOptions(b)
	options.Directory, options.Scheduler = directory, diskio.NewScheduler(caps)
	options.CacheBytes = cmp.Or(*shardCacheMiB<<20, int64(*shardRowCount**shardValueBytes/32))
	shard := &largeShard{testStore: openTestStore(b, options, vfs.Default), B: b}
	shard.replica, shard.metadata = shard.OpenReplica(0)
	b.Cleanup(func() { require.NoError(b, shard.shared.Close()) })
	return shard
}

func (s *largeShard) makeKey(row int) []byte {
	s.key = strconv.AppendInt(append(s.key[:0], "{0}big/"...), int64(row), 10)
	return s.key
}

// writeRows checkpoints like a replica, and pauses while compactions are due, so that none is saved by a backlog.
func (s *largeShard) writeRows(count int, getRow func(index int) int) {
	checkpointRowCount := 2 << 20 / (*shardValueBytes + 20)
	startStats, startBytes, startCPUTime := s.shared.GetStats(), s.shared.options.Scheduler.GetStats(), storagetest.GetCPUTime(s)
	for index := range count {
		key := s.makeKey(getRow(index))
		s.value = document.Append(s.value[:0], string(key), 1_000_000, *shardValueBytes)
		s.replica.Write(key, model.Value{Data: s.value, Exists: true})
		if (index+1)%checkpointRowCount == 0 || index == count-1 {
			s.RunUntil(func() bool { return !s.isWriting })
			for ; s.shared.levelZeroDepth.Load() > compactionDepth+2; s.shared.sampleMetrics() {
				time.Sleep(pollInterval)
			}
			s.isWriting = true
			s.replica.Checkpoint(s.metadata, func() { s.isWriting = false })
		}
	}
	s.RunUntil(func() bool { return !s.isWriting })
	s.shared.sampleMetrics()
	stats, diskStats := s.shared.GetStats(), s.shared.options.Scheduler.GetStats()
	entries, err := os.ReadDir(s.shared.options.Directory)
	require.NoError(s, err)
	s.ReportMetric(float64(stats.CompactedBytes-startStats.CompactedBytes)/float64(count), "compacted-B/row")
	s.ReportMetric(float64(diskStats.Reads.Count-startBytes.Reads.Count)/float64(count), "reads/row")
	s.ReportMetric(float64((storagetest.GetCPUTime(s)-startCPUTime).Microseconds())/float64(count), "CPU-µs/row")
	s.ReportMetric(float64(stats.DiskBytes>>20), "disk-MiB")
	s.ReportMetric(float64(len(entries)), "files")
}

// readRows keeps clientCount uniformly random reads in progress until isComplete, and checks their values.
func (s *largeShard) readRows(clientCount int, isComplete func() bool) {
	var decoder document.Decoder
	pendingCount := 0
	for !isComplete() {
		key := string(s.makeKey(rand.IntN(*shardRowCount)))
		pendingCount++
		s.replica.Read(key, func(value model.Value, err error) {
			pendingCount--
			if _, parseError := strconv.Atoi(string(decoder.Decode(key, value.Data))); err != nil || parseError != nil {
				s.Fatalf("row %s has the value %q, and the error %v", key, value.Data, err)
			}
		})
		s.RunUntil(func() bool { return pendingCount < clientCount })
	}
	s.RunUntil(func() bool { return pendingCount == 0 })
}

// BenchmarkLargeShard uses a shard that was written in random order, and is much larger than the caches. Run it with -benchtime=1x.
func BenchmarkLargeShard(b *testing.B) {
	directory, caps := cmp.Or(*shardDirectory, b.TempDir()), diskio.Caps{ReadLatency: *shardReadLatency, IOPS: *shardIOPS}
	b.Run("load", func(b *testing.B) {
		rows := rand.Perm(*shardRowCount)
		openLargeShard(b, directory, diskio.Caps{}).writeRows(len(rows), func(index int) int { return rows[index] })
	})
	b.Run("overwrite", func(b *testing.B) {
		openLargeShard(b, directory, diskio.Caps{}).writeRows(*shardRowCount/5, func(int) int { return rand.IntN(*shardRowCount) })
	})
	b.Run("miss", func(b *testing.B) {
		const clientCount, duration = 256, 5 * time.Second
		shard, start := openLargeShard(b, directory, caps), time.Now()
		shard.readRows(clientCount, func() bool {
			return time.Since(start) > time.Second && !shard.replica.(*replica).cache.preload.isScanning
		})
		b.ReportMetric(time.Since(start).Seconds(), "warm-up-s")
		scheduler := shard.shared.options.Scheduler
		start, startCPUTime, startReads, startMissCount := time.Now(), storagetest.GetCPUTime(b), scheduler.GetStats().Reads, shard.shared.GetStats().DiskReadCount
		shard.readRows(clientCount, func() bool { return time.Since(start) > duration })
		reads, missCount := scheduler.GetStats().Reads, float64(shard.shared.GetStats().DiskReadCount-startMissCount)
		b.ReportMetric(missCount/duration.Seconds(), "misses/s")
		b.ReportMetric(float64(reads.Count-startReads.Count)/missCount, "reads/miss")
		b.ReportMetric(float64(reads.Duration-startReads.Duration)/float64(duration), "reads-in-flight")
		b.ReportMetric(float64((storagetest.GetCPUTime(b)-startCPUTime).Microseconds())/missCount, "CPU-µs/miss")
		b.ReportMetric(float64(shard.shared.GetCacheBytes()>>20), "cache-MiB")
	})
	b.Run("scan", func(b *testing.B) {
		const maxDuration = time.Minute
		shard := openLargeShard(b, directory, caps)
		view, keys := shard.replica.OpenRowView(), storage.KeyRange{End: []byte("{0}big0")}
		defer view.Close()
		rowCount, start, startCPUTime := 0, time.Now(), storagetest.GetCPUTime(b)
		for hasMore := true; hasMore && time.Since(start) < maxDuration; {
			shard.AwaitCallback(func(done func()) {
				view.ReadRanges([]storage.KeyRange{keys}, storage.PageLimit{RowCount: 1000, ByteCount: 1 << 20}, func(page storage.RowPage, err error) {
					require.NoError(b, err)
					rowCount, hasMore, keys.Start = rowCount+page.RowCount, page.HasMore, page.NextKey
					require.True(b, hasMore || rowCount == *shardRowCount, "the scan has ended after %d rows", rowCount)
					done()
				})
			})
		}
		b.ReportMetric(float64(rowCount)/time.Since(start).Seconds(), "rows/s")
		b.ReportMetric(float64(shard.shared.options.Scheduler.GetStats().Reads.Count)/float64(rowCount), "reads/row")
		b.ReportMetric(float64((storagetest.GetCPUTime(b)-startCPUTime).Microseconds())/float64(rowCount), "CPU-µs/row")
	})
}
