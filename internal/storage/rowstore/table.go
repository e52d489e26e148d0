package rowstore

import (
	"bytes"
	"hash/maphash"
	"math/bits"

	"github.com/edgechase/edgechase/internal/base/model"
)

// A used slot has the high bits of the key's hash, two flags, and the entry's address within addressMask.
const (
	usedFlag = addressMask + 1
	// readFlag reports a read since the entry was last appended.
	readFlag = usedFlag << 1
	hashMask = 1<<64 - readFlag<<1

	minSlotCount, maxSmallSlotCount = 16, 1 << 19
	partBits                        = 8
)

// hashSeed is random, so clients cannot choose keys that collide.
var hashSeed = maphash.MakeSeed()

func hashKey(key []byte) uint64 { return maphash.Bytes(hashSeed, key) }

// table is a hash table of rows with linear probing. The zero value is empty.
type table struct {
	arena
	// small has the slots until it reaches maxSmallSlotCount. They are then split into parts,
	// so that no resize blocks an event loop for long.
	small               slotArray
	parts               *[1 << partBits]slotArray
	rowCount, slotCount int
	// garbageBytes is the size of the entries that putRow has superseded.
	garbageBytes int
	// indexedLimit is the limit of the arena at the last indexEntries.
	indexedLimit address
}

// slotArray has the slots of the keys whose hashes agree in their highest prefixBits.
type slotArray struct {
	slots      []uint64
	usedCount  int32
	prefixBits uint8
}

func encodeSlot(hash uint64, entry address) uint64 {
	return hash&hashMask | usedFlag | uint64(entry)&addressMask
}

func (t *table) getArray(hash uint64) *slotArray {
	if t.parts == nil {
		return &t.small
	}
	return &t.parts[hash>>(64-partBits)]
}

func (a *slotArray) getHomeIndex(hash uint64) int {
	index, _ := bits.Mul64(hash&hashMask<<(a.prefixBits&63), uint64(len(a.slots)))
	return int(index)
}

func (a *slotArray) getNextIndex(index int) int {
	if index+1 == len(a.slots) {
		return 0
	}
	return index + 1
}

// findSlot returns the index in array of the slot of key and its value, or the index of the empty slot where key belongs.
func (t *table) findSlot(array *slotArray, hash uint64, key []byte) (int, model.Value) {
	for index := array.getHomeIndex(hash); ; index = array.getNextIndex(index) {
		slot := array.slots[index]
		if slot == 0 {
			return index, model.Value{}
		}
		if (slot^hash)&hashMask == 0 {
			if storedKey, value := t.getEntry(address(slot)); bytes.Equal(storedKey, key) {
				return index, value
			}
		}
	}
}

func (t *table) getRow(hash uint64, key []byte) (value model.Value, isFound bool) {
	if t.rowCount == 0 {
		return model.Value{}, false
	}
	array := t.getArray(hash)
	index, value := t.findSlot(array, hash, key)
	isFound = array.slots[index] != 0
	if isFound {
		array.slots[index] |= readFlag
	}
	return value, isFound
}

// reserveSlot returns the slot of key, which the caller fills if it is empty.
func (t *table) reserveSlot(hash uint64, key []byte) *uint64 {
	array := t.getArray(hash)
	if usedCount := int(array.usedCount); usedCount*5 >= len(array.slots)*4 {
		t.resizeSlots(array, usedCount*5/4)
		array = t.getArray(hash)
	}
	index, _ := t.findSlot(array, hash, key)
	if array.slots[index] == 0 {
		t.rowCount++
		array.usedCount++
	}
	return &array.slots[index]
}

// putRow returns the number of bytes that it appended to the arena.
func (t *table) putRow(hash uint64, key []byte, value model.Value) int {
	slot := t.reserveSlot(hash, key)
	if *slot != 0 {
		if t.replaceValue(address(*slot), key, value) {
			return 0
		}
		_, _, size := parseEntry(t.getData(address(*slot)))
		t.garbageBytes += size
	}
	*slot = encodeSlot(hash, t.appendEntry(key, value))
	return computeEntryBytes(key, value)
}

// copyRows puts all rows of source.
func (t *table) copyRows(source *table) {
	for slot := range source.listSlots {
		key, value := source.getEntry(address(slot))
		t.putRow(slot, key, value)
	}
}

// listSlots yields the used slots.
func (t *table) listSlots(yield func(uint64) bool) {
	arrays := []slotArray{t.small}
	if t.parts != nil {
		arrays = t.parts[:]
	}
	for _, array := range arrays {
		for _, slot := range array.slots {
			if slot != 0 && !yield(slot) {
				return
			}
		}
	}
}

// indexEntries makes the entries that were added with appendEntry visible to getRow.
func (t *table) indexEntries() {
	if t.slotCount == 0 {
		t.resizeSlots(&t.small, t.entryCount)
	}
	for entry, key := range t.listKeys(t.indexedLimit) {
		hash := hashKey(key)
		*t.reserveSlot(hash, key) = encodeSlot(hash, entry)
	}
	t.indexedLimit = t.getLimit()
}

// clearSlot empties the slot at emptyIndex, and moves back the slots whose probe sequence crosses it.
func (t *table) clearSlot(array *slotArray, emptyIndex int) {
	slots := array.slots
	for index := array.getNextIndex(emptyIndex); slots[index] != 0; index = array.getNextIndex(index) {
		// Unsigned differences order the distances correctly when the sequence wraps around.
		if uint(index-array.getHomeIndex(slots[index])) >= uint(index-emptyIndex) {
			slots[emptyIndex], emptyIndex = slots[index], index
		}
	}
	slots[emptyIndex] = 0
	t.rowCount--
	if array.usedCount--; int(array.usedCount)*3+minSlotCount < len(slots) {
		t.resizeSlots(array, int(array.usedCount))
	}
}

// computeSlotCount returns the number of slots of which rowCount rows use three quarters.
func computeSlotCount(rowCount int) int { return max(rowCount*4/3, minSlotCount) }

// resizeSlots prepares array for rowCount rows, or replaces it with parts.
func (t *table) resizeSlots(array *slotArray, rowCount int) {
	oldSlots := array.slots
	t.slotCount -= len(oldSlots)
	if t.parts == nil && computeSlotCount(rowCount) > maxSmallSlotCount {
		t.small, t.parts = slotArray{}, new([1 << partBits]slotArray)
		for index := range t.parts {
			t.allocateSlots(&t.parts[index], rowCount>>partBits, partBits)
		}
	} else {
		t.allocateSlots(array, rowCount, array.prefixBits)
	}
	for _, slot := range oldSlots {
		if slot == 0 {
			continue
		}
		array = t.getArray(slot)
		index := array.getHomeIndex(slot)
		for array.slots[index] != 0 {
			index = array.getNextIndex(index)
		}
		array.slots[index] = slot
		array.usedCount++
	}
}

func (t *table) allocateSlots(array *slotArray, rowCount int, prefixBits uint8) {
	*array = slotArray{slots: make([]uint64, computeSlotCount(rowCount)), prefixBits: prefixBits}
	t.slotCount += len(array.slots)
}

func (t *table) getMemoryBytes() int { return t.usedBytes + 8*t.slotCount }
