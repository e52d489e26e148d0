package deadlock

import "time"

// Host is what a Detector needs from its shard.
type Host interface {
	Environment
	LockTable
	Recorder
}

// Environment provides time and messaging.
type Environment interface {
	// Now reads a monotonic clock that counts suspension.
	Now() time.Duration
	// GetLeaseExpiry returns the time until which no other process can grant this shard's locks.
	GetLeaseExpiry() time.Duration
	// Schedule runs callback after delay.
	Schedule(delay time.Duration, callback func())
	// SendToShard delivers message to Detector.HandleMessage on shard, which may be
	// the sender's own, after SendToShard has returned.
	SendToShard(shard ShardID, message Message)
	// SendToCoordinator delivers message to Transaction.HandleMessage for
	// message.GetTxn(), or drops it if that transaction has ended.
	SendToCoordinator(message Message)
}

// LockTable is the Detector's view of the shard's locks.
type LockTable interface {
	// AppendHolders appends the transactions that hold key.
	AppendHolders(holders []TxnID, key string) []TxnID
	// AppendHeldKeys appends the keys that txn holds on this shard.
	AppendHeldKeys(keys []string, txn TxnID) []string
	// HoldsLocks reports whether txn holds any lock on this shard.
	HoldsLocks(txn TxnID) bool
	// DescribeEdge reports whether waiter is queued on a lock that holder holds in a conflicting mode.
	DescribeEdge(waiter WaitID, holder TxnID) (edge CertificateEdge, exists bool)
	// GrantOutOfOrder grants the wait if it conflicts with no holder and no fence.
	GrantOutOfOrder(waiter WaitID)
	// CommitFence closes the rows that victim.Txn holds to conflicting grants, from now
	// until LiftFence, even after their release. It calls done once a successor of
	// this lock table would restore the fence.
	CommitFence(victim WaitID, shards []ShardID, done func())
	// LiftFence ends the fence of txn.
	LiftFence(txn TxnID)
	// Abort withdraws the victim's wait at once, stores the certificate, and then reports
	// the deadlock to the coordinator. It releases no lock. The host sets the
	// certificate's ID and WallTime. heldShards is the victim's Wait.HeldShards.
	Abort(certificate *Certificate, heldShards []ShardID)
	// ReleaseVictim releases the locks of an aborted transaction, if it has any.
	ReleaseVictim(release VictimRelease)
}

// VictimRelease tells a shard that a transaction with locks there was aborted.
type VictimRelease struct {
	Victim TxnID
	// Survivor is the wait that the victim blocked in the cycle. It may be on another shard.
	Survivor WaitID
	// ClosedAt is the Timestamp of the cycle's last wait record.
	ClosedAt Timestamp
}

// Recorder keeps the evidence for each abort.
type Recorder interface {
	// SyncRecords calls done, possibly at once, when all records up to through are durable.
	// It is also called for waits that only may be in a cycle, so concurrent calls should share a sync.
	SyncRecords(through Timestamp, done func())
	// RecordPin notes that an edge is kept for at most duration.
	RecordPin(attempt AttemptID, waiter WaitID, holder TxnID, duration time.Duration)
	// RecordUnpin notes that the pins of attempt ended after elapsed.
	RecordUnpin(attempt AttemptID, elapsed time.Duration, isExpired bool)
}

// Wait describes a queued lock request.
type Wait struct {
	ID  WaitID
	Key string
	// The victim of a cycle has the lowest Priority, then the largest Age, then the largest ID.
	Priority uint8
	// IsUpgrade is set if the transaction holds Key in a mode other than Exclusive. An upgrade is always to Exclusive.
	IsUpgrade bool
	// Age is the begin time of the transaction's first attempt, in nanoseconds.
	Age Timestamp
	// QueuedAt is the time in nanoseconds, on a clock that is roughly comparable between shards. It only affects cost.
	QueuedAt Timestamp
	// TimeoutAt, unless it is zero, is the Environment.Now at which the wait times out. No pin defers that by more than Options.PinDuration.
	TimeoutAt time.Duration
	// Floor is Transaction.Floor when the request was sent.
	Floor Rank
	// HeldShards lists every shard where the transaction holds a lock, each once.
	HeldShards []ShardID
	// Hint is Transaction.Hint when the request was sent. A host may omit it, which costs a cycle up to two hops.
	Hint *Hint
}
