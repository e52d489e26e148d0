package rowstore

import (
	"bytes"
	"fmt"
	"math"
	"math/rand/v2"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/model"
)

func putAndReclaim(rows *table, key []byte, value model.Value, maxBytes int) (hasEvicted bool) {
	return rows.reclaim(maxBytes, 2*rows.putRow(hashKey(key), key, value))
}

func TestTableMatchesMapWithinItsLimit(t *testing.T) {
	t.Parallel()
	const maxValueBytes = 200
	for _, maxBytes := range []int{2 << 10, 40 << 10, math.MaxInt32} {
		random, expected, hasEvicted := rand.New(rand.NewPCG(1, 1)), map[string]model.Value{}, false
		// Addresses wrap around after the first pages.
		rows := table{arena: arena{start: addressMask + 1 - 3*maxPageBytes}}
		for range 30_000 {
			key := bytes.TrimLeft(fmt.Append(nil, random.IntN(1000)), "0")
			actual, isFound := rows.getRow(hashKey(key), key)
			stored, isStored := expected[string(key)]
			if isFound || !hasEvicted {
				require.Equal(t, isStored, isFound)
				require.Equal(t, stored, actual)
			}
			var value model.Value
			if random.IntN(8) > 0 {
				value = model.Value{Data: bytes.Repeat([]byte{byte(random.IntN(3))}, random.IntN(1+maxValueBytes>>random.IntN(6))), Exists: true}
			}
			expected[string(key)] = value
			hasEvicted = putAndReclaim(&rows, key, value, maxBytes) || hasEvicted
			require.Less(t, rows.getMemoryBytes(), min(maxBytes+maxBytes/4, 128<<10))
		}
		require.Equal(t, maxBytes < math.MaxInt32, hasEvicted)
		rows.reclaim(0, math.MaxInt32)
		require.Equal(t, []int{0, 0, 0, 0}, []int{rows.rowCount, rows.usedBytes, rows.garbageBytes, len(rows.pages)})
	}
}

func TestTableKeepsRowsThatAreRead(t *testing.T) {
	t.Parallel()
	const hotRowCount, maxBytes = 50, 32 << 10
	var rows table
	missCount := 0
	for number := range 50_000 {
		if number%4 == 0 {
			number = number / 4 % hotRowCount * 4
		}
		key := fmt.Append(nil, number)
		if _, isFound := rows.getRow(hashKey(key), key); !isFound {
			missCount++
			putAndReclaim(&rows, key, model.Value{Data: key, Exists: true}, maxBytes)
		}
	}
	require.Equal(t, 50_000*3/4+hotRowCount, missCount)
}

func TestTableKeepsItsRowsWhenItSplitsItsSlots(t *testing.T) {
	t.Parallel()
	const rowCount = maxSmallSlotCount
	var rows table
	for number := range rowCount {
		key := strconv.AppendInt(nil, int64(number), 10)
		rows.putRow(hashKey(key), key, model.Value{Data: key, Exists: true})
	}
	require.NotNil(t, rows.parts)
	for range rowCount * 3 / 4 {
		rows.recycleOldest(false)
	}
	for number := range rowCount {
		key := strconv.AppendInt(nil, int64(number), 10)
		if value, isFound := rows.getRow(hashKey(key), key); isFound != (number >= rowCount*3/4) || isFound && !bytes.Equal(key, value.Data) {
			t.Fatalf("row %d has the value %q", number, value.Data)
		}
	}
	require.Less(t, rows.slotCount, rowCount)
}
