package workload

import (
	"bytes"
	"errors"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/harness/trace"
)

const testShardCount = 400

func makeGenerator(tb testing.TB, options Options, partText string) *Generator {
	tb.Helper()
	var part trace.Part
	require.NoError(tb, part.Set(partText))
	generator, err := New(options, testShardCount, part)
	require.NoError(tb, err)
	return generator
}

func collectTransactions(t *testing.T, source trace.Source) []*trace.Transaction {
	t.Helper()
	var transactions []*trace.Transaction
	for {
		transaction, err := source.Next()
		if errors.Is(err, io.EOF) {
			return transactions
		}
		require.NoError(t, err)
		transactions = append(transactions, transaction)
	}
}

func getLockedKeys(transaction *trace.Transaction) []string {
	var keys []string
	for _, step := range transaction.Steps {
		if step.Op == trace.OpLock || step.Op == trace.OpIncrement {
			keys = append(keys, step.Key)
		}
	}
	return keys
}

func countLocksByKey(transactions []*trace.Transaction) map[string]int {
	counts := map[string]int{}
	for _, transaction := range transactions {
		for _, key := range getLockedKeys(transaction) {
			counts[key]++
		}
	}
	return counts
}

func TestEveryWorkloadIsARepeatableBalancedTrace(t *testing.T) {
	for _, name := range GetNames() {
		options := Options{Name: name, Rate: 2000, Duration: time.Second, Seed: 3}
		if name == "load" {
			options.Parameters = map[string]string{"rows": "5000", "balance": "0"}
		}
		var file bytes.Buffer
		require.NoError(t, trace.Write(t.Context(), &file, makeGenerator(t, options, "2/3")))
		transactions := collectTransactions(t, trace.NewReader(&file, trace.Part{}))
		require.NotEmpty(t, transactions, name)
		require.Equal(t, collectTransactions(t, makeGenerator(t, options, "2/3")), transactions, name)
		for _, transaction := range transactions {
			var total int64
			addCount := 0
			for _, step := range transaction.Steps {
				if step.Op == trace.OpAdd {
					total += step.Delta
					addCount++
				}
			}
			require.True(t, total == 0 || addCount == 1, "%s is neither a transfer nor a deposit", transaction.ID)
		}
		keys := countLocksByKey(transactions)
		for key := range countLocksByKey(collectTransactions(t, makeGenerator(t, options, "1/3"))) {
			require.Zero(t, keys[key], "parts of %s share %s", name, key)
		}
	}
}

func TestGollardMatchesItsTargets(t *testing.T) {
	const rate, seconds = 20_000, 12
	transactions := collectTransactions(t, makeGenerator(t, Options{Name: "gollard", Rate: rate, Duration: seconds * time.Second}, "1/1"))
	var lockCount, crossShardCount float64
	barriers, fencedBarriers := map[string]bool{}, map[string]bool{}
	for _, transaction := range transactions {
		shards := map[model.ShardID]bool{}
		for _, key := range getLockedKeys(transaction) {
			shards[model.FindShard(key, testShardCount)] = true
			lockCount++
		}
		if len(shards) > 1 {
			crossShardCount++
		}
		for heldRowCount, step := range transaction.Steps {
			if step.Op == trace.OpBarrier {
				barriers[step.Key] = true
			}
			if step.Op == trace.OpBarrier && heldRowCount > 1 {
				fencedBarriers[step.Key] = true
			}
		}
	}
	count := float64(len(transactions))
	require.InEpsilon(t, rate*seconds, count, 0.02)
	require.InEpsilon(t, 3, lockCount/count, 0.03)
	require.InEpsilon(t, 1.0/3, crossShardCount/count, 0.03)
	require.InEpsilon(t, 0.005, float64(len(barriers))/count, 0.15)
	require.InEpsilon(t, len(barriers)/2, len(fencedBarriers), 0.1)
	require.InEpsilon(t, rate/2, countBacklogWaiters(transactions, 10*time.Second), 0.1)
}

// countBacklogWaiters counts the members of queues and chains that wait at instant, if calls take no time.
func countBacklogWaiters(transactions []*trace.Transaction, instant time.Duration) int {
	releaseTimes := map[string]time.Duration{}
	waiterCount := 0
	for _, transaction := range transactions {
		scenarioName, memberName, _ := strings.Cut(transaction.ID, "/")
		wakeTime := transaction.Start
		for _, step := range transaction.Steps {
			wakeTime += step.Duration
		}
		if memberName == "settlement0" {
			releaseTimes[scenarioName] = wakeTime
		} else if wakeTime <= instant && instant < releaseTimes[scenarioName] {
			waiterCount++
		}
	}
	return waiterCount
}

