package storage

import (
	"bytes"
	"cmp"

	"github.com/edgechase/edgechase/internal/base/bufferpool"
	"github.com/edgechase/edgechase/internal/base/model"
)

// RowView is the rows of a replica at one instant. It costs later writes nothing, but keeps the memory and the files
// of that instant. It must not be read after Close, Import.Commit or Destroy. Reads may overlap, and Close does not end them.
type RowView interface {
	// ReadRanges passes done the rows of ranges, in the order of the ranges and then of their keys.
	// It retains ranges until then. The callee owns the page.
	ReadRanges(ranges []KeyRange, limit PageLimit, done func(RowPage, error))
	// ReadDescending is ReadRanges for one range, from its greatest key. It ignores MaxPageBytes, and sets no NextKey.
	ReadDescending(keys KeyRange, limit PageLimit, done func(RowPage, error))
	// OpenUnorderedScan starts a scan of keys. It counts as a read, and may outlast Close.
	OpenUnorderedScan(keys KeyRange) UnorderedScan
	// Write changes a row of this view only. It must precede the first read.
	Write(key []byte, value model.Value)
	Close()
}

// UnorderedScan returns each of its rows once, in the order in which the replica reads them fastest.
type UnorderedScan interface {
	// ReadPage passes done the next rows, which may be none although more follow. NextKey has no meaning.
	// Calls may overlap, but must not follow an error.
	ReadPage(limit PageLimit, done func(RowPage, error))
	// Close may precede the done of ReadPage, whose arguments then have no meaning.
	Close()
}

// KeyRange is the keys in [Start, End).
type KeyRange struct{ Start, End []byte }

// Contains reports whether key is in the range.
func (r KeyRange) Contains(key []byte) bool {
	return bytes.Compare(key, r.Start) >= 0 && bytes.Compare(key, r.End) < 0
}

// PageLimit ends a page at RowCount rows, or with the row that reaches ByteCount. Both are positive.
type PageLimit struct {
	RowCount, ByteCount int
	// MaxPageBytes, unless it is 0, ends the page before a row that would exceed it, even the first.
	MaxPageBytes int
}

// RowPage is the result of RowView.ReadRanges.
type RowPage struct {
	Rows     model.RowList
	RowCount int
	// HasMore means that the limit has excluded a row, which has NextKey.
	HasMore bool
	NextKey []byte
	// NextRowBytes is the size of that row in a model.RowList if only PageLimit.MaxPageBytes has excluded it, and otherwise 0.
	NextRowBytes int
}

// AddRow appends a row if limit allows, and reports whether it did.
func (p *RowPage) AddRow(key, value []byte, limit PageLimit) bool {
	if p.CheckLimit(key, len(value), limit) {
		if p.Rows == nil {
			p.Rows = bufferpool.Allocate(estimatePageBytes(model.ComputeRowBytes(len(key), len(value)), limit))[:0]
		}
		p.Rows = p.Rows.AppendRow(key, value)
		p.RowCount++
	}
	return !p.HasMore
}

// estimatePageBytes returns the first capacity of a page, which holds a short page of rows like its first one.
func estimatePageBytes(rowBytes int, limit PageLimit) int {
	const maxRowCount, maxBytes = 32, 128 << 10
	return max(min(rowBytes*min(limit.RowCount, maxRowCount), limit.ByteCount, cmp.Or(limit.MaxPageBytes, maxBytes), maxBytes), rowBytes)
}

// CheckLimit reports whether a row fits, and otherwise ends the page before it. The value need not have been read.
func (p *RowPage) CheckLimit(key []byte, valueBytes int, limit PageLimit) bool {
	switch rowBytes := model.ComputeRowBytes(len(key), valueBytes); {
	case p.HasMore:
	case p.RowCount >= limit.RowCount || len(p.Rows) >= limit.ByteCount:
		p.HasMore, p.NextKey = true, bytes.Clone(key)
	case limit.MaxPageBytes > 0 && len(p.Rows)+rowBytes > limit.MaxPageBytes:
		p.HasMore, p.NextKey, p.NextRowBytes = true, bytes.Clone(key), rowBytes
	}
	return !p.HasMore
}
