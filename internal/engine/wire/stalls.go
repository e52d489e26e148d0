package wire

import (
	"github.com/edgechase/edgechase/internal/base/codec"
	"github.com/edgechase/edgechase/internal/base/model"
)

// StallNotice tells a coordinator that a stalled queue waits for Txn. It is a hint, which may be lost or repeated.
type StallNotice struct {
	Txn model.TxnID
	// Depth is the number of blocked holders between that queue and Txn.
	Depth uint8
}

// Kind implements Message.
func (*StallNotice) Kind() Kind { return KindStallNotice }

// Code implements codec.Value.
func (m *StallNotice) Code(c *codec.Codec) {
	m.Txn.Code(c)
	codec.Int(c, &m.Depth)
}

// ExpediteRequest forwards a StallNotice to the shard where its transaction waits.
type ExpediteRequest struct{ StallNotice }

// Kind implements Message.
func (*ExpediteRequest) Kind() Kind { return KindExpediteRequest }
