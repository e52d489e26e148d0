package wire

import "github.com/edgechase/edgechase/internal/base/codec"

// ReplyMarker follows large lock replies. Their receiver returns it once it has processed them.
type ReplyMarker struct {
	Sequence   uint64
	IsReturned bool
}

// Kind implements Message.
func (*ReplyMarker) Kind() Kind { return KindReplyMarker }

// Code implements codec.Value.
func (m *ReplyMarker) Code(c *codec.Codec) {
	codec.Fixed64(c, &m.Sequence)
	codec.Bool(c, &m.IsReturned)
}
