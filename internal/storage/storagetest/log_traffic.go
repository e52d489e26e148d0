package storagetest

import (
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/storage"
)

// One node of five at peak: 240 replicas and 120,000 entries per second.
const (
	loopCount            = 4
	shardsPerLoop        = 60
	entriesPerSync       = 30
	syncInterval         = time.Millisecond
	entriesPerTruncation = 2500
)

// RunLogTraffic appends the open-loop traffic of a node for b.N milliseconds,
// and reports CPU time per entry and sync latency.
func RunLogTraffic(b *testing.B, newHandle func(post func(func())) storage.Log) {
	var loops sync.WaitGroup
	var latencies [loopCount][]time.Duration
	startCPUTime := GetCPUTime(b)
	for loopIndex := range loopCount {
		loop := NewLoop(b)
		log := newHandle(loop.Post)
		loops.Go(func() { latencies[loopIndex] = loop.appendEntries(log, loopIndex, b.N) })
	}
	loops.Wait()
	b.ReportMetric(float64(GetCPUTime(b)-startCPUTime)/float64(b.N*loopCount*entriesPerSync), "cpu-ns/entry")
	sorted := slices.Concat(latencies[:]...)
	slices.Sort(sorted)
	b.ReportMetric(float64(sorted[len(sorted)/2].Microseconds()), "p50-µs")
	b.ReportMetric(float64(sorted[len(sorted)*99/100].Microseconds()), "p99-µs")
}

func (l *Loop) appendEntries(log storage.Log, loopIndex, syncCount int) (latencies []time.Duration) {
	var lastIndexes [shardsPerLoop]uint64
	state, entries, random := make([]byte, 24), []raftpb.Entry{{Term: 1, Data: make([]byte, 120)}}, rand.NewChaCha8([32]byte{})
	ticker, start := time.NewTicker(syncInterval), time.Now()
	defer ticker.Stop()
	for startedCount := 0; len(latencies) < syncCount; {
		select {
		case callback := <-l.callbacks:
			callback()
		case <-ticker.C:
		}
		for now := time.Now(); startedCount < min(syncCount, int(now.Sub(start)/syncInterval)); startedCount++ {
			for range entriesPerSync {
				offset := random.Uint64() % shardsPerLoop
				shard := model.ShardID(int(offset)*loopCount + loopIndex)
				lastIndexes[offset]++
				entries[0].Index = lastIndexes[offset]
				_, _ = random.Read(entries[0].Data[:48])
				log.Append(shard, state, entries)
				if entries[0].Index%entriesPerTruncation == 0 {
					log.Truncate(shard, entries[0].Index-1)
				}
			}
			log.Sync(func() { latencies = append(latencies, time.Since(now)) })
		}
	}
	return latencies
}
