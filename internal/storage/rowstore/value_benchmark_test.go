package rowstore

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/harness/document"
	"github.com/edgechase/edgechase/internal/storage/storagetest"
)

// BenchmarkStoredDocuments uses a shard of 25,000 rows of 1 KB, each overwritten about three times, with the page cache but no row cache.
func BenchmarkStoredDocuments(b *testing.B) {
	const rowCount, checkpointRowCount = 25_000, 2000
	options, random := makeOptions(b), rand.New(rand.NewPCG(1, 1))
	options.CacheBytes = 0
	store := openTestStore(b, options, vfs.Default)
	replica, _ := store.OpenReplica(0)
	makeKey := func(row int) string { return fmt.Sprintf("booking/%09d", row) }
	for index := range 4 * rowCount {
		key := makeKey(index)
		if index >= rowCount {
			key = makeKey(random.IntN(rowCount))
		}
		replica.Write([]byte(key), model.Value{Data: document.Append(nil, key, int64(index), 1000), Exists: true})
		if (index+1)%checkpointRowCount == 0 {
			store.AwaitCallback(func(done func()) { replica.Checkpoint(nil, done) })
		}
	}
	for name, operation := range map[string]func(){
		"read": func() { require.True(b, store.ReadRow(replica, makeKey(random.IntN(rowCount))).Exists) },
		"copy": func() {
			target := replica.OpenImport()
			store.CopyChunks(replica.OpenExport(), target)
			target.Abort()
		},
	} {
		b.Run(name, func(b *testing.B) {
			start := storagetest.GetCPUTime(b)
			for b.Loop() {
				operation()
			}
			b.ReportMetric(float64((storagetest.GetCPUTime(b)-start).Microseconds())/float64(b.N), "CPU-µs/op")
		})
	}
	require.NoError(b, store.shared.Close())
}
