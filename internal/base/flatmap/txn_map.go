package flatmap

import (
	"hash/maphash"
	"math/bits"
)

// txnID is the layout of deadlock.TxnID, whose package imports this one.
type txnID = struct {
	Sequence    uint64
	Coordinator uint32
}

// integerHashSeeds are random, like hashSeed.
var integerHashSeeds = [...]uint64{maphash.Comparable(hashSeed, 0), maphash.Comparable(hashSeed, 1), maphash.Comparable(hashSeed, 2) | 1}

// TxnMap is a Map from transaction IDs that hashes them in registers. Package maphash reads a key
// from memory with one wide load, which must wait for the two narrower stores and all earlier ones.
type TxnMap[K ~txnID, V any] struct{ entries Map[K, V] }

func hashTxnID(id txnID) uint64 { return hashIntegers(id.Sequence, id.Coordinator) }

func hashIntegers(first uint64, second uint32) uint64 {
	high, low := bits.Mul64(first^integerHashSeeds[0], uint64(second)^integerHashSeeds[1])
	high, low = bits.Mul64(high^low, integerHashSeeds[2])
	return high ^ low | usedFlag
}

// Len is Map.Len.
func (m *TxnMap[K, V]) Len() int { return m.entries.entryCount }

// Get is Map.Get.
func (m *TxnMap[K, V]) Get(key K) V {
	value, _ := m.Lookup(key)
	return value
}

// Lookup is Map.Lookup.
func (m *TxnMap[K, V]) Lookup(key K) (value V, isFound bool) {
	if m.Len() == 0 {
		return value, false
	}
	return m.entries.lookUpHashed(hashTxnID(txnID(key)), key)
}

// Prefetch is Map.Prefetch.
func (m *TxnMap[K, V]) Prefetch(key K) { m.entries.PrefetchHashed(hashTxnID(txnID(key))) }

// Set is Map.Set.
func (m *TxnMap[K, V]) Set(key K, value V) { m.entries.SetHashed(hashTxnID(txnID(key)), key, value) }

// Delete is Map.Delete.
func (m *TxnMap[K, V]) Delete(key K) { m.Take(key) }

// Take is Get followed by Delete.
func (m *TxnMap[K, V]) Take(key K) (value V) {
	if m.Len() == 0 {
		return value
	}
	return m.entries.DeleteHashed(hashTxnID(txnID(key)), key)
}

// Keys is Map.Keys.
func (m *TxnMap[K, V]) Keys(yield func(K) bool) { m.entries.Keys(yield) }