func TestGollardHotSetMoves(t *testing.T) {
	parameters := map[string]string{"mean_wait": "0s", "hot_period": "1s", "rebooking_share": "0"}
	options := Options{Name: "gollard", Rate: 20_000, Duration: 4 * time.Second, Parameters: parameters}
	transactions := collectTransactions(t, makeGenerator(t, options, "1/1"))
	lastCounts := countLocksByKey(transactions[len(transactions)*3/4:])
	hotRowCount := 0
	for key, count := range countLocksByKey(transactions[:len(transactions)/4]) {
		if count >= 8 {
			hotRowCount++
			require.Less(t, lastCounts[key], 3, key)
		}
	}
	require.Greater(t, hotRowCount, 100)
}

func TestLoadWritesEachRowOnce(t *testing.T) {
	options := Options{Name: "load", Rate: 1, Duration: time.Second, Parameters: map[string]string{"rows": "10123", "batch": "5"}}
	counts := countLocksByKey(append(
		collectTransactions(t, makeGenerator(t, options, "1/2")), collectTransactions(t, makeGenerator(t, options, "2/2"))...))
	require.Len(t, counts, 10123)
	for key, count := range counts {
		require.Equal(t, 1, count, key)
	}
}

func TestRingIsOneCycleOnDistinctShards(t *testing.T) {
	options := Options{Name: "rings", Rate: 1, Duration: time.Second, Parameters: map[string]string{"size": "300"}}
	successors := map[string]string{}
	var key string
	for _, transaction := range collectTransactions(t, makeGenerator(t, options, "1/1")) {
		keys := getLockedKeys(transaction)
		key, successors[keys[0]] = keys[0], keys[1]
	}
	require.Len(t, successors, 300)
	shards := map[model.ShardID]bool{}
	for range successors {
		key = successors[key]
		shards[model.FindShard(key, testShardCount)] = true
	}
	require.Len(t, shards, 300)
}

func TestExtraRowsOfRingMembersAreUncontendedAndOnOtherShards(t *testing.T) {
	options := Options{Name: "rings", Rate: 1, Duration: time.Second, Parameters: map[string]string{"size": "3", "extra_rows": "1"}}
	members := collectTransactions(t, makeGenerator(t, options, "1/1"))
	require.Len(t, members, 3)
	lockCounts := map[string]int{}
	for _, member := range members {
		for _, key := range getLockedKeys(member) {
			lockCounts[key]++
		}
	}
	for _, member := range members {
		keys := getLockedKeys(member)
		require.Equal(t, []int{2, 1, 2}, []int{lockCounts[keys[0]], lockCounts[keys[1]], lockCounts[keys[2]]})
		require.NotEqual(t, model.FindShard(keys[0], testShardCount), model.FindShard(keys[1], testShardCount))
	}
}

func TestNewRejectsInvalidOptions(t *testing.T) {
	makeOptions := func(workload, name, value string) Options {
		return Options{Name: workload, Rate: 1, Duration: time.Second, Parameters: map[string]string{name: value}}
	}
	for expected, options := range map[string]Options{
		`workload "x" is not one of gollard`:       {Name: "x"},
		"rate 0":                                   {Name: "rings"},
		"duration 0s":                              {Name: "rings", Rate: 1},
		`parameter "depht" is not one of`:          makeOptions("chains", "depht", "1"),
		`parameter size is "1"; expected 2`:        makeOptions("rings", "size", "1"),
		`parameter order is "up"`:                  makeOptions("chains", "order", "up"),
		"parameter rows is 5":                      makeOptions("uniform", "rows", "5"),
		"parameter rows is 5; expected at least 6": makeOptions("dense", "rows", "5"),
		"has no closed-loop mode":                  {Name: "gollard", Rate: 1, Duration: time.Second, ClientCount: 1},
		"client count -1":                          {Name: "orders", Rate: 1, Duration: time.Second, ClientCount: -1},
		"expected under 100%":                      makeOptions("gollard", "cycle_share", "0.5"),
	} {
		_, err := New(options, testShardCount, trace.Part{})
		require.ErrorContains(t, err, expected)
	}
}

func BenchmarkGollard(b *testing.B) {
	generator := makeGenerator(b, Options{Name: "gollard", Rate: 120_000, Duration: time.Hour}, "1/1")
	b.ReportAllocs()
	for b.Loop() {
		if _, err := generator.Next(); err != nil {
			b.Fatal(err)
		}
	}
}
