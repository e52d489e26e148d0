package wire

import (
	"slices"
	"time"

	"github.com/edgechase/edgechase/deadlock"
	"github.com/edgechase/edgechase/internal/base/codec"
	"github.com/edgechase/edgechase/internal/base/model"
)

// Kinds of the messages of lock calls to shards.
const (
	KindLockRequest = firstShardKind + lockKinds + iota
	KindWithdrawal
	KindRelease
	KindBlockerReply
	KindDelegationRecall
)

// Kinds of the messages of lock calls to coordinators.
const (
	KindLockReply = FirstCoordinatorKind + lockKinds + iota
	KindWaitNotice
	KindRepeatRequest
	KindBlockerQuery
	KindRecallReply
)

func init() {
	registerMessage[LockRequest]()
	registerMessage[Withdrawal]()
	registerMessage[Release]()
	registerMessage[BlockerReply]()
	registerMessage[LockReply]()
	registerMessage[WaitNotice]()
	registerMessage[RepeatRequest]()
	registerMessage[BlockerQuery]()
	registerMessage[DelegationRecall]()
	registerMessage[RecallReply]()
}

// LockAction is what a LockRequest asks for.
type LockAction uint8

// Lock actions.
const (
	ActionAcquire LockAction = iota
	// ActionTry never waits, and may be granted no key. All its keys have the same request number.
	ActionTry
	// ActionReturn releases the locks that the try ReturnedTry has added, except for the first KeptKeyCount of Keys.
	// The transaction continues. The reply grants no key.
	ActionReturn
)

// LockRequest asks a shard for Keys, in order. They take consecutive request numbers from Wait.
// The shard grants as many as it can at once, and waits only for the first.
type LockRequest struct {
	Serial Serial
	Wait   model.WaitID
	Owner  model.Owner
	// Epoch is the lock table that the request is meant for.
	Epoch uint64
	// Token is LockReply.Token of an earlier grant on this shard, or 0.
	Token    uint64
	Action   LockAction
	Mode     model.Mode
	Class    model.Class
	Priority uint8
	NoWait   bool
	// AcceptsProvisional allows values that are not yet durable. Otherwise the reply waits until they are, or are lost.
	AcceptsProvisional bool
	// IsAdmitted means that a full lock table may not refuse the request.
	IsAdmitted bool
	// IsRequeued means that an earlier epoch may have queued the request, and aborted the transaction.
	IsRequeued bool
	// QueuedAt, unless it is 0, is the queue position of an earlier wait that the request replaces.
	QueuedAt model.Timestamp
	// TimeToDeadline, unless it is 0, is the time after which the caller cancels the whole transaction.
	TimeToDeadline time.Duration
	Age            model.Timestamp
	Floor          deadlock.Rank
	Hint           *deadlock.Hint
	Timeout        time.Duration
	Label          []byte
	HeldShards     []model.ShardID
	Keys           [][]byte
	// ClassName, without a Token, is the class that the client has named.
	ClassName []byte
	// PreviousTxns, in the first request of a first call on a shard, has the transactions that have made the same call.
	PreviousTxns []model.TxnID
	// UnreadKeys need no value, because the transaction overwrites them. The reply may have any value for them.
	UnreadKeys KeySet
	// Delegation, unless it is nil, applies to the only key.
	Delegation *Delegation
	// Scan is set exactly if the only key is that of a prefix lock. Its value is then a page; see MakePageValue.
	Scan *Scan
	// Modes, unless it is empty, has the mode of each key of a try, and replaces Mode.
	Modes []model.Mode
	// Changes has an element for each key if any is requested in model.Increment mode. Unless the request is a try, that is its only key.
	// An exclusive acquire has one after a refused increment. If it waits, the shard may then grant a LockReply.DowngradedMode.
	Changes []model.BoundedDelta
	// KeptKeyCount leading keys of a try or a return are not returned. A try upgrades no other key.
	KeptKeyCount int
	// ReturnedTry is the request number of the try that a return undoes.
	ReturnedTry uint32
}

// GetMode returns the mode of Keys[index].
func (m *LockRequest) GetMode(index int) model.Mode {
	if len(m.Modes) > 0 {
		return m.Modes[index]
	}
	return m.Mode
}

