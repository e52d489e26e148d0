package rowstore

import "math/bits"

const (
	// keysPerWord at capacity gives about 0.5% false positives.
	keysPerWord       = 4
	minFilterCapacity = 1 << 12
)

// bloomFilter is a Bloom filter that touches one word per key. The zero value contains every key.
type bloomFilter struct {
	words    []uint64
	keyCount int
}

// computeFilterWords returns the size of a filter that is full once keyCount has doubled.
func computeFilterWords(keyCount int) int { return max(2*keyCount, minFilterCapacity) / keysPerWord }

// computeFilterKeyCount is the inverse of computeFilterWords, for a filter of sizeBytes.
func computeFilterKeyCount(sizeBytes int) int { return sizeBytes / 8 * keysPerWord / 2 }

func (f *bloomFilter) findBits(hash uint64) (word *uint64, mask uint64) {
	index, _ := bits.Mul64(hash, uint64(len(f.words)))
	return &f.words[index], 1<<(hash&63) | 1<<(hash>>6&63) | 1<<(hash>>12&63) | 1<<(hash>>18&63) | 1<<(hash>>24&63)
}

func (f *bloomFilter) addHashes(hashes ...uint64) {
	if f.words == nil {
		return
	}
	for _, hash := range hashes {
		if word, mask := f.findBits(hash); *word&mask != mask {
			*word |= mask
			f.keyCount++
		}
	}
}

func (f *bloomFilter) isAbsent(hash uint64) bool {
	if f.words == nil {
		return false
	}
	word, mask := f.findBits(hash)
	return *word&mask != mask
}

func (f *bloomFilter) isFull() bool { return f.keyCount >= keysPerWord*len(f.words) }

func (f *bloomFilter) getMemoryBytes() int { return 8 * len(f.words) }
