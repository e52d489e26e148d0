package rowstore

import (
	"math/rand/v2"
	"strconv"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/harness/document"
	"github.com/edgechase/edgechase/internal/storage"
	"github.com/edgechase/edgechase/internal/storage/storagetest"
)

// One node of five, with 400 shards, 360,000 row writes per second and a checkpoint every 30 s.
const (
	clusterShardCount   = 400
	nodeReplicaCount    = 240
	nodeLeaderCount     = 80
	writesPerCheckpoint = 27_000
	maxPendingReads     = 64
)

type nodeTraffic struct {
	testStore
	replicas                         [nodeReplicaCount]storage.Replica
	key, value                       []byte
	pendingReads, pendingCheckpoints int
	// documentBytes is 0 for decimal numbers.
	documentBytes int
}

func (n *nodeTraffic) makeKey(shard, row int) []byte {
	n.key = strconv.AppendInt(append(n.key[:0], "customer/id-"...), int64(row*clusterShardCount+shard), 10)
	return n.key
}

func (n *nodeTraffic) writeRow(shard, row int) {
	n.value = document.Append(n.value[:0], "", rand.Int64N(2e7), n.documentBytes)
	n.replicas[shard].Write(n.makeKey(shard, row), model.Value{Data: n.value, Exists: true})
}

func (n *nodeTraffic) startCheckpoint(shard int) {
	n.RunUntil(func() bool { return n.pendingCheckpoints == 0 })
	n.pendingCheckpoints++
	n.replicas[shard].Checkpoint([]byte("metadata"), func() { n.pendingCheckpoints-- })
}

// BenchmarkNodeTraffic reports the CPU time per row write of one replica, including the read
// that precedes it on a leader, checkpoints and compactions. Half of all accesses go to 1% of the rows.
// Five minutes at peak are -benchtime=65000000x.
func BenchmarkNodeTraffic(b *testing.B) {
	b.Run("empty-10M", func(b *testing.B) { runNodeTraffic(b, 10e6/clusterShardCount, 0, false) })
	b.Run("empty-100M", func(b *testing.B) { runNodeTraffic(b, 100e6/clusterShardCount, 0, false) })
	b.Run("loaded-10M", func(b *testing.B) { runNodeTraffic(b, 10e6/clusterShardCount, 0, true) })
	b.Run("loaded-100M", func(b *testing.B) { runNodeTraffic(b, 100e6/clusterShardCount, 0, true) })
	b.Run("documents-1M", func(b *testing.B) { runNodeTraffic(b, 1e6/clusterShardCount, 1000, true) })
}

func runNodeTraffic(b *testing.B, rowsPerShard, documentBytes int, shouldLoad bool) {
	options := makeOptions(b)
	options.CacheBytes, options.ReplicaCount = 1<<30, nodeReplicaCount
	node := nodeTraffic{testStore: openTestStore(b, options, vfs.Default), documentBytes: documentBytes}
	checkpointInterval := min(writesPerCheckpoint, 2<<20/(documentBytes+20))
	for shard := range node.replicas {
		node.replicas[shard], _ = node.OpenReplica(model.ShardID(shard))
		for row := 0; shouldLoad && row < rowsPerShard; row++ {
			node.writeRow(shard, row)
		}
		node.startCheckpoint(shard)
	}
	completeRead := func(value model.Value, _ error) {
		if node.pendingReads--; shouldLoad && !value.Exists {
			b.Fatal("a loaded row is absent")
		}
	}
	startCPUTime := storagetest.GetCPUTime(b)
	for count := 1; b.Loop(); count++ {
		shard, row := rand.IntN(nodeReplicaCount), rand.IntN(rowsPerShard)
		if count%2 == 0 {
			row -= row % 100
		}
		if shard%(nodeReplicaCount/nodeLeaderCount) == 0 {
			node.pendingReads++
			node.replicas[shard].Read(string(node.makeKey(shard, row)), completeRead)
			node.RunUntil(func() bool { return node.pendingReads < maxPendingReads })
			node.RunPending()
		}
		node.writeRow(shard, row)
		if count%checkpointInterval == 0 {
			node.startCheckpoint(count / checkpointInterval * 77 % nodeReplicaCount)
		}
	}
	node.reportAndClose(b, startCPUTime)
}

