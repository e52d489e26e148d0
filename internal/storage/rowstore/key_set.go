package rowstore

import (
	"bytes"
	"math"
	"math/bits"
	"sync/atomic"

	"github.com/edgechase/edgechase/internal/storage/valuefile"
)

// A location is a fingerprint of a key (16 bits, not 0), an index into keySet.fileNumbers (16) and the offset of a block (32).
const (
	fingerprintShift, fileIndexShift = 48, 32
	// unknownFileIndex means that the row's value must be looked up in the tables.
	unknownFileIndex = math.MaxUint16

	// With locationsPerBucket of bucketSize used on average, 1% of the keys find their bucket full.
	bucketSize, locationsPerBucket = 32, 26
	// The filter of a new keySet has room for 1/overflowDivisor of its located keys, which an increase of about a third fills.
	overflowDivisor = 8
)

type locationBucket [bucketSize]atomic.Uint64

// keySet describes the stored rows of a key range without their keys. It has one writer at a time, and any number of readers.
//
// A row whose value is in a value file has a location, so that its read needs no table. Other rows, and those whose
// bucket is full, are in the filter. Keys with the same bucket and fingerprint share a location, which belongs to the one
// that was written last. Blocks contain their keys, so if only one key of the block has that fingerprint, it is the owner,
// and the value is current. Locations are never removed, because the other keys rely on them as a filter.
type keySet struct {
	buckets []locationBucket
	filter  bloomFilter
	// freeCount is the number of keys that filter can take before the set should be rebuilt.
	freeCount atomic.Int64
	// fileNumbers only grows. fileIndexes is its inverse, for the writer.
	fileNumbers atomic.Pointer[[]uint64]
	fileIndexes map[uint64]uint64
}

// newKeySet has room for twice the filteredCount rows that need no location. It has no
// locations if they would exceed maxBytes, and it is nil if the filter alone would.
func newKeySet(filteredCount, locatedCount, maxBytes int) *keySet {
	bucketCount := (locatedCount + locationsPerBucket - 1) / locationsPerBucket
	wordCount := computeFilterWords(2*filteredCount + locatedCount/overflowDivisor)
	if 8*(bucketCount*bucketSize+wordCount) > maxBytes {
		bucketCount, wordCount = 0, computeFilterWords(2*(filteredCount+locatedCount))
	}
	if 8*wordCount > maxBytes {
		return nil
	}
	created := &keySet{buckets: make([]locationBucket, bucketCount), filter: make(bloomFilter, wordCount), fileIndexes: map[uint64]uint64{}}
	created.freeCount.Store(int64(wordCount * keysPerWord))
	created.fileNumbers.Store(new([]uint64))
	return created
}

// getMemoryBytes accepts a nil receiver.
func (s *keySet) getMemoryBytes() int {
	if s == nil {
		return 0
	}
	return 8 * (len(s.buckets)*bucketSize + len(s.filter))
}

// needsScan accepts a nil receiver.
func (s *keySet) needsScan() bool { return s == nil || s.freeCount.Load() <= 0 }

func computeFingerprint(hash uint64) uint64 { return max(hash>>24&math.MaxUint16, 1) }

// findBucket returns nil if the set has no locations.
func (s *keySet) findBucket(hash uint64) *locationBucket {
	if len(s.buckets) == 0 {
		return nil
	}
	index, _ := bits.Mul64(hash, uint64(len(s.buckets)))
	return &s.buckets[index]
}

// findLocation returns the slot for hash and its content, which is 0 if it is free. The slot is nil if the bucket is full.
func (s *keySet) findLocation(hash uint64) (slot *atomic.Uint64, location uint64) {
	bucket, fingerprint := s.findBucket(hash), computeFingerprint(hash)
	if bucket == nil {
		return nil, 0
	}
	for index := range bucket {
		if location := bucket[index].Load(); location == 0 || location>>fingerprintShift == fingerprint {
			return &bucket[index], location
		}
	}
	return nil, 0
}

func (s *keySet) isAbsent(hash uint64) bool {
	if !s.filter.isAbsent(hash) {
		return false
	}
	_, location := s.findLocation(hash)
	return location == 0
}

// addUnlocated records a row that is deleted, or whose value can have no location.
func (s *keySet) addUnlocated(hash uint64, exists bool) {
	if slot, location := s.findLocation(hash); location != 0 {
		slot.Store(location | unknownFileIndex<<fileIndexShift)
	} else if exists && s.filter.addHash(hash) {
		s.freeCount.Add(-1)
	}
}

// addLocated records a row whose value is in a small block.
func (s *keySet) addLocated(hash uint64, block valuefile.BlockAddress) {
	fileIndex, isKnown := s.fileIndexes[block.FileNumber]
	if numbers := s.fileNumbers.Load(); !isKnown && len(*numbers) < unknownFileIndex {
		fileIndex, isKnown = uint64(len(*numbers)), true
		s.fileIndexes[block.FileNumber] = fileIndex
		s.fileNumbers.Store(new(append(*numbers, block.FileNumber)))
	}
	if slot, _ := s.findLocation(hash); slot != nil && isKnown && block.Offset <= math.MaxUint32 {
		slot.Store(computeFingerprint(hash)<<fingerprintShift | fileIndex<<fileIndexShift | uint64(block.Offset))
		return
	}
	// Even if the filter has the key, a rebuilt set would save its readers a read.
	s.filter.addHash(hash)
	s.freeCount.Add(-1)
	s.addUnlocated(hash, true)
}

// readValue returns the value of key if one read finds it. Otherwise the tables decide, also after an error.
func (s *keySet) readValue(hash uint64, key []byte, reader *valuefile.Reader) (value []byte, isFound bool) {
	_, location := s.findLocation(hash)
	fileIndex := uint16(location >> fileIndexShift)
	if location == 0 || fileIndex == unknownFileIndex {
		return nil, false
	}
	pairs, err := reader.ReadSmallBlock(valuefile.BlockAddress{FileNumber: (*s.fileNumbers.Load())[fileIndex], Offset: int64(uint32(location))})
	if err != nil {
		return nil, false
	}
	for blockKey, blockValue := range pairs {
		if bytes.Equal(blockKey, key) {
			value, isFound = blockValue, true
		} else if computeFingerprint(hashKey(blockKey)) == location>>fingerprintShift {
			return nil, false
		}
	}
	return value, isFound
}
