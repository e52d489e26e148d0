package rowstore

import (
	"bytes"

	"github.com/edgechase/edgechase/internal/storage"
)

// maxEmptyRanges bounds layer.emptyRanges.
const maxEmptyRanges = 256

// emptyRange says that no row existed before end when the active layer had the entries before limit.
// The head of a work queue has thousands of deleted rows, which each scan would otherwise pass again.
type emptyRange struct {
	end   []byte
	limit address
}

func (r *replica) ReadPage(keys storage.KeyRange, limit storage.PageLimit, done func(storage.RowPage, error)) {
	view, active, start := r.OpenRowView(), r.active, keys.Start
	defer view.Close()
	found := emptyRange{end: keys.End, limit: active.rows.getLimit()}
	keys.Start = active.skipEmptyRange(start)
	view.ReadRanges([]storage.KeyRange{keys}, limit, func(page storage.RowPage, err error) {
		for key := range page.Rows.ListRows {
			found.end = bytes.Clone(key)
			break
		}
		if err == nil && active == r.active && (page.RowCount > 0 || !page.HasMore) && bytes.Compare(found.end, keys.Start) > 0 {
			active.keepEmptyRange(start, found)
		}
		done(page, err)
	})
}

func (l *layer) keepEmptyRange(start []byte, found emptyRange) {
	if l.emptyRanges == nil || len(l.emptyRanges) >= maxEmptyRanges {
		l.emptyRanges = map[string]emptyRange{}
	}
	l.emptyRanges[string(start)] = found
}

// skipEmptyRange returns a key before which no row from start exists. It visits the writes since the last call for start, so a write costs nothing.
func (l *layer) skipEmptyRange(start []byte) []byte {
	known, exists := l.emptyRanges[string(start)]
	if !exists {
		return start
	}
	for entry, key := range l.rows.listKeys(known.limit) {
		if _, value := l.rows.getEntry(entry); value.Exists && (storage.KeyRange{Start: start, End: known.end}).Contains(key) {
			known.end = bytes.Clone(key)
		}
	}
	known.limit = l.rows.getLimit()
	l.emptyRanges[string(start)] = known
	return known.end
}
