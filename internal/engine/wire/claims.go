package wire

import (
	"github.com/edgechase/edgechase/deadlock"
	"github.com/edgechase/edgechase/internal/base/codec"
	"github.com/edgechase/edgechase/internal/base/model"
)

// Kinds of the messages of claims and resumes to shards.
const (
	KindClaim = firstShardKind + claimKinds + iota
	KindRevocationRequest
	KindFailureQuery
)

// Kinds of the messages of claims and resumes to coordinators.
const (
	KindClaimReply = FirstCoordinatorKind + claimKinds + iota
	KindRevocationReply
	KindFailureReply
	KindStagingCheck
)

func init() {
	registerMessage[Claim]()
	registerMessage[RevocationRequest]()
	registerMessage[FailureQuery]()
	registerMessage[ClaimReply]()
	registerMessage[RevocationReply]()
	registerMessage[FailureReply]()
	registerMessage[StagingCheck]()
}

// Claim asks the lock table of Epoch to continue a transaction under Owner. If the table does
// not have the transaction, it restores Grants from the previous epoch.
type Claim struct {
	Txn   model.TxnID
	Owner model.Owner
	Epoch uint64
	// Token is 0 if no grant on this shard is known. Otherwise HeldEpoch is the last epoch known to have had Grants.
	Token     uint64
	HeldEpoch uint64
	// Dependency is the highest LockReply.Dependency of Grants. They are not restored if that commit was lost.
	Dependency uint64
	Action     ClaimAction
	// KeepsWait leaves an earlier owner's wait in its queue, until the next lock request replaces it.
	KeepsWait bool
	// MayBeVictim means that an unanswered lock call may have waited on this shard.
	MayBeVictim bool
	// CallTime, unless it is 0, is when that call was first sent.
	CallTime model.Timestamp
	// IsCommitting means that the previous epoch may have released Grants for a commit request.
	IsCommitting bool
	// MayHaveVoted means that this commit writes nothing, or only a request record. The previous epoch may then have given the amounts of its increments to others.
	MayHaveVoted bool
	// MayHaveCommitted means that this shard is the primary, and may have received the commit request.
	MayHaveCommitted bool
	// MayRepeatSteps means that Owner, or a later one, may run a pipelined call again that has already run in part.
	MayRepeatSteps bool
	// IsResume means that Owner is taking the transaction over. Its call may differ from that of an earlier owner.
	IsResume bool
	// Primary, if IsResume is set, decides the call of Owner. Unless it is this shard, it has accepted Owner and
	// refuses all earlier ones. It is not a valid shard if the call writes nothing.
	Primary model.ShardID
	// CallDigest is the CommitRequest.CallDigest of that call.
	CallDigest uint64
	// StateChecksum, if IsResume is set, identifies the client's resume state. ResumePoints has one element for each earlier resume with replies in it.
	StateChecksum uint32
	ResumePoints  []ResumePoint
	Label         string
	ClassName     string
	Grants        []ClaimedGrant
}

// ClaimAction is what a Claim asks for.
type ClaimAction uint8

// Claim actions. ActionReserve and ActionUnreserve have no reply.
const (
	ActionClaim ClaimAction = iota
	// ActionReserve keeps a new epoch from granting the rows to others, and a shard from expiring the transaction, while the resume waits for its primary.
	ActionReserve
	// ActionUnreserve undoes that, if no claim will follow.
	ActionUnreserve
	// ActionQueryCancel gets ClaimCanceled, or else ClaimLockLost, after which no cancel is confirmed.
	ActionQueryCancel
	// ActionQueryOwner gets ClaimReplaced once the shard has replicated a later owner. It is dropped if the table lacks the transaction.
	ActionQueryOwner
)

// Kind implements Message.
func (*Claim) Kind() Kind { return KindClaim }

