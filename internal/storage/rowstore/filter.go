package rowstore

import (
	"math/bits"
	"sync/atomic"
)

const (
	// keysPerWord at capacity gives about 0.5% false positives.
	keysPerWord       = 4
	minFilterCapacity = 1 << 12
)

// bloomFilter is a Bloom filter that touches one word per key. It has one writer at a time, and any number of readers.
type bloomFilter []atomic.Uint64

// computeFilterWords returns the size of a filter for keyCount keys.
func computeFilterWords(keyCount int) int { return max(keyCount, minFilterCapacity) / keysPerWord }

func (f bloomFilter) findBits(hash uint64) (word *atomic.Uint64, mask uint64) {
	index, _ := bits.Mul64(hash, uint64(len(f)))
	return &f[index], 1<<(hash&63) | 1<<(hash>>6&63) | 1<<(hash>>12&63) | 1<<(hash>>18&63) | 1<<(hash>>24&63)
}

func (f bloomFilter) addHash(hash uint64) (wasAbsent bool) {
	word, mask := f.findBits(hash)
	previous := word.Load()
	if wasAbsent = previous&mask != mask; wasAbsent {
		word.Store(previous | mask)
	}
	return wasAbsent
}

func (f bloomFilter) isAbsent(hash uint64) bool {
	word, mask := f.findBits(hash)
	return word.Load()&mask != mask
}
