package workload

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/harness/trace"
)

func TestGollardWritesTwoKilobyteRows(t *testing.T) {
	transactions := collectTransactions(t, makeGenerator(t, Options{Name: "gollard", Rate: 5000, Duration: 10 * time.Second}, "1/1"))
	var sizes []int
	totalBytes := 0
	for _, transaction := range transactions {
		for _, step := range transaction.Steps {
			if step.Op == trace.OpAdd {
				sizes, totalBytes = append(sizes, step.ValueBytes), totalBytes+step.ValueBytes
			}
		}
	}
	require.InDelta(t, 2, float64(len(sizes))/float64(len(transactions)), 0.2)
	require.InDelta(t, 1000, totalBytes/len(sizes), 50)
	require.Greater(t, slices.Max(sizes), 8000)
}

func TestLargestRowsFitInATransactionOfEveryWorkload(t *testing.T) {
	for _, name := range GetNames() {
		options := Options{Name: name, Rate: 100, Duration: time.Second, Parameters: map[string]string{"value_bytes": "1048576"}}
		if name == "load" {
			options.Parameters["rows"] = "1000"
		}
		largestBytes := 0
		for _, transaction := range collectTransactions(t, makeGenerator(t, options, "1/1")) {
			totalBytes := 0
			for _, step := range transaction.Steps {
				if step.Op == trace.OpAdd {
					totalBytes += len(step.Key) + step.ValueBytes
				}
			}
			largestBytes = max(largestBytes, totalBytes)
		}
		require.GreaterOrEqual(t, largestBytes, model.MaxValueBytes, name)
		require.LessOrEqual(t, largestBytes, model.MaxTxnWriteBytes, name)
	}
}

func TestRowsThatALedgerIncrementsStayNumbers(t *testing.T) {
	options := Options{Name: "ledger", Rate: 100, Duration: 3 * time.Second, Parameters: map[string]string{"value_bytes": "10000"}}
	// The inserts are the receipts, and all other adds are those of the batches.
	sizesByInsert := map[bool]map[int]bool{true: {}, false: {}}
	for _, transaction := range collectTransactions(t, makeGenerator(t, options, "1/1")) {
		for _, step := range transaction.Steps {
			if step.Op == trace.OpAdd {
				sizesByInsert[step.IsInsert][step.ValueBytes] = true
			}
		}
	}
	require.Equal(t, map[bool]map[int]bool{true: {10000: true}, false: {0: true}}, sizesByInsert)
}