// Code implements codec.Value.
func (m *Claim) Code(c *codec.Codec) {
	m.Txn.Code(c)
	m.Owner.Code(c)
	codec.Int(c, &m.Epoch)
	codec.Int(c, &m.Token)
	codec.Int(c, &m.HeldEpoch)
	codec.Int(c, &m.Dependency)
	codec.Int(c, &m.Action)
	codec.Bool(c, &m.KeepsWait)
	codec.Bool(c, &m.MayBeVictim)
	codec.Int(c, &m.CallTime)
	codec.Bool(c, &m.IsCommitting)
	codec.Bool(c, &m.MayHaveVoted)
	codec.Bool(c, &m.MayHaveCommitted)
	codec.Bool(c, &m.MayRepeatSteps)
	codec.Bool(c, &m.IsResume)
	codec.Int(c, &m.Primary)
	codec.Int(c, &m.CallDigest)
	codec.Int(c, &m.StateChecksum)
	codec.Slice(c, &m.ResumePoints, codec.Struct)
	codec.String(c, &m.Label)
	codec.String(c, &m.ClassName)
	codec.Slice(c, &m.Grants, codec.Struct)
}

// ResumePoint says that the replies of the owner with Generation continue the resume state that has Checksum.
type ResumePoint struct {
	Generation uint8
	Checksum   uint32
}

// Code implements codec.Value.
func (p *ResumePoint) Code(c *codec.Codec) {
	codec.Int(c, &p.Generation)
	codec.Fixed32(c, &p.Checksum)
}

// ClaimedGrant is one lock of a Claim. A key may occur several times.
type ClaimedGrant struct {
	Key  string
	Mode model.Mode
	// Change is set for model.Increment.
	Change *model.BoundedDelta
}

// Code implements codec.Value. A flag in the mode replaces the marker of a prefix lock's key.
func (g *ClaimedGrant) Code(c *codec.Codec) {
	const prefixFlag = 0x40
	key, isPrefix := model.ParsePrefixLockKey(g.Key)
	mode := g.Mode
	if isPrefix {
		mode |= prefixFlag
	}
	codec.String(c, &key)
	if codec.Int(c, &mode); c.IsDecoding() {
		if g.Key, g.Mode = key, mode; mode > prefixFlag && mode <= prefixFlag|model.Increment {
			g.Key, g.Mode = model.MakePrefixLockKey(key), mode&^prefixFlag
		}
	}
	codec.Optional(c, &g.Change)
}

// ClaimReply answers the Claim of Owner to Epoch of Shard.
type ClaimReply struct {
	Txn    model.TxnID
	Owner  model.Owner
	Shard  model.ShardID
	Epoch  uint64
	Status ClaimStatus
	// MayHaveVoted, with ClaimLockLost, means that a commit call of an earlier owner may have ended the locks.
	MayHaveVoted bool
	// Token is 0 if the transaction holds no lock on Shard.
	Token uint64
	// QueuedAt is the queue position of its wait on Shard, or 0.
	QueuedAt model.Timestamp
	// Floor is LockReply.Floor for the waits of earlier owners that have ended on Shard.
	Floor deadlock.Rank
	// HasVoted, with ClaimAccepted, means that the commit call of an earlier owner has released locks on Shard.
	HasVoted bool
	// VoteGeneration is a lower bound of the generation of that owner.
	VoteGeneration uint8
	// MinVoteGeneration is the lowest VoteGeneration, of any shard, with which the resumed commit may write to Shard.
	MinVoteGeneration uint8
}

// Kind implements Message.
func (*ClaimReply) Kind() Kind { return KindClaimReply }

// Code implements codec.Value.
func (m *ClaimReply) Code(c *codec.Codec) {
	m.Txn.Code(c)
	m.Owner.Code(c)
	codec.Int(c, &m.Shard)
	codec.Int(c, &m.Epoch)
	codec.Int(c, &m.Status)
	codec.Bool(c, &m.MayHaveVoted)
	codec.Int(c, &m.Token)
	codec.Int(c, &m.QueuedAt)
	codec.Int(c, &m.Floor)
	codec.Bool(c, &m.HasVoted)
	codec.Int(c, &m.VoteGeneration)
	codec.Int(c, &m.MinVoteGeneration)
}
