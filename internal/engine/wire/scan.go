package wire

import (
	"github.com/edgechase/edgechase/internal/base/codec"
	"github.com/edgechase/edgechase/internal/base/model"
)

// Scan selects a page of the rows under a prefix lock.
type Scan struct {
	// Start is inclusive, and End exclusive. Each is empty for no bound.
	Start, End   string
	MaxRows      int
	IsDescending bool
}

// Code implements codec.Value.
func (s *Scan) Code(c *codec.Codec) {
	codec.String(c, &s.Start)
	codec.String(c, &s.End)
	codec.Int(c, &s.MaxRows)
	codec.Bool(c, &s.IsDescending)
}

// MakePageValue returns the element of LockReply.Values that answers a Scan.
func MakePageValue(rows model.RowList, hasMore bool) model.Value {
	return model.Value{Data: rows, Exists: hasMore}
}

// ParsePageValue reverses MakePageValue.
func ParsePageValue(value model.Value) (rows model.RowList, hasMore bool) {
	return value.Data, value.Exists
}
