// Package flatmap is a hash map for state that is seldom in the processor's cache.
//
// A lookup in a built-in map follows four pointers, each of which can be a cache miss.
// A Map is embedded in its owner, and a lookup follows one. See journal/cpu-per-commit.md.
package flatmap

import (
	"hash/maphash"

	"github.com/edgechase/edgechase/internal/base/prefetch"
)

const (
	minSlotCount = 8
	// A Map shrinks when it has more than maxSlotsPerEntry slots for each entry, so that a burst does not leave it sparse.
	maxSlotsPerEntry = 16
	// maxIdleSlotCount is the size up to which a Map never shrinks, so that ordinary variation allocates nothing.
	maxIdleSlotCount = 64
	// usedFlag is set in the hash of every key.
	usedFlag = 1 << 63
)

// hashSeed is random, so clients cannot choose keys that collide.
var hashSeed = maphash.MakeSeed()

// Map is a hash table with linear probing. The zero value is empty. A copy shares its slots, so only one of the two may be used.
type Map[K comparable, V any] struct {
	// slots has a length of 0 or a power of two. At least a quarter are empty, so every probe sequence ends.
	slots      []slot[K, V]
	entryCount int
}

type slot[K comparable, V any] struct {
	hash  uint64 // 0 if the slot is empty
	key   K
	value V
}

// HashKey returns the hash that the methods with the suffix Hashed need for key.
func (*Map[K, V]) HashKey(key K) uint64 {
	switch number := any(key).(type) {
	case uint64:
		return hashIntegers(number, 0)
	case uint32:
		return hashIntegers(0, number)
	default:
		return maphash.Comparable(hashSeed, key) | usedFlag
	}
}

// Len returns the number of entries.
func (m *Map[K, V]) Len() int { return m.entryCount }

// Get returns the value of key, or the zero value.
func (m *Map[K, V]) Get(key K) V {
	value, _ := m.Lookup(key)
	return value
}

// Lookup is Get that also reports whether key is present. It does not retain key.
func (m *Map[K, V]) Lookup(key K) (value V, isFound bool) {
	if m.entryCount == 0 {
		return value, false
	}
	return m.lookUpHashed(m.HashKey(key), key)
}

// GetHashed is Get for a key with hash.
func (m *Map[K, V]) GetHashed(hash uint64, key K) (value V) {
	if m.entryCount == 0 {
		return value
	}
	return m.slots[m.findSlot(hash, key)].value
}

func (m *Map[K, V]) lookUpHashed(hash uint64, key K) (value V, isFound bool) {
	found := &m.slots[m.findSlot(hash, key)]
	return found.value, found.hash != 0
}

// Prefetch starts to load the slot of key, so that a later access does not wait for it.
func (m *Map[K, V]) Prefetch(key K) {
	m.PrefetchHashed(m.HashKey(key))
}

// PrefetchHashed is Prefetch for a key with hash.
func (m *Map[K, V]) PrefetchHashed(hash uint64) {
	if len(m.slots) > 0 {
		prefetch.LoadObject(&m.slots[hash&uint64(len(m.slots)-1)])
	}
}

// Set adds or replaces the entry of key.
func (m *Map[K, V]) Set(key K, value V) { m.SetHashed(m.HashKey(key), key, value) }

// SetHashed is Set for a key with hash.
func (m *Map[K, V]) SetHashed(hash uint64, key K, value V) {
	found := m.ensureSlot(hash, key)
	found.key, found.value = key, value
}

// Ensure returns the value of key, which it adds as zero if necessary. The pointer is valid until the next change of the Map.
func (m *Map[K, V]) Ensure(key K) *V { return &m.ensureSlot(m.HashKey(key), key).value }

func (m *Map[K, V]) ensureSlot(hash uint64, key K) *slot[K, V] {
	if 4*m.entryCount >= 3*len(m.slots) {
		m.resizeSlots(max(2*len(m.slots), minSlotCount))
	}
	found := &m.slots[m.findSlot(hash, key)]
	if found.hash == 0 {
		found.hash, found.key = hash, key
		m.entryCount++
	}
	return found
}

// Delete removes the entry of key, if there is one.
func (m *Map[K, V]) Delete(key K) {
	if m.entryCount > 0 {
		m.DeleteHashed(m.HashKey(key), key)
	}
}

// DeleteHashed is Delete for a key with hash, and returns its value or the zero value. The Map must not be empty.
func (m *Map[K, V]) DeleteHashed(hash uint64, key K) (value V) {
	emptyIndex, mask := m.findSlot(hash, key), uint64(len(m.slots)-1)
	if value = m.slots[emptyIndex].value; m.slots[emptyIndex].hash == 0 {
		return value
	}
	// Each later entry whose probe sequence crosses the empty slot moves into it.
	for index := (emptyIndex + 1) & mask; m.slots[index].hash != 0; index = (index + 1) & mask {
		if (index-m.slots[index].hash)&mask >= (index-emptyIndex)&mask {
			m.slots[emptyIndex], emptyIndex = m.slots[index], index
		}
	}
	m.slots[emptyIndex] = slot[K, V]{}
	m.entryCount--
	if len(m.slots) > max(maxSlotsPerEntry*m.entryCount, maxIdleSlotCount) {
		m.resizeSlots(len(m.slots) / 2)
	}
	return value
}

// Keys yields the keys in an order that differs between processes. The Map must not change meanwhile.
func (m *Map[K, V]) Keys(yield func(K) bool) {
	for index := range m.slots {
		if used := &m.slots[index]; used.hash != 0 && !yield(used.key) {
			return
		}
	}
}

// findSlot returns the index of the slot of key, or of the empty slot where key belongs.
func (m *Map[K, V]) findSlot(hash uint64, key K) uint64 {
	mask := uint64(len(m.slots) - 1)
	for index := hash & mask; ; index = (index + 1) & mask {
		if candidate := &m.slots[index]; candidate.hash == 0 || candidate.hash == hash && candidate.key == key {
			return index
		}
	}
}

func (m *Map[K, V]) resizeSlots(slotCount int) {
	oldSlots := m.slots
	m.slots = make([]slot[K, V], slotCount)
	for _, used := range oldSlots {
		if used.hash != 0 {
			m.slots[m.findSlot(used.hash, used.key)] = used
		}
	}
}
