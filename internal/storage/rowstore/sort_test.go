package rowstore

import (
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/model"
)

func TestSortKeepsTheNewestEntryOfKeysWithLongCommonPrefixes(t *testing.T) {
	for seed := range uint64(300) {
		random, entries, newest := rand.New(rand.NewPCG(seed, 0)), arena{}, map[string]address{}
		prefixBytes := 1 + random.IntN(60)
		for range 1 + random.IntN(100) {
			key := strings.Repeat("\xff", prefixBytes+random.IntN(1+prefixBytes%20)) + strings.Repeat("\x00", random.IntN(3)) + "ab"[:random.IntN(3)]
			newest[key] = entries.appendEntry([]byte(key), model.Value{})
		}
		var expected, actual []address
		for _, key := range slices.Sorted(maps.Keys(newest)) {
			expected = append(expected, newest[key])
		}
		for _, item := range entries.sortMatching(entries.start, func([]byte) bool { return true }) {
			actual = append(actual, item.entry)
		}
		require.Equal(t, expected, actual, "seed %d", seed)
	}
}

func BenchmarkSortRequestRecords(b *testing.B) {
	const recordCount = 4000
	var entries arena
	for range recordCount {
		entries.appendEntry([]byte(model.RequestRecordPrefix+strconv.Itoa(rand.Int())), model.Value{})
	}
	for b.Loop() {
		entries.sortMatching(entries.start, func([]byte) bool { return true })
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*recordCount), "ns/record")
}
