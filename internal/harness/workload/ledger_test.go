package workload

import (
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/harness/trace"
)

func TestLedgerMatchesItsDescription(t *testing.T) {
	const rate, seconds = 10_000, 4
	transactions := collectTransactions(t, makeGenerator(t, Options{Name: "ledger", Rate: rate, Duration: seconds * time.Second}, "1/1"))
	lockCounts, batchCount := countLocksByKey(transactions), 0
	for _, transaction := range transactions {
		if strings.HasPrefix(transaction.ID, "batch") {
			batchCount++
			require.Len(t, getLockedKeys(transaction), 500)
			require.Contains(t, transaction.Steps, trace.Step{Op: trace.OpSleep, Duration: 2 * time.Second})
			continue
		}
		insert := transaction.Steps[slices.IndexFunc(transaction.Steps, func(step trace.Step) bool { return step.IsInsert })]
		require.Equal(t, 1000, insert.ValueBytes)
		require.Equal(t, 1, lockCounts[insert.Key])
	}
	require.Equal(t, 2*seconds, batchCount)
	require.InEpsilon(t, 0.05*rate*seconds, lockCounts["{200}ledger0/fee0"], 0.1)
	// The first of 10 million ranks has 5.5% of the weight, and each transfer draws two.
	require.InEpsilon(t, 0.108*rate*seconds, lockCounts["{0}ledger0/0"], 0.1)
}

func TestLedgerRunsWithDifferentSeedsInsertDifferentRowsIntoOneTable(t *testing.T) {
	isInserted := map[string]bool{}
	for _, seed := range []uint64{1, 2, math.MaxUint64} {
		options := Options{Name: "ledger", Rate: 100, Duration: time.Second, Seed: seed, Parameters: map[string]string{"table": "account1"}}
		for _, transaction := range collectTransactions(t, makeGenerator(t, options, "1/1")) {
			for _, step := range transaction.Steps {
				if step.IsInsert {
					require.False(t, isInserted[step.Key], "seed %d inserts %s again", seed, step.Key)
					isInserted[step.Key] = true
				}
			}
		}
	}
	require.Greater(t, len(isInserted), 200)
}
