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

	minSlotCount = 16
)

// hashSeed is random, so clients cannot choose keys that collide.
var hashSeed = maphash.MakeSeed()

func hashKey(key []byte) uint64 { return maphash.Bytes(hashSeed, key) }

// table is a hash table of rows with linear probing. The zero value is empty.
type table struct {
	arena
	slots    []uint64
	rowCount int
	// garbageBytes is the size of the entries that putRow has superseded.
	garbageBytes int
	// indexedLimit is the limit of the arena at the last indexEntries.
	indexedLimit address
}

func encodeSlot(hash uint64, entry address) uint64 {
	return hash&hashMask | usedFlag | uint64(entry)&addressMask
}

func (t *table) getHomeIndex(hash uint64) int {
	index, _ := bits.Mul64(hash&hashMask, uint64(len(t.slots)))
	return int(index)
}

func (t *table) getNextIndex(index int) int {
	if index+1 == len(t.slots) {
		return 0
	}
	return index + 1
}

// findSlot returns the index of the slot of key and its value, or the index of the empty slot where key belongs.
func (t *table) findSlot(hash uint64, key []byte) (int, model.Value) {
	for index := t.getHomeIndex(hash); ; index = t.getNextIndex(index) {
		slot := t.slots[index]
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
	index, value := t.findSlot(hash, key)
	isFound = t.slots[index] != 0
	if isFound {
		t.slots[index] |= readFlag
	}
	return value, isFound
}

// reserveSlot returns the slot of key, which the caller fills if it is empty.
func (t *table) reserveSlot(hash uint64, key []byte) *uint64 {
	if t.rowCount*5 >= len(t.slots)*4 {
		t.resizeSlots(t.rowCount * 5 / 4)
	}
	index, _ := t.findSlot(hash, key)
	if t.slots[index] == 0 {
		t.rowCount++
	}
	return &t.slots[index]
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
	for _, slot := range source.slots {
		if slot != 0 {
			key, value := source.getEntry(address(slot))
			t.putRow(slot, key, value)
		}
	}
}

// indexEntries makes the entries that were added with appendEntry visible to getRow.
func (t *table) indexEntries() {
	if t.slots == nil {
		t.resizeSlots(t.entryCount)
	}
	for entry, key := range t.listKeys(t.indexedLimit) {
		hash := hashKey(key)
		*t.reserveSlot(hash, key) = encodeSlot(hash, entry)
	}
	t.indexedLimit = t.getLimit()
}

// clearSlot empties the slot at emptyIndex, and moves back the slots whose probe sequence crosses it.
func (t *table) clearSlot(emptyIndex int) {
	for index := t.getNextIndex(emptyIndex); t.slots[index] != 0; index = t.getNextIndex(index) {
		// Unsigned differences order the distances correctly when the sequence wraps around.
		if uint(index-t.getHomeIndex(t.slots[index])) >= uint(index-emptyIndex) {
			t.slots[emptyIndex], emptyIndex = t.slots[index], index
		}
	}
	t.slots[emptyIndex] = 0
	t.rowCount--
	if t.rowCount*3+minSlotCount < len(t.slots) {
		t.resizeSlots(t.rowCount)
	}
}

// computeSlotCount returns the number of slots of which rowCount rows use three quarters.
func computeSlotCount(rowCount int) int { return max(rowCount*4/3, minSlotCount) }

func (t *table) resizeSlots(rowCount int) {
	oldSlots := t.slots
	t.slots = make([]uint64, computeSlotCount(rowCount))
	for _, slot := range oldSlots {
		if slot == 0 {
			continue
		}
		index := t.getHomeIndex(slot)
		for t.slots[index] != 0 {
			index = t.getNextIndex(index)
		}
		t.slots[index] = slot
	}
}

func (t *table) getMemoryBytes() int { return t.usedBytes + 8*len(t.slots) }
