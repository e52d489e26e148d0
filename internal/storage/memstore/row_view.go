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

func (v *rowView) Write(key []byte, value model.Value) { v.content.writeRow(key, value) }

func (v *rowView) ReadRanges(ranges []storage.KeyRange, limit storage.PageLimit, done func(storage.RowPage, error)) {
	if v.content.rows == nil {
		panic("row view read after Close")
	}
	var page storage.RowPage
	sortedKeys, found := slices.Sorted(maps.Keys(v.content.rows)), v.replica.getDefects()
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
