package rowstore

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"
)

// sortItem is an entry, with a part of its key as an integer for fast comparison.
type sortItem struct {
	digit uint64
	entry address
}

// digitBytes is the number of key bytes in sortItem.digit. The lowest byte is the
// remaining key length, capped at digitBytes+1.
const digitBytes = 7

// sortEntries sorts items by key, and keeps only the newest entry of each key.
func (a *arena) sortEntries(items []sortItem) []sortItem {
	a.sortFromOffset(items, make([]sortItem, len(items)), 0)
	return slices.Compact(items)
}

// sortFromOffset sorts items whose keys are equal before offset, and makes items with equal keys identical.
func (a *arena) sortFromOffset(items, scratch []sortItem, offset int) {
	for index := range items {
		a.prefetchAhead(items, index)
		key, _ := a.getEntry(items[index].entry)
		var digit [digitBytes + 1]byte
		digit[digitBytes] = byte(copy(digit[:], key[offset:]))
		items[index].digit = binary.BigEndian.Uint64(digit[:])
	}
	sortByDigit(items, scratch)
	for itemCount := len(items); len(items) > 0; {
		count, newest := 1, items[0].entry
		for ; count < len(items) && items[count].digit == items[0].digit; count++ {
			newest = max(newest, items[count].entry)
		}
		if count > 1 && byte(items[0].digit) > digitBytes {
			nextOffset := offset + digitBytes
			if count == itemCount {
				nextOffset = a.findCommonPrefixEnd(items, nextOffset)
			}
			a.sortFromOffset(items[:count], scratch, nextOffset)
		} else {
			for index := range count {
				items[index].entry = newest
			}
		}
		items = items[count:]
	}
}

// findCommonPrefixEnd lets a long prefix, as that of request records, cost one pass. The keys of items must be equal before offset.
func (a *arena) findCommonPrefixEnd(items []sortItem, offset int) int {
	prefix, _ := a.getEntry(items[0].entry)
	for index := 1; index < len(items) && len(prefix) > offset; index++ {
		a.prefetchAhead(items, index)
		if key, _ := a.getEntry(items[index].entry); !bytes.HasPrefix(key[offset:], prefix[offset:]) {
			end := offset
			for end < len(key) && key[end] == prefix[end] {
				end++
			}
			prefix = prefix[:end]
		}
	}
	return len(prefix)
}

// sortByDigit is a radix sort that skips the bytes in which all digits are equal.
func sortByDigit(items, scratch []sortItem) {
	const minRadixItems = 48
	if len(items) < minRadixItems {
		slices.SortFunc(items, func(left, right sortItem) int { return cmp.Compare(left.digit, right.digit) })
		return
	}
	var differingBits uint64
	for _, item := range items {
		differingBits |= item.digit ^ items[0].digit
	}
	source, target := items, scratch[:len(items)]
	for shift := 0; shift < 64; shift += 8 {
		if byte(differingBits>>shift) != 0 {
			distributeByByte(source, target, shift)
			source, target = target, source
		}
	}
	copy(items, source)
}

// distributeByByte is a stable counting sort by one byte of the digit.
func distributeByByte(source, target []sortItem, shift int) {
	var offsets [256]int
	for _, item := range source {
		offsets[byte(item.digit>>shift)]++
	}
	total := 0
	for value, count := range &offsets {
		offsets[value], total = total, total+count
	}
	for _, item := range source {
		offset := &offsets[byte(item.digit>>shift)]
		target[*offset] = item
		*offset++
	}
}

// findItem returns the index of the first of the sorted items whose key is not less than bound.
func (a *arena) findItem(items []sortItem, bound []byte) int {
	index, _ := slices.BinarySearchFunc(items, bound, func(item sortItem, bound []byte) int {
		key, _ := a.getEntry(item.entry)
		return bytes.Compare(key, bound)
	})
	return index
}
