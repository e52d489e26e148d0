package rowstore

import (
	"encoding/binary"
	"iter"
	"math/bits"
	"slices"
	"sync/atomic"

	"github.com/edgechase/edgechase/internal/base/bufferpool"
	"github.com/edgechase/edgechase/internal/base/model"
)

const (
	offsetBits   = 16
	maxPageBytes = 1 << offsetBits
	minPageBytes = 256
	// addressMask selects the bits of an address that identify an entry among those of one arena.
	addressMask = 1<<35 - 1
	// maxPaddingBytes is how much shorter than the longest of its predecessors a value may be, and replace them in place.
	maxPaddingBytes = 16
)

// address is the page index and the offset of an entry. Later entries have higher addresses.
type address uint64

// arena is a queue of keys and values, in pages that the garbage collector does not scan. An entry is the
// key length plus 1, the value length plus 1 (0 for an absent row), the key, the value, and any zeros as padding.
type arena struct {
	pages [][]byte
	// start is the address of the oldest entry, which is in pages[0].
	start      address
	usedBytes  int
	entryCount int
	// isShared is nil unless the pages come from package bufferpool. It is set once a copy of the arena may outlive releasePages.
	isShared *atomic.Bool
}

// makePooledArena returns an arena that ends with releasePages, and never calls removeOldest.
func makePooledArena() arena { return arena{isShared: new(atomic.Bool)} }

// releasePages leaves shared pages to the garbage collector.
func (a *arena) releasePages() {
	if !a.isShared.Load() {
		for _, page := range a.pages {
			bufferpool.Release(page)
		}
		a.pages = nil
	}
}

// allocatePage returns an empty page with room for an entry of entryBytes.
func (a *arena) allocatePage(entryBytes int) []byte {
	pageBytes := min(max(a.usedBytes, minPageBytes), maxPageBytes)
	if a.isShared != nil {
		return bufferpool.Allocate(max(1<<(bits.Len(uint(pageBytes))-1), entryBytes))[:0] // Pages of few sizes are more often reused.
	}
	return make([]byte, 0, max(pageBytes/entryBytes, 1)*entryBytes) // This leaves no unused space when large entries have equal sizes.
}

func encodeValueLength(value model.Value) int {
	if value.Exists {
		return len(value.Data) + 1
	}
	return 0
}

func computeVarintBytes(number int) int { return (bits.Len(uint(number)|1) + 6) / 7 }

func computeEntryBytes(key []byte, value model.Value) int {
	valueField := encodeValueLength(value)
	return computeVarintBytes(len(key)+1) + computeVarintBytes(valueField) + len(key) + max(valueField-1, 0)
}

func encodeEntry(buffer, key []byte, value model.Value) []byte {
	buffer = binary.AppendUvarint(binary.AppendUvarint(buffer, uint64(len(key)+1)), uint64(encodeValueLength(value)))
	buffer = append(buffer, key...)
	if value.Exists {
		return append(buffer, value.Data...)
	}
	return buffer
}

// parseUnpaddedEntry returns the entry at the start of data. It reads only the two lengths.
func parseUnpaddedEntry(data []byte) (key []byte, value model.Value, size int) {
	keyField, keyFieldBytes := binary.Uvarint(data)
	valueField, valueFieldBytes := binary.Uvarint(data[keyFieldBytes:])
	keyEnd := keyFieldBytes + valueFieldBytes + int(keyField) - 1
	key, size = data[keyFieldBytes+valueFieldBytes:keyEnd], keyEnd
	if valueField > 0 {
		size += int(valueField) - 1
		value = model.Value{Data: data[keyEnd:size:size], Exists: true}
	}
	return key, value, size
}

// parseEntry returns the entry at the start of data, and its size with padding.
func parseEntry(data []byte) (key []byte, value model.Value, size int) {
	key, value, size = parseUnpaddedEntry(data)
	for size < len(data) && data[size] == 0 {
		size++
	}
	return key, value, size
}

