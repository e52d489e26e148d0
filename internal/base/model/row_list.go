package model

import (
	"encoding/binary"
	"math/bits"
)

// MaxRowBytes bounds the size of one row in a RowList.
const MaxRowBytes = MaxKeyBytes + MaxValueBytes + 2*binary.MaxVarintLen32

// RowList is a sequence of rows, each a length-prefixed key and value. It moves many rows without an allocation
// for each. The encoding is part of stored formats.
type RowList []byte

// AppendRow returns the list with one more row.
func (l RowList) AppendRow(key, value []byte) RowList {
	l = append(binary.AppendUvarint(l, uint64(len(key))), key...)
	return append(binary.AppendUvarint(l, uint64(len(value))), value...)
}

// ComputeRowBytes returns the size that AppendRow adds for a key and a value of these sizes.
func ComputeRowBytes(keyBytes, valueBytes int) int {
	const bitsPerVarintByte = 7
	computeFieldBytes := func(length int) int { return length + 1 + (bits.Len(uint(length)|1)-1)/bitsPerVarintByte }
	return computeFieldBytes(keyBytes) + computeFieldBytes(valueBytes)
}

// ListRows yields the keys and values, which alias l. It stops at a truncated row.
func (l RowList) ListRows(yield func(key, value []byte) bool) {
	for len(l) > 0 {
		key, rest := l.cutField()
		value, rest := rest.cutField()
		if value == nil || !yield(key, value) {
			return
		}
		l = rest
	}
}

// cutField returns nil for a truncated field.
func (l RowList) cutField() (field []byte, rest RowList) {
	length, size := binary.Uvarint(l)
	if size <= 0 || length > uint64(len(l)-size) {
		return nil, nil
	}
	return l[size:][:length:length], l[size:][length:]
}

// CountRows returns the number of rows that ListRows yields.
func (l RowList) CountRows() (rowCount int) {
	for range l.ListRows {
		rowCount++
	}
	return rowCount
}

// ReverseRows returns a list with the rows in the opposite order.
func (l RowList) ReverseRows() RowList {
	reversed := make(RowList, len(l))
	end := len(l)
	for key, value := range l.ListRows {
		end -= ComputeRowBytes(len(key), len(value))
		reversed[:end].AppendRow(key, value)
	}
	return reversed
}

// IsComplete reports whether the list has no truncated row.
func (l RowList) IsComplete() bool {
	for len(l) > 0 {
		var value []byte
		_, l = l.cutField()
		if value, l = l.cutField(); value == nil {
			return false
		}
	}
	return true
}