// Kind implements Message.
func (*LockRequest) Kind() Kind { return KindLockRequest }

// Code implements codec.Value.
func (m *LockRequest) Code(c *codec.Codec) {
	b := c.StartBlock(lockRequestBlockBytes)
	codeLeadingTxn(b, &m.Wait.Txn)
	codec.Field32(b, 12, &m.Wait.Request)
	codec.Field64(b, 16, &m.Serial)
	codec.Field64(b, 24, &m.Age)
	codec.Field64(b, 32, &m.Token)
	codec.Field16(b, 40, &m.Class)
	codec.Field8(b, 42, &m.Action)
	codec.Field8(b, 43, &m.Mode)
	codec.Field8(b, 44, &m.Priority)
	codec.Flag(b, 45, 0, &m.NoWait)
	codec.Flag(b, 45, 1, &m.AcceptsProvisional)
	codec.Flag(b, 45, 2, &m.IsAdmitted)
	codec.Flag(b, 45, 3, &m.IsRequeued)
	hasScan := m.Scan != nil
	codec.Flag(b, 45, 4, &hasScan)
	codec.Count(c, &m.Keys)
	for index := range m.Keys {
		codec.Bytes(c, &m.Keys[index])
	}
	codec.Int(c, &m.Epoch)
	codec.Bytes(c, &m.Label)
	codec.Bytes(c, &m.ClassName)
	codec.ReusedInts(c, &m.HeldShards)
	codec.Section(c, m.Timeout != 0 || m.TimeToDeadline != 0 || m.Floor != 0 || m.Hint != nil, func() {
		codec.Int(c, &m.Timeout)
		codec.Int(c, &m.TimeToDeadline)
		codec.Int(c, &m.Floor)
		codec.Optional(c, &m.Hint)
	})
	codec.Section(c, m.UnreadKeys != KeySet{} || m.Delegation != nil || len(m.Modes)+len(m.Changes) > 0 || m.KeptKeyCount != 0, func() {
		m.UnreadKeys.Code(c)
		codec.Optional(c, &m.Delegation)
		codec.ReusedSlice(c, &m.Modes, codec.Int)
		codec.ReusedSlice(c, &m.Changes, codec.Struct)
		codec.Int(c, &m.KeptKeyCount)
	})
	codec.Section(c, m.Owner != model.Owner{} || m.QueuedAt != 0 || len(m.PreviousTxns) > 0 || m.ReturnedTry != 0, func() {
		m.Owner.Code(c)
		codec.Int(c, &m.QueuedAt)
		codec.ReusedSlice(c, &m.PreviousTxns, codec.Struct)
		codec.Int(c, &m.ReturnedTry)
	})
	if hasScan {
		codec.Optional(c, &m.Scan)
	} else if c.IsDecoding() {
		m.Scan = nil
	}
}

// MayDowngrade reports whether the request follows a refused increment.
func (m *LockRequest) MayDowngrade() bool {
	return m.Action == ActionAcquire && m.Mode == model.Exclusive && len(m.Changes) == 1 && len(m.Keys) == 1
}

// HasIncrements reports whether the request needs Changes.
func (m *LockRequest) HasIncrements() bool {
	return m.Mode == model.Increment || slices.Contains(m.Modes, model.Increment)
}

// LockReply grants the first len(Values) keys of a request, or refuses it. Unless
// the request is a try or a return, a grant of no key asks for a new request. Without a new PrefixLock, an increment then needs the exclusive mode.
type LockReply struct {
	Wait   model.WaitID
	Shard  model.ShardID
	Status LockStatus
	// Failure is set with LockFailed.
	Failure model.Outcome
	// Token names the transaction's uninterrupted tenure of locks on the shard.
	Token       uint64
	Floor       deadlock.Rank
	Values      []model.Value
	Certificate []byte
	// DowngradedMode, unless it is 0, is that of the only granted key. For a request that MayDowngrade, it is model.Increment if its change is reserved, and model.Shared if that fails.
	DowngradedMode model.Mode
	// HasQueue means that the request was granted from a queue in which others remain.
	HasQueue bool
	// Dependency, unless it is 0, numbers the shard's last commit whose write the transaction has read before it was durable.
	Dependency uint64
	// StagedAt, unless it is 0, is the time at which the shard ran the Delegation and staged the commit. It is the lock point.
	StagedAt model.Timestamp
	// Blocker is set with OutcomeLockTimeout and OutcomeLockNotAvailable.
	Blocker Blocker
	// ConflictKey is the row that Blocker has. If it is empty, that is the first key of the request.
	ConflictKey []byte
	// PrefixLock, unless it is empty, is the key of the last prefix lock that the transaction has been granted on the shard, in PrefixMode. Only a grant of no key has it.
	PrefixLock []byte
	PrefixMode model.Mode
}

