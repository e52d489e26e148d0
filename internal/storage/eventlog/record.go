package eventlog

import (
	"time"

	"github.com/edgechase/edgechase/internal/base/model"
)

// Type identifies a record type.
type Type uint8

// Record types. Every record has Shard, Timestamp, WallTime and Monotonic; each comment names the other fields.
const (
	// TableOpen (Term, Epoch, Voters): a leader starts to serve. Locks last as long as their
	// Epoch. A planned leader move keeps the Epoch, and Carried records restate the
	// table. A larger Epoch ends all of the earlier one's waits and grants, except
	// for the prepared grants and the fences that Carried records restate.
	// The TableOpen at the start of a segment is itself Carried.
	TableOpen Type = iota + 1
	// TableClose (Term, Epoch, Voters, Outcome): the leader stops. OutcomeLockLost ends all
	// waits and unprepared grants. TableCloseHandedOver offers the table to the next leader.
	TableClose
	// Wait (Txn, Request, Key, Mode, Priority, Age, Class): a request joins the queue, at
	// the tail, or ahead of all non-upgrades if it is an upgrade.
	Wait
	// Grant (Txn, Request, Key, Mode): a lock is granted or upgraded. It ends the
	// wait with the same Txn and Request, if there was one.
	Grant
	// Withdraw (Txn, Request, Outcome): a wait ends without a grant, and not for a deadlock.
	Withdraw
	// Release (Txn, Outcome): all grants of Txn on this shard end, except with ReleaseReturned. OutcomeCommitted
	// means that its writes here took effect, and OutcomeLockLost may also mean that the
	// coordinator is silent or has forgotten Txn. A record with a Subtype has no Outcome.
	Release
	// Prepare (Txn): the grants of Txn on this shard are now replicated.
	Prepare
	// Pin (Txn, Request, Holder, Attempt, Duration): the shard promises to keep the wait
	// and Holder's conflicting grant until Unpin, or for Duration on its monotonic clock.
	// The abort of the attempt's own victim is exempt.
	Pin
	// Unpin (Attempt, Expired, Duration): the attempt's pins here end, Duration after Pin.
	Unpin
	// Abort (Txn, Request, Attempt, Duration, Cycle, Shards): the irrevocable decision.
	// It ends the victim's wait. Duration is the monotonic time since the attempt's pin
	// requests were sent. Shards lists where the victim holds locks. Cycle is the
	// detector's claim, victim first; each member waits for the next.
	Abort
	// Fence (Txn, Shards): the rows that Txn holds here stay closed to conflicting
	// grants until it holds nothing on Shards. A fenced transaction may still commit.
	// A victim that holds locks on a single shard needs no fence.
	Fence
	// Unfence (Txn): the fence ends.
	Unfence
	// Certify (Certificate): a replica, leader or follower, applied a certificate.
	// The same certificate appears on each replica, and again after log replay.
	Certify
	// Promote (Txn, Request): a wait moves ahead of all non-upgrades in its queue.
	Promote
	// Cancel (Txn): an operator asked the coordinator on this loop to cancel Txn. Shard is 0.
	// CancelLostRead has another cause.
	// With OutcomeCanceled (Txn): that cancel has succeeded, so Txn can never commit.
	Cancel
	// Resume (Txn, Coordinator): Coordinator claims Txn from an earlier one.
	Resume
)

// Record is one event.
type Record struct {
	Type Type
	// Carried marks a restatement of earlier state. For a Wait or Grant, Since is
	// the Timestamp of the original record.
	Carried   bool
	Expired   bool
	Mode      model.Mode
	Subtype   Subtype
	Outcome   model.Outcome
	Priority  uint8
	Shard     model.ShardID
	Request   uint32
	Timestamp model.Timestamp
	WallTime  int64         // Unix nanoseconds
	Monotonic time.Duration // loop.Context.Now, which clock steps do not affect
	Since     model.Timestamp
	Age       model.Timestamp
	Txn       model.TxnID
	Key       string
	Class     string

	Term        uint64
	Epoch       uint64
	Coordinator uint32
	Voters      []model.NodeID // of the shard's Raft group
	Holder      model.TxnID
	Attempt     model.AttemptID
	Duration    time.Duration
	Cycle       []model.WaitID
	Shards      []model.ShardID
	Certificate *model.Certificate
	// EncodedCertificate can replace Certificate in an argument of Sink.Append. It is read back as Certificate.
	EncodedCertificate *[]byte
}

// Sink is an event loop's handle on its stream. No method blocks, and callbacks run on the loop.
type Sink interface {
	// Append buffers record. It retains neither that nor the bytes of its Key.
	Append(record *Record)
	// Sync calls done once every record with a Timestamp up to through is durable.
	// If they already are, it calls done before it returns.
	Sync(through model.Timestamp, done func())
	// Flush ends a loop iteration. Records reach the operating system within a few
	// milliseconds, and the disk within a second, without a call to Sync.
	// If Flush returns true, a new segment has begun, and the caller must append
	// the state of its open lock tables before any other record.
	Flush() (rotated bool)
	// IsBacklogged reports that the buffer of unwritten records is over its limit.
	// Shards accept no lock request while it is.
	IsBacklogged() bool
	// GetWriteDelay estimates for how long the oldest unwritten record has waited for writes, or returns 0.
	// The duration of a sync does not count, because fewer records would not shorten it.
	GetWriteDelay() time.Duration
	// GetRecoveredTimestamp returns the largest Timestamp that earlier runs of the node have logged, or 0.
	GetRecoveredTimestamp() model.Timestamp
}
