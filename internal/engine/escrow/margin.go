package escrow

import (
	"cmp"
	"math"
	"math/bits"
	"slices"
)

// margin checks that a value stays at or above every floor if all pending amounts are subtracted from it.
type margin struct {
	// The total of the amounts has 128 bits, because restored reservations can include aborted ones, and need not fit together.
	totalHigh, totalLow uint64
	// floors is ascending, and omits math.MinInt64, which always applies.
	floors []floor
}

type floor struct {
	value int64
	count int
}

// update adds an amount and its floor if sign is 1, and removes them if sign is -1.
func (m *margin) update(sign int, amount uint64, floorValue int64) {
	var carry uint64
	if sign > 0 {
		m.totalLow, carry = bits.Add64(m.totalLow, amount, 0)
		m.totalHigh += carry
	} else {
		m.totalLow, carry = bits.Sub64(m.totalLow, amount, 0)
		m.totalHigh -= carry
	}
	if floorValue == math.MinInt64 {
		return
	}
	index, exists := slices.BinarySearchFunc(m.floors, floorValue, func(f floor, value int64) int { return cmp.Compare(f.value, value) })
	if !exists {
		m.floors = slices.Insert(m.floors, index, floor{value: floorValue})
	}
	if m.floors[index].count += sign; m.floors[index].count == 0 {
		m.floors = slices.Delete(m.floors, index, index+1)
	}
}

func (m *margin) allows(value int64) bool {
	highest := int64(math.MinInt64)
	if len(m.floors) > 0 {
		highest = m.floors[len(m.floors)-1].value
	}
	return value >= highest && m.totalHigh == 0 && m.totalLow <= uint64(value-highest)
}
