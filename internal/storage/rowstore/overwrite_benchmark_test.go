package rowstore

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/harness/document"
	"github.com/edgechase/edgechase/internal/storage"
	"github.com/edgechase/edgechase/internal/storage/storagetest"
)

// BenchmarkOverwrittenDocuments measures followers whose value files have reached their steady size. An operation is
// one checkpoint of each shard, with uniformly random keys. Run it with -benchtime 50x, which overwrites four times the rows.
func BenchmarkOverwrittenDocuments(b *testing.B) {
	const shardCount, rowCount, checkpointRowCount = 4, 25_000, 2000
	store := openTestStore(b, makeOptions(b), vfs.Default)
	defer func() { require.NoError(b, store.shared.Close()) }()
	var replicas [shardCount]storage.Replica
	for shard := range replicas {
		replicas[shard], _ = store.OpenReplica(model.ShardID(shard))
	}
	random, value := rand.New(rand.NewPCG(1, 1)), []byte(nil)
	writeCheckpoints := func(selectRow func(index int) int) {
		for _, replica := range replicas {
			for index := range checkpointRowCount {
				key := fmt.Sprintf("bookings/%d", selectRow(index)*397)
				value = document.Append(value[:0], key, random.Int64(), 500+random.IntN(1000))
				replica.Write([]byte(key), model.Value{Data: value, Exists: true})
			}
			store.AwaitCallback(func(done func()) { replica.Checkpoint([]byte("metadata"), done) })
		}
	}
	for start := 0; start < rowCount; start += checkpointRowCount {
		writeCheckpoints(func(index int) int { return (start + index) % rowCount })
	}
	liveBytes, peakBytes := store.shared.values.sumDiskBytes(), int64(0)
	overwriteRows := func() {
		writeCheckpoints(func(int) int { return random.IntN(rowCount) })
		peakBytes = max(peakBytes, store.shared.values.sumDiskBytes())
	}
	for range 2 * rowCount / checkpointRowCount {
		overwriteRows()
	}
	startTime, startBytes := storagetest.GetCPUTime(b), store.shared.options.Scheduler.GetStats().GetTotalBytes()
	for b.Loop() {
		overwriteRows()
	}
	writeCount := float64(b.N * shardCount * checkpointRowCount)
	b.ReportMetric(float64(storagetest.GetCPUTime(b)-startTime)/writeCount, "cpu-ns/write")
	b.ReportMetric(float64(store.shared.options.Scheduler.GetStats().GetTotalBytes()-startBytes)/writeCount, "disk-B/write")
	b.ReportMetric(float64(peakBytes)/float64(liveBytes), "peak-space")
}
