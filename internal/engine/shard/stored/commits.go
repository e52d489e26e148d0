package stored

import (
	"github.com/edgechase/edgechase/internal/base/codec"
	"github.com/edgechase/edgechase/internal/base/model"
)

// Command kinds of the commit protocol.
const (
	// Commit (CommitBody) is the commit point of a transaction.
	Commit Kind = 3
	// Prepare (PrepareBody) replicates locks and writes.
	Prepare Kind = 4
	// CommitPrepared (CommitPreparedBody) and AbortPrepared end a prepared transaction.
	CommitPrepared Kind = 5
	AbortPrepared  Kind = 6
	// ForgetDecision says that every participant has applied a commit.
	ForgetDecision Kind = 7
	// KeepDecision (CommitBody) occurs only in saved states.
	KeepDecision Kind = 11
	// SetLastCommit (LastCommitBody) occurs only in saved states.
	SetLastCommit Kind = 30
)

// CommitBody is the body of Commit and KeepDecision.
type CommitBody struct {
	// CallDigest identifies the client's call. It is 0 if the client cannot resume, and in data of earlier releases.
	CallDigest uint64
	// Participants are the shards that have prepared.
	Participants []model.ShardID
	Writes       []Write
	// Timestamp is the commit timestamp, in a KeepDecision only. It is 0 in data of earlier releases.
	Timestamp model.Timestamp
}

// Code implements codec.Value.
func (b *CommitBody) Code(c *codec.Codec) {
	codec.Int(c, &b.CallDigest)
	codec.ReusedInts(c, &b.Participants)
	codeWrites(c, &b.Writes)
	skipSlots(c, 2)
	codeOptionalTimestamp(c, &b.Timestamp)
}

// PrepareBody is the body of Prepare.
type PrepareBody struct {
	Token   uint64
	Primary model.ShardID
	Writes  []Write
	Grants  []Grant
	Owner   model.Owner
}

// Code implements codec.Value.
func (b *PrepareBody) Code(c *codec.Codec) {
	b.codeLeadingFields(c)
	codeGrants(c, &b.Grants)
	codeOwner(c, &b.Owner)
}

func (b *PrepareBody) codeLeadingFields(c *codec.Codec) {
	codec.Int(c, &b.Token)
	codeConstant(c, 1) // the length of the list of shards
	codec.Int(c, &b.Primary)
	codeWrites(c, &b.Writes)
}

// PrepareBodyPrefix decodes a PrepareBody without Grants and Owner.
type PrepareBodyPrefix PrepareBody

// Code implements codec.Value.
func (b *PrepareBodyPrefix) Code(c *codec.Codec) {
	var rest []byte
	(*PrepareBody)(b).codeLeadingFields(c)
	codec.Remainder(c, &rest)
}

// CommitPreparedBody is the body of CommitPrepared. Earlier releases wrote an empty one.
type CommitPreparedBody struct {
	// Sums replaces the increments among the prepared writes.
	Sums []Write
	// Timestamp is the commit timestamp. It is 0 if the primary committed in an earlier release, or before this shard lost entries.
	// Either precedes the cut of every valid cursor, whose snapshot therefore includes the transaction.
	Timestamp model.Timestamp
}

// Code implements codec.Value.
func (b *CommitPreparedBody) Code(c *codec.Codec) {
	if c.IsAtEnd() {
		b.Sums = b.Sums[:0]
	} else {
		codeWrites(c, &b.Sums)
	}
	codeOptionalTimestamp(c, &b.Timestamp)
}

// LastCommitBody is the body of SetLastCommit.
type LastCommitBody struct{ CommitNumber uint64 }

// Code implements codec.Value.
func (b *LastCommitBody) Code(c *codec.Codec) { codeIntegerBody(c, &b.CommitNumber) }

// Write is the new value of one row.
type Write struct {
	Key   []byte
	Value model.Value
	// IsIncrement means that the transaction adds Delta. Value is the sum, except in a PrepareBody, where it is absent.
	IsIncrement bool
	Delta       int64
}

// Code implements codec.Value.
func (w *Write) Code(c *codec.Codec) {
	codec.Bytes(c, &w.Key)
	model.CodeWrite(c, &w.Value, &w.IsIncrement, &w.Delta)
}

func codeWrites(c *codec.Codec, writes *[]Write) {
	codec.Count(c, writes)
	for index := range *writes {
		(*writes)[index].Code(c)
	}
}

// HasValue is false for a prepared increment.
func (w *Write) HasValue() bool { return !w.IsIncrement || w.Value.Exists }

// Grant is one held lock.
type Grant struct {
	Key    []byte
	Since  model.Timestamp
	Number uint32
	Mode   model.Mode
	// IsReserved and Change are valid only for model.Increment. IsReserved means that Change is pending.
	IsReserved bool
	Change     model.BoundedDelta
}

// Code implements codec.Value.
func (g *Grant) Code(c *codec.Codec) {
	codec.Bytes(c, &g.Key)
	codec.Fixed64(c, &g.Since)
	codec.Int(c, &g.Number)
	if codec.Int(c, &g.Mode); g.Mode == model.Increment {
		codec.Bool(c, &g.IsReserved)
		g.Change.Code(c)
	}
}