func (n *nodeTraffic) reportAndClose(b *testing.B, startCPUTime time.Duration) {
	stats := n.shared.GetStats()
	b.ReportMetric(float64(storagetest.GetCPUTime(b)-startCPUTime)/float64(b.N), "cpu-ns/op")
	b.ReportMetric(float64(stats.DiskReadCount)/float64(b.N), "disk-reads/op")
	b.ReportMetric(float64(stats.CompactedBytes)/float64(b.N), "compacted-B/op")
	b.ReportMetric(float64(stats.DiskBytes>>20), "disk-MiB")
	b.ReportMetric(float64(n.shared.values.sumDiskBytes()>>20), "value-files-MiB")
	require.NoError(b, n.shared.Close())
}

// BenchmarkSnapshot exports and imports one shard of a table of 100 million rows.
func BenchmarkSnapshot(b *testing.B) {
	node := nodeTraffic{testStore: openTestStore(b, makeOptions(b), vfs.Default)}
	node.replicas[0], _ = node.OpenReplica(0)
	for row := range 100_000_000 / clusterShardCount {
		node.writeRow(0, row)
	}
	node.startCheckpoint(0)
	node.startCheckpoint(0) // Waits for the first checkpoint.
	replica, _ := node.OpenReplica(1)
	for b.Loop() {
		target := replica.OpenImport()
		node.CopyChunks(node.replicas[0].OpenExport(), target)
		node.AwaitCallback(func(done func()) { storagetest.CommitImport(target, nil, done) })
	}
	require.NoError(b, node.shared.Close())
}

// BenchmarkCacheMiss reports the CPU time of a read that reaches the database, in shards of a table
// of 100 million rows that have 0 to 5 checkpoints in level 0. The operating system caches the files.
func BenchmarkCacheMiss(b *testing.B) {
	const shardCount, rowsPerShard = 24, 100_000_000 / clusterShardCount
	options := makeOptions(b)
	options.CacheBytes = (1 << 30) * shardCount / nodeLeaderCount
	node := nodeTraffic{testStore: openTestStore(b, options, vfs.Default)}
	for shard := range shardCount {
		node.replicas[shard], _ = node.OpenReplica(model.ShardID(shard))
		for row := range rowsPerShard {
			node.writeRow(shard, row)
		}
		node.startCheckpoint(shard)
		for range shard % 6 {
			for range writesPerCheckpoint {
				node.writeRow(shard, rand.IntN(rowsPerShard))
			}
			node.startCheckpoint(shard)
		}
	}
	node.RunUntil(func() bool { return node.pendingCheckpoints == 0 })
	completeRead := func(value model.Value, _ error) {
		if node.pendingReads--; !value.Exists {
			b.Fatal("a loaded row is absent")
		}
	}
	startCPUTime := storagetest.GetCPUTime(b)
	for b.Loop() {
		shard := rand.IntN(shardCount)
		opened := node.replicas[shard].(*replica)
		node.pendingReads++
		// The result of a read with an old generation is not cached.
		opened.handle.submitRead(&diskRead{replica: opened, key: string(node.makeKey(shard, rand.IntN(rowsPerShard))), done: completeRead})
		node.RunUntil(func() bool { return node.pendingReads < maxPendingReads })
	}
	node.reportAndClose(b, startCPUTime)
}

// BenchmarkSkewedLargeRows reads and writes Zipf-distributed rows of a table that is four times as large as the cache.
func BenchmarkSkewedLargeRows(b *testing.B) {
	b.Run("1KiB", func(b *testing.B) { runSkewedLargeRows(b, func() int { return 1 << 10 }) })
	b.Run("0-2KiB", func(b *testing.B) { runSkewedLargeRows(b, func() int { return rand.IntN(2 << 10) }) })
}

func runSkewedLargeRows(b *testing.B, drawValueBytes func() int) {
	const rowCount, dirtyRowCount = 50_000, 2000
	options := makeOptions(b)
	options.CacheBytes = rowCount << 10 / 4
	node := nodeTraffic{testStore: openTestStore(b, options, vfs.Default), value: make([]byte, 2<<10)}
	node.replicas[0], _ = node.OpenReplica(0)
	writeRow := func(row int) {
		node.replicas[0].Write(node.makeKey(0, row), model.Value{Data: node.value[:drawValueBytes()], Exists: true})
	}
	for row := range rowCount {
		writeRow(row)
	}
	rows, ranks := rand.Perm(rowCount), rand.NewZipf(rand.New(rand.NewPCG(rand.Uint64(), 0)), 1.01, 10, rowCount-1)
	startCPUTime := storagetest.GetCPUTime(b)
	for count := 0; b.Loop(); count++ {
		if count%dirtyRowCount == 0 {
			node.startCheckpoint(0)
		}
		row := rows[ranks.Uint64()]
		node.ReadRow(node.replicas[0], string(node.makeKey(0, row)))
		writeRow(row)
	}
	node.reportAndClose(b, startCPUTime)
}
