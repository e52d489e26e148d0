package wire

import (
	"math"

	"github.com/edgechase/edgechase/internal/base/codec"
	"github.com/edgechase/edgechase/internal/base/model"
)

// Kinds of the messages of the commit protocol to shards.
const (
	KindCommitRequest = firstShardKind + commitKinds + iota
	KindDecision
	KindDecisionAck
	KindDecisionQuery
	KindOutcomeQuery
)

// Kinds of the messages of the commit protocol to coordinators.
const (
	KindCommitReply = FirstCoordinatorKind + commitKinds + iota
	KindOutcomeReply
)

func init() {
	registerMessage[CommitRequest]()
	registerMessage[Decision]()
	registerMessage[DecisionAck]()
	registerMessage[DecisionQuery]()
	registerMessage[OutcomeQuery]()
	registerMessage[CommitReply]()
	registerMessage[OutcomeReply]()
}

// Staging says whether a primary may release the locks of a commit before it proposes it.
type Staging uint8

// Values of Staging.
const (
	StagingForbidden Staging = iota
	// StagingAllowed applies while the commit waits for a staged one whose write it has read.
	StagingAllowed
	// StagingOnly precedes the other shards' votes. The request commits nothing, has no reply, may be lost, and lists all shards in Participants.
	StagingOnly
)

// MaxStagingDepth bounds the depth of a staged commit, and so the members of a chain of waits that one fault can end (P9).
// The depth is 0 unless the commit depends on one that is staged on another shard. Each dependent from there on is one deeper.
const MaxStagingDepth = 6

// MakeStagedDependency returns the LockReply.Dependency of a value whose commit is staged at depth.
// It exceeds the last commit of every log, so no Claim restores that lock.
func MakeStagedDependency(depth uint8) uint64 { return math.MaxUint64 - uint64(depth) }

// ParseStagedDependency reverses MakeStagedDependency.
func ParseStagedDependency(dependency uint64) (depth uint8, isStaged bool) {
	return uint8(math.MaxUint64 - dependency), math.MaxUint64-dependency <= math.MaxUint8
}

// CommitRequest has a shard check that the transaction still holds its locks, and then commit
// (on Primary), prepare (elsewhere) or, if there are no Writes, release.
type CommitRequest struct {
	Serial  Serial
	Txn     model.TxnID
	Owner   model.Owner
	Token   uint64
	Primary model.ShardID
	Class   model.Class
	// Deadline, unless it is 0, is the time of the caller's limit.
	Deadline model.Timestamp
	// IsPipelined means that the transaction may have reached this shard after a query about it.
	IsPipelined bool
	// HasClaimableRead means that the client of a pipelined call can claim a row of this shard that is not in Writes.
	// A repetition of the call takes further locks, so that claim must fail once another holder of the row can commit.
	HasClaimableRead bool
	// NeedsLoggedVote means that a resume state without its last replies can list this shard, but not Primary.
	// The next leader must know that a vote has ended the locks, or such a resume could commit a second time.
	NeedsLoggedVote bool
	Staging         Staging
	// StagingDepth, with StagingOnly, exceeds the depth of each staged value that the transaction has read on another shard.
	StagingDepth uint8
	// CallDigest, in the request to Primary, identifies the client's call. It is 0 if the client cannot resume.
	CallDigest uint64
	// Participants lists the prepared shards in the request to Primary.
	Participants []model.ShardID
	Writes       []RowWrite
}

// Kind implements Message.
func (*CommitRequest) Kind() Kind { return KindCommitRequest }

// Code implements codec.Value.
func (m *CommitRequest) Code(c *codec.Codec) {
	b := c.StartBlock(44)
	codeLeadingTxn(b, &m.Txn)
	codec.Field32(b, 12, &m.Primary)
	codec.Field64(b, 16, &m.Serial)
	codec.Field64(b, 24, &m.Token)
	codec.Field64(b, 32, &m.CallDigest)
	codec.Field16(b, 40, &m.Class)
	codec.Field8(b, 42, &m.Staging)
	codec.Flag(b, 43, 0, &m.IsPipelined)
	codec.Flag(b, 43, 1, &m.HasClaimableRead)
	codec.Flag(b, 43, 2, &m.NeedsLoggedVote)
	codec.Section(c, m.Owner != model.Owner{} || m.Deadline != 0 || m.StagingDepth != 0, func() {
		m.Owner.Code(c)
		codec.Int(c, &m.Deadline)
		codec.Int(c, &m.StagingDepth)
	})
	codec.ReusedInts(c, &m.Participants)
	codec.Count(c, &m.Writes)
	for index := range m.Writes {
		m.Writes[index].Code(c)
	}
}