func (a *arena) appendEntry(key []byte, value model.Value) address {
	size, last := computeEntryBytes(key, value), len(a.pages)-1
	if last < 0 || len(a.pages[last])+size > min(cap(a.pages[last]), maxPageBytes) {
		a.pages = append(a.pages, a.allocatePage(size))
		last++
	}
	offset := len(a.pages[last])
	a.pages[last] = encodeEntry(a.pages[last], key, value)
	a.entryCount++
	a.usedBytes += size
	return a.makeAddress(last, offset)
}

// replaceValue overwrites the value of entry, whose key is key, if the new one fits.
func (a *arena) replaceValue(entry address, key []byte, value model.Value) bool {
	data := a.getData(entry)
	_, _, size := parseEntry(data)
	paddingBytes := size - computeEntryBytes(key, value)
	if paddingBytes < 0 || paddingBytes > maxPaddingBytes {
		return false
	}
	clear(data[len(encodeEntry(data[:0], key, value)):size])
	return true
}

// removeOldest removes the entry at a.start, which has size bytes.
func (a *arena) removeOldest(size int) {
	a.entryCount--
	a.usedBytes -= size
	if size < len(a.getData(a.start)) {
		a.start += address(size)
		return
	}
	a.start, a.pages[0] = a.makeAddress(1, 0), nil
	a.pages = a.pages[1:]
}

func (a *arena) makeAddress(pageIndex, offset int) address {
	return (a.start>>offsetBits+address(pageIndex))<<offsetBits + address(offset)
}

// splitAddress ignores the bits of entry outside addressMask.
func (a *arena) splitAddress(entry address) (pageIndex, offset int) {
	return int((entry - a.makeAddress(0, 0)) & addressMask >> offsetBits), int(entry % maxPageBytes)
}

// getData returns the bytes from entry to the end of its page.
func (a *arena) getData(entry address) []byte {
	pageIndex, offset := a.splitAddress(entry)
	return a.pages[pageIndex][offset:]
}

func (a *arena) getEntry(entry address) ([]byte, model.Value) {
	key, value, _ := parseUnpaddedEntry(a.getData(entry))
	return key, value
}

// getLimit returns a value above the address of every entry, and not above that of any future entry.
func (a *arena) getLimit() address {
	last := len(a.pages) - 1
	if last < 0 {
		return a.start
	}
	return a.makeAddress(last, min(len(a.pages[last]), maxPageBytes))
}

// listKeys yields the address and key of each entry from first, which is a.start or an earlier limit, oldest first.
func (a *arena) listKeys(first address) iter.Seq2[address, []byte] {
	return func(yield func(address, []byte) bool) {
		for pageIndex, offset := a.splitAddress(first); pageIndex < len(a.pages); pageIndex, offset = pageIndex+1, 0 {
			for page := a.pages[pageIndex]; offset < len(page); {
				key, _, size := parseEntry(page[offset:])
				if !yield(a.makeAddress(pageIndex, offset), key) {
					return
				}
				offset += size
			}
		}
	}
}

// visitEntries passes visit all entries of an arena without padding, in no particular order.
// An entry's address depends on its predecessor, so it takes the pages in turns, and their cache misses overlap.
func (a *arena) visitEntries(visit func(entry address, key []byte, value model.Value)) {
	const pagesPerGroup = 16
	for firstIndex := 0; firstIndex < len(a.pages); firstIndex += pagesPerGroup {
		var offsets [pagesPerGroup]int
		for hasMore := true; hasMore; {
			hasMore = false
			for index, page := range a.pages[firstIndex:min(firstIndex+pagesPerGroup, len(a.pages))] {
				if offset := offsets[index]; offset < len(page) {
					key, value, size := parseUnpaddedEntry(page[offset:])
					offsets[index], hasMore = offset+size, true
					prefetchHeader(page[offset+size:])
					visit(a.makeAddress(firstIndex+index, offset), key, value)
				}
			}
		}
	}
}

// sharePages returns a view that later appends do not change.
func (a *arena) sharePages() arena {
	if a.isShared != nil {
		a.isShared.Store(true)
	}
	shared := *a
	shared.pages = slices.Clone(a.pages)
	return shared
}
