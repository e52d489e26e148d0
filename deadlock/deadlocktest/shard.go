// Package deadlocktest checks that a lock manager keeps the duties of a deadlock.Host.
// It runs the lock manager's shards on a simulated clock and network, and plays their coordinators.
// An oracle with its own table of waits and grants judges each grant and abort as it is reported.
//
// Implement [Shard], and also [SharedShard] and [TimeoutShard] if the lock manager has those
// features, and call [RunConformance]. GrantOutOfOrder is checked fully only if the Shard is also the [deadlock.LockTable].
// The checks expect exclusive requests to be granted in arrival order. The durability of records and leases is not checked.
package deadlocktest

import "github.com/edgechase/edgechase/deadlock"

// Shard is one shard of the lock manager under test.
type Shard interface {
	// Lock requests request.Key in exclusive mode.
	Lock(request deadlock.Wait)
	// Release ends the wait and the locks of txn.
	Release(txn deadlock.TxnID)
	// HandleMessage passes message to the shard's Detector.
	HandleMessage(message deadlock.Message)
	// Restart returns the shard as it would be after a crash, with only its durable state.
	Restart(environment Environment) Shard

	AppendHeldKeys(keys []string, txn deadlock.TxnID) []string
	HoldsLocks(txn deadlock.TxnID) bool
	DescribeEdge(waiter deadlock.WaitID, holder deadlock.TxnID) (deadlock.CertificateEdge, bool)
}

// SharedShard is a Shard with shared locks. Its Lock also receives upgrades.
type SharedShard interface {
	// LockShared requests request.Key, which the transaction does not hold, in shared mode.
	LockShared(request deadlock.Wait)
}

// TimeoutShard is a Shard on which a wait can end while its transaction keeps its locks.
type TimeoutShard interface {
	// ExpireWait acts as the timeout of the wait id. If that withdraws the wait, it calls done at
	// that instant with the result of Detector.RemoveWait.
	ExpireWait(id deadlock.WaitID, done func(floor deadlock.Rank))
}

// Environment connects a Shard to the simulation. Report each grant and abort at the instant
// at which it happens, even if the lock manager's real reply would be sent later.
type Environment interface {
	deadlock.Environment
	// ReportGrant answers Shard.Lock. floor is the result of Detector.RemoveWait or Detector.GetGrantFloor.
	ReportGrant(id deadlock.WaitID, floor deadlock.Rank)
	// ReportDeadlock answers the Shard.Lock call of a victim.
	ReportDeadlock(certificate *deadlock.Certificate)
}

// Factory returns an empty Shard whose Detector has options.
type Factory func(environment Environment, options deadlock.Options) Shard