// CommitReply answers a CommitRequest.
type CommitReply struct {
	Txn    model.TxnID
	Owner  model.Owner
	Shard  model.ShardID
	Status CommitStatus
}

// Kind implements Message.
func (*CommitReply) Kind() Kind { return KindCommitReply }

// Code implements codec.Value.
func (m *CommitReply) Code(c *codec.Codec) {
	b := c.StartBlock(17)
	codeLeadingTxn(b, &m.Txn)
	codec.Field32(b, 12, &m.Shard)
	codec.Field8(b, 16, &m.Status)
	m.Owner.Code(c)
}

// Decision tells a prepared participant the outcome that Shard, the primary, has reached.
type Decision struct {
	Txn         model.TxnID
	Shard       model.ShardID
	IsCommitted bool
	// Timestamp is the commit timestamp: the clock bound of the primary's entry. It is 0 after an abort, or if the primary no longer has it.
	Timestamp model.Timestamp
}

// Kind implements Message.
func (*Decision) Kind() Kind { return KindDecision }

// Code implements codec.Value.
func (m *Decision) Code(c *codec.Codec) {
	m.Txn.Code(c)
	codec.Int(c, &m.Shard)
	codec.Bool(c, &m.IsCommitted)
	codec.Fixed64(c, &m.Timestamp)
}

// DecisionAck tells the primary that Shard has durably applied a commit.
type DecisionAck struct {
	Txn   model.TxnID
	Shard model.ShardID
}

// Kind implements Message.
func (*DecisionAck) Kind() Kind { return KindDecisionAck }

// Code implements codec.Value.
func (m *DecisionAck) Code(c *codec.Codec) {
	m.Txn.Code(c)
	codec.Int(c, &m.Shard)
}

// DecisionQuery asks the primary for a Decision on behalf of Shard. The primary answers once it has one.
type DecisionQuery struct {
	Txn   model.TxnID
	Shard model.ShardID
	// IsAfterLoss means that the sender may have acknowledged the decision before a recovery that lost commits.
	IsAfterLoss bool
}

// Kind implements Message.
func (*DecisionQuery) Kind() Kind { return KindDecisionQuery }

// Code implements codec.Value.
func (m *DecisionQuery) Code(c *codec.Codec) {
	m.Txn.Code(c)
	codec.Int(c, &m.Shard)
	codec.Bool(c, &m.IsAfterLoss)
}

// OutcomeQuery asks a shard whether it committed a transaction as its primary. The shard
// ends the transaction's locks, unless it has begun to commit there.
type OutcomeQuery struct {
	Txn model.TxnID
	// Number distinguishes the sender's queries.
	Number model.Timestamp
}

// Kind implements Message.
func (*OutcomeQuery) Kind() Kind { return KindOutcomeQuery }

// Code implements codec.Value.
func (m *OutcomeQuery) Code(c *codec.Codec) {
	m.Txn.Code(c)
	codec.Fixed64(c, &m.Number)
}

// OutcomeReply is the answer of Shard to the OutcomeQuery with Txn and Number.
type OutcomeReply struct {
	Txn     model.TxnID
	Number  model.Timestamp
	Shard   model.ShardID
	Outcome model.Outcome
}

// Kind implements Message.
func (*OutcomeReply) Kind() Kind { return KindOutcomeReply }

// Code implements codec.Value.
func (m *OutcomeReply) Code(c *codec.Codec) {
	m.Txn.Code(c)
	codec.Fixed64(c, &m.Number)
	codec.Int(c, &m.Shard)
	codec.Int(c, &m.Outcome)
}

// RowWrite is a model.Write that can be decoded without allocation.
type RowWrite struct {
	Key   []byte
	Value model.Value
	// IsIncrement means that the write adds Delta, which the shard has reserved, and has no Value.
	IsIncrement bool
	Delta       int64
}

// Code implements codec.Value.
func (w *RowWrite) Code(c *codec.Codec) {
	codec.Bytes(c, &w.Key)
	model.CodeWrite(c, &w.Value, &w.IsIncrement, &w.Delta)
}
