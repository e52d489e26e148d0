package rowstore

import (
	"bytes"
	"fmt"
	"strconv"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/storage"
)

func TestCachesOfIdleReplicasShrinkToShareTheLimit(t *testing.T) {
	t.Parallel()
	options := makeOptions(t)
	store := openTestStore(t, options, vfs.NewMem())
	var caches []*rowCache
	for shard := range model.ShardID(10) {
		opened, _ := store.OpenReplica(shard)
		store.ReadRow(opened, "absent")
		caches = append(caches, opened.(*replica).cache)
		for number := range 5000 {
			opened.Write(fmt.Append(nil, number), model.Value{Data: make([]byte, 1000), Exists: true})
		}
		store.commitVersion(opened, 1)
		_, isCached := opened.ReadCached("4999")
		require.True(t, isCached)
	}
	store.RunUntil(func() bool {
		cacheBytes := 0
		for _, cache := range caches {
			cacheBytes += cache.getMemoryBytes()
		}
		return int64(cacheBytes) <= options.CacheBytes
	})
	require.NoError(t, store.shared.Close())
}

func TestBusyShardTakesTheWholeCacheButNotRowsThatAreRead(t *testing.T) {
	t.Parallel()
	const hotRowCount, valueBytes = 100, 10_000
	options := makeOptions(t)
	options.CacheBytes = 96 << 20
	store := openTestStore(t, options, vfs.NewMem())
	defer func() { require.NoError(t, store.shared.Close()) }()
	idle, _ := store.OpenReplica(0)
	busy, _ := store.shared.NewHandle(store.Post).OpenReplica(1)
	budget := &store.shared.caches
	cacheRows := func(target storage.Replica, firstNumber, count int) {
		target.ReadCached("creates the cache")
		for number := range count {
			key := fmt.Append(nil, firstNumber+number)
			target.(*replica).cacheRow(hashKey(key), key, model.Value{Data: make([]byte, valueBytes), Exists: true})
		}
		store.RunUntil(func() bool { return budget.evictingCount.Load() == 0 })
	}
	cacheRows(idle, 0, 8000)
	for step := range 600 {
		for number := range hotRowCount {
			_, isCached := idle.ReadCached(strconv.Itoa(number))
			require.True(t, isCached, "step %d, row %d", step, number)
		}
		cacheRows(busy, step*50, 50)
		require.LessOrEqual(t, budget.usedBytes.Load(), budget.maxBytes.Load())
	}
	require.Greater(t, int64(busy.(*replica).cache.getMemoryBytes()), budget.maxBytes.Load()*9/10)
}

func TestLargeValueIsCachedOnlyAfterARead(t *testing.T) {
	t.Parallel()
	store := openTestStore(t, makeOptions(t), vfs.NewMem())
	opened, _ := store.OpenReplica(0)
	writeRow := func(content byte) model.Value {
		value := model.Value{Data: bytes.Repeat([]byte{content}, minWriteAroundBytes), Exists: true}
		opened.Write([]byte("large"), value)
		dirty, _ := opened.ReadCached("large")
		require.Equal(t, value, dirty)
		store.commitVersion(opened, int(content))
		return value
	}
	opened.ReadCached("large")
	first := writeRow(1)
	require.Less(t, store.shared.GetCacheBytes(), int64(minWriteAroundBytes))
	require.Equal(t, first, store.ReadRow(opened, "large"))

	second := writeRow(2)
	cached, isCached := opened.ReadCached("large")
	require.True(t, isCached)
	require.Equal(t, second, cached)
	require.NoError(t, store.shared.Close())
}

func TestBlockCacheGrowsWithTheTablesAtTheExpenseOfRows(t *testing.T) {
	t.Parallel()
	const cacheBytes = 64 << 20
	store := &Store{options: Options{CacheBytes: cacheBytes}}
	store.openBlockCache()
	defer store.blocks.Unref()
	for tableBytes, expectedBytes := range map[int64]int64{0: cacheBytes / 8, 1 << 30: 16 << 20, 1 << 40: cacheBytes / 2} {
		store.resizeBlockCache(tableBytes)
		require.Equal(t, cacheBytes-expectedBytes, store.caches.maxBytes.Load())
	}
}

