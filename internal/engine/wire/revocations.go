package wire

import (
	"github.com/edgechase/edgechase/internal/base/codec"
	"github.com/edgechase/edgechase/internal/base/model"
)

// RevocationRequest asks a shard to refuse every later resume of a transaction that Owner has ended before its commit.
type RevocationRequest struct {
	Txn   model.TxnID
	Owner model.Owner
	// AllowsRetry is set unless an operator has canceled the work itself.
	AllowsRetry bool
}

// Kind implements Message.
func (*RevocationRequest) Kind() Kind { return KindRevocationRequest }

// Code implements codec.Value.
func (m *RevocationRequest) Code(c *codec.Codec) {
	m.Txn.Code(c)
	m.Owner.Code(c)
	codec.Bool(c, &m.AllowsRetry)
}

// RevocationReply answers a RevocationRequest once the revocation is replicated.
type RevocationReply struct {
	RevocationRequest
	// IsReplaced means that a later owner had claimed the transaction and may commit it, or that its client may have begun it again.
	IsReplaced bool
}

// Kind implements Message.
func (*RevocationReply) Kind() Kind { return KindRevocationReply }

// Code implements codec.Value.
func (m *RevocationReply) Code(c *codec.Codec) {
	m.RevocationRequest.Code(c)
	codec.Bool(c, &m.IsReplaced)
}
