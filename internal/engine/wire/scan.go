package wire

import (
	"iter"

	"github.com/edgechase/edgechase/internal/base/codec"
	"github.com/edgechase/edgechase/internal/base/model"
)

// Scan selects a page of the rows under a prefix lock.
type Scan struct {
	// Start is inclusive, and End exclusive. Each is empty for no bound.
	Start, End   string
	MaxRows      int
	IsDescending bool
	// SkipsLocked asks for the prefix lock as a writer, and for exclusive locks on the rows that are free.
	// The value is then that of MakeSelectionValue. A scan omits the rows that the transaction held before its request FirstRequest.
	SkipsLocked  bool
	FirstRequest uint32
	// Keys, with SkipsLocked, replace the range unless they are empty. They may be absent, and need not have the prefix.
	Keys []string
}

// Code implements codec.Value.
func (s *Scan) Code(c *codec.Codec) {
	codec.String(c, &s.Start)
	codec.String(c, &s.End)
	codec.Int(c, &s.MaxRows)
	codec.Bool(c, &s.IsDescending)
	codec.Bool(c, &s.SkipsLocked)
	codec.Int(c, &s.FirstRequest)
	codec.Slice(c, &s.Keys, codec.String)
}

// MakePageValue returns the element of LockReply.Values that answers a Scan.
func MakePageValue(rows model.RowList, hasMore bool) model.Value {
	return model.Value{Data: rows, Exists: hasMore}
}

// ParsePageValue reverses MakePageValue.
func ParsePageValue(value model.Value) (rows model.RowList, hasMore bool) {
	return value.Data, value.Exists
}

// MakeSelectionValue returns the element of LockReply.Values that answers a Scan with SkipsLocked. Each value ends with its Exists flag.
func MakeSelectionValue(keys []string, values []model.Value) model.Value {
	var rows model.RowList
	for index, value := range values {
		var flag byte
		if value.Exists {
			flag = 1
		}
		rows = rows.AppendRow([]byte(keys[index]), append(value.Data, flag))
	}
	return model.Value{Data: rows}
}

// ListSelectedRows reverses MakeSelectionValue.
func ListSelectedRows(selection model.Value) iter.Seq2[[]byte, model.Value] {
	return func(yield func([]byte, model.Value) bool) {
		for key, flagged := range model.RowList(selection.Data).ListRows {
			if last := len(flagged) - 1; last < 0 || !yield(key, model.Value{Data: flagged[:last], Exists: flagged[last] != 0}) {
				return
			}
		}
	}
}