func TestKeyFilterAnswersAbsentRowsAndHidesNone(t *testing.T) {
	t.Parallel()
	const rowCount = 30_000
	options := makeOptions(t)
	options.CacheBytes = 512 << 10
	store := openTestStore(t, options, vfs.NewMem())
	opened, _ := store.OpenReplica(0)
	for number := range rowCount {
		key := fmt.Append(nil, number)
		require.False(t, store.ReadRow(opened, string(key)).Exists)
		opened.Write(key, model.Value{Data: key, Exists: true})
		if number%500 == 0 {
			opened.Checkpoint(key, func() {})
			store.RunUntil(func() bool { return !opened.(*replica).cache.preload.isScanning })
		}
	}
	require.Less(t, store.shared.GetStats().DiskReadCount, uint64(rowCount/20))
	for number := range rowCount {
		key := fmt.Append(nil, number)
		require.Equal(t, key, store.ReadRow(opened, string(key)).Data)
	}
	require.NoError(t, store.shared.Close())
}

func TestPreloadCachesRowsWithoutOverridingWrites(t *testing.T) {
	t.Parallel()
	store := openTestStore(t, makeOptions(t), vfs.NewMem())
	opened, _ := store.OpenReplica(0)
	expected := map[string]string{"stored": "old", "before": "old", "during": "old"}
	writeRow := func(key, value string) {
		expected[key] = value
		opened.Write([]byte(key), model.Value{Data: []byte(value), Exists: true})
	}
	for key, value := range expected {
		writeRow(key, value)
	}
	store.commitVersion(opened, 1)
	writeRow("before", "new")
	for number := range minMissCount {
		store.ReadRow(opened, strconv.Itoa(number))
	}
	state := &opened.(*replica).cache.preload
	require.True(t, state.isScanning)
	writeRow("during", "new")
	writeRow("inserted", "new")
	store.commitVersion(opened, 2)
	store.RunUntil(func() bool { return !state.isScanning })
	for key, value := range expected {
		actual, isCached := opened.ReadCached(key)
		require.True(t, isCached, key)
		require.Equal(t, value, string(actual.Data), key)
		require.False(t, opened.(*replica).index.Load().isAbsent(hashKey([]byte(key)), []byte(key)), key)
	}
	require.NoError(t, store.shared.Close())
}

// The default limit gives each of 100 million rows on five nodes the same memory.
func TestPreloadFitsSmallRowsInto54BytesEach(t *testing.T) {
	t.Parallel()
	const rowCount = 20_000
	options := makeOptions(t)
	options.CacheBytes = (1 << 30) * rowCount / 20_000_000
	store := openTestStore(t, options, vfs.NewMem())
	opened, _ := store.OpenReplica(0)
	formatKey := func(number int) string { return fmt.Sprintf("{399}big/%08d", number) }
	for number := range rowCount {
		opened.Write([]byte(formatKey(number)), model.Value{Data: []byte("1000000"), Exists: true})
	}
	store.commitVersion(opened, 1)
	for number := range rowCount {
		require.True(t, store.ReadRow(opened, formatKey(number)).Exists)
		store.RunUntil(func() bool { return !opened.(*replica).cache.preload.isScanning })
	}
	require.LessOrEqual(t, store.shared.GetStats().DiskReadCount, uint64(2*minMissCount))
	require.InDelta(t, opened.(*replica).cache.getMemoryBytes(), store.shared.GetCacheBytes(), maxPageBytes)
	store.AwaitCallback(opened.Destroy)
	require.Zero(t, store.shared.GetCacheBytes())
	require.NoError(t, store.shared.Close())
}
