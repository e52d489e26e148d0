package wire

import (
	"github.com/edgechase/edgechase/internal/base/codec"
	"github.com/edgechase/edgechase/internal/base/model"
)

// StagingCheck tells the coordinator that began Txn to stage no commit of it, because Owner resumes it. It returns to Owner with IsReply.
type StagingCheck struct {
	Txn   model.TxnID
	Owner model.Owner
	// CallDigest is Claim.CallDigest.
	CallDigest uint64
	IsReply    bool
	// IsNotice means that the first coordinator passes the check on to an earlier resumed owner. It has no reply.
	IsNotice bool
	// IsStaged, in the reply, means that a commit of the transaction has been staged.
	IsStaged bool
	// HasOtherCall, in the reply, means that a commit with another CallDigest is already staged.
	HasOtherCall bool
	// CallShards, in the reply, has the shards of the lock call or pipelined call that is pending there.
	CallShards []model.ShardID
}

// Kind implements Message.
func (*StagingCheck) Kind() Kind { return KindStagingCheck }

// Code implements codec.Value.
func (m *StagingCheck) Code(c *codec.Codec) {
	m.Txn.Code(c)
	m.Owner.Code(c)
	codec.Int(c, &m.CallDigest)
	codec.Bool(c, &m.IsReply)
	codec.Bool(c, &m.IsNotice)
	codec.Bool(c, &m.IsStaged)
	codec.Bool(c, &m.HasOtherCall)
	codec.Slice(c, &m.CallShards, codec.Int)
}
