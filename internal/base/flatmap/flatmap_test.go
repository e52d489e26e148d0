package flatmap

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestMapMatchesBuiltInMapWhileItGrowsAndShrinks(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, keyCount := range []int{3, 12, 2000} {
		var actual Map[int, int]
		expected := map[int]int{}
		for _, setPercent := range []int{90, 50, 2, 70, 0} {
			for step := range 30 * keyCount {
				if key := random.IntN(keyCount); random.IntN(100) < setPercent {
					actual.Set(key, step)
					expected[key] = step
				} else {
					actual.Delete(key)
					delete(expected, key)
				}
				key := random.IntN(keyCount)
				expectedValue, isExpected := expected[key]
				if value, isFound := actual.Lookup(key); value != expectedValue || isFound != isExpected {
					t.Fatalf("Lookup(%d) = %d, %t; expected %d, %t", key, value, isFound, expectedValue, isExpected)
				}
			}
			require.Equal(t, len(expected), actual.Len())
			require.Equal(t, slices.Sorted(maps.Keys(expected)), slices.Sorted(actual.Keys))
		}
		require.LessOrEqual(t, len(actual.slots), maxIdleSlotCount)
	}
}

func TestSteadyUseAllocatesNothing(t *testing.T) {
	var entries Map[string, int]
	require.Zero(t, testing.AllocsPerRun(100, func() {
		entries.Set("key", entries.Get("key"))
		entries.Delete("key")
	}))
}

func TestTxnMapSpreadsConsecutiveIDs(t *testing.T) {
	const entryCount, maxProbeLength = 1 << 14, 200
	var entries TxnMap[txnID, int]
	makeID := func(index int) txnID { return txnID{Sequence: uint64(index / 16), Coordinator: uint32(index % 16)} }
	for index := range entryCount {
		entries.Set(makeID(index), index)
	}
	for index, used := range entries.entries.slots {
		if used.hash != 0 {
			require.Less(t, (uint64(index)-used.hash)%uint64(len(entries.entries.slots)), uint64(maxProbeLength))
		}
	}
	for index := range entryCount {
		require.Equal(t, index, entries.Get(makeID(index)))
		entries.Delete(makeID(index))
	}
	require.Empty(t, slices.Collect(entries.Keys))
}