// Kind implements Message.
func (*LockReply) Kind() Kind { return KindLockReply }

// Code implements codec.Value.
func (m *LockReply) Code(c *codec.Codec) {
	b := c.StartBlock(29)
	codeLeadingTxn(b, &m.Wait.Txn)
	codec.Field32(b, 12, &m.Wait.Request)
	codec.Field64(b, 16, &m.Token)
	codec.Field32(b, 24, &m.Shard)
	codec.Field8(b, 28, &m.Status)
	codec.Count(c, &m.Values)
	for index := range m.Values {
		m.Values[index].Code(c)
	}
	hasPrefixLock := len(m.PrefixLock) > 0 || m.PrefixMode != 0
	codec.Section(c, m.Floor != 0 || m.DowngradedMode != 0 || m.HasQueue || hasPrefixLock || m.Dependency != 0 || m.StagedAt != 0, func() {
		codec.Int(c, &m.Floor)
		codec.Int(c, &m.DowngradedMode)
		flags := c.StartBlock(1)
		codec.Flag(flags, 0, 0, &m.HasQueue)
		if codec.Flag(flags, 0, 1, &hasPrefixLock); hasPrefixLock {
			codec.Bytes(c, &m.PrefixLock)
			codec.Int(c, &m.PrefixMode)
		} else if c.IsDecoding() {
			m.PrefixLock, m.PrefixMode = nil, 0
		}
		codec.Int(c, &m.Dependency)
		codec.Int(c, &m.StagedAt)
	})
	codec.Section(c, m.Failure != 0 || len(m.Certificate)+len(m.ConflictKey) > 0 || m.Blocker != Blocker{}, func() {
		codec.Int(c, &m.Failure)
		codec.Bytes(c, &m.Certificate)
		m.Blocker.Code(c)
		codec.Bytes(c, &m.ConflictKey)
	})
}

// WaitNotice tells a coordinator that a request is queued. It may be lost.
type WaitNotice struct {
	Wait model.WaitID
	// QueuedAt orders the wait among those of its class, also after a failover.
	QueuedAt model.Timestamp
}

// Kind implements Message.
func (*WaitNotice) Kind() Kind { return KindWaitNotice }

// Code implements codec.Value.
func (m *WaitNotice) Code(c *codec.Codec) {
	m.Wait.Code(c)
	codec.Fixed64(c, &m.QueuedAt)
}

// Withdrawal asks a shard to end a request with Outcome. The answer is a LockReply.
type Withdrawal struct {
	Serial  Serial
	Owner   model.Owner
	Wait    model.WaitID
	Outcome model.Outcome
}

// Kind implements Message.
func (*Withdrawal) Kind() Kind { return KindWithdrawal }

// Code implements codec.Value.
func (m *Withdrawal) Code(c *codec.Codec) {
	codec.Fixed64(c, &m.Serial)
	m.Owner.Code(c)
	m.Wait.Code(c)
	codec.Int(c, &m.Outcome)
}

// Release says that a transaction has ended and will never commit.
type Release struct {
	Serial  Serial
	Owner   model.Owner
	Txn     model.TxnID
	Outcome model.Outcome
	// MayBeResumed means that the client may not learn of the end, and then tries to resume the transaction.
	MayBeResumed bool
}

// Kind implements Message.
func (*Release) Kind() Kind { return KindRelease }

// Code implements codec.Value.
func (m *Release) Code(c *codec.Codec) {
	m.Txn.Code(c)
	codec.Fixed64(c, &m.Serial)
	m.Owner.Code(c)
	codec.Int(c, &m.Outcome)
	codec.Bool(c, &m.MayBeResumed)
}
