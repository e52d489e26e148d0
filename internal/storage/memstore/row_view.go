package memstore

import (
	"maps"
	"slices"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/storage"
)

// rowView implements storage.RowView on a copy of the rows. It shares the replica's damage.
type rowView struct {
	replica *replica
	content content
}

func (r *replica) OpenRowView() storage.RowView { return &rowView{replica: r, content: r.clone()} }

func (r *replica) ReadPage(keys storage.KeyRange, limit storage.PageLimit, done func(storage.RowPage, error)) {
	r.OpenRowView().ReadRanges([]storage.KeyRange{keys}, limit, done)
}

func (v *rowView) Write(key []byte, value model.Value) { v.content.writeRow(key, value) }

func (v *rowView) ReadRanges(ranges []storage.KeyRange, limit storage.PageLimit, done func(storage.RowPage, error)) {
	v.readRows(ranges, false, limit, done)
}

func (v *rowView) ReadDescending(keys storage.KeyRange, limit storage.PageLimit, done func(storage.RowPage, error)) {
	v.readRows([]storage.KeyRange{keys}, true, limit, done)
}

func (v *rowView) readRows(ranges []storage.KeyRange, isDescending bool, limit storage.PageLimit, done func(storage.RowPage, error)) {
	if v.content.rows == nil {
		panic("row view read after Close")
	}
	var page storage.RowPage
	sortedKeys, found := slices.Sorted(maps.Keys(v.content.rows)), v.replica.getDefects()
	if isDescending {
		slices.Reverse(sortedKeys)
	}
	for _, keys := range ranges {
		isInRange := func(key string) bool { return keys.Contains([]byte(key)) }
		if found != nil && slices.ContainsFunc(found.rowKeys, isInRange) {
			v.replica.failRead(func(err error) { done(storage.RowPage{}, err) })
			return
		}
		for _, key := range sortedKeys {
			if isInRange(key) {
				page.AddRow([]byte(key), v.content.rows[key], limit)
			}
		}
	}
	v.replica.handle.submitOperation(&v.replica.handle.readQueue, func() { done(page, nil) })
}

func (v *rowView) Close() { v.content = content{} }

// unorderedScan implements storage.UnorderedScan.
type unorderedScan struct {
	replica *replica
	rows    []storage.Record // not yet read
}

// OpenUnorderedScan starts at a key that depends on the replica's last checkpoint, so that replicas have different orders.
func (v *rowView) OpenUnorderedScan(keys storage.KeyRange) storage.UnorderedScan {
	var rows []storage.Record
	for _, key := range slices.Sorted(maps.Keys(v.content.rows)) {
		if keys.Contains([]byte(key)) {
			rows = append(rows, storage.Record{Key: []byte(key), Value: v.content.rows[key]})
		}
	}
	start := v.replica.GetDirtyBytes() % max(len(rows), 1)
	return &unorderedScan{replica: v.replica, rows: slices.Concat(rows[start:], rows[:start])}
}

func (s *unorderedScan) ReadPage(limit storage.PageLimit, done func(storage.RowPage, error)) {
	var page storage.RowPage
	for found := s.replica.getDefects(); len(s.rows) > 0 && page.AddRow(s.rows[0].Key, s.rows[0].Value, limit); s.rows = s.rows[1:] {
		if found != nil && slices.Contains(found.rowKeys, string(s.rows[0].Key)) {
			s.replica.failRead(func(err error) { done(storage.RowPage{}, err) })
			return
		}
	}
	s.replica.handle.submitOperation(&s.replica.handle.readQueue, func() { done(page, nil) })
}

func (s *unorderedScan) Close() {}
