// Package shard implements a shard replica: the replicated state that every replica applies,
// and the lock table, detector and commit protocol that its leader runs.
//
// A Set has the replicas of one event loop. A leading replica has a table, which joins these components.
// Each calls only those on lower lines, and txnState is the state machine that they all drive.
//
//	livenessSweeper, txnAuditor      end the transactions of silent coordinators; find lost releases
//	snapshotCutter, restoreKeeper    opens snapshots, with a holdKeeper; loads the rows of a restore
//	intentKeeper                     keeps a victim from waiting again in a later epoch
//	claimKeeper                      restores locks of the previous epoch; changes owners
//	commitParticipant, victimKeeper  prepares and validates; aborts and fences victims
//	commitPrimary                    decides commits and answers queries about them
//	lockAcquirer, lockReleaser       handles lock requests; ends locks
//	waitManager, noWaitChecker       queues, grants and withdraws waits; decides blocked no-wait requests
//	earlyReleaser, commitSequence    pass rows on when their commit is proposed; track who depends on it
//	commitStager                     keeps the writes that were passed on before their proposal
//	reclaimPeriod, restrictor        track and replicate what may not be reclaimed
//	lockReplier, proposer, recorder  output: lock replies, Raft entries, event records
//
// Each FEATURE_handlers.go binds the messages and commands of one feature to these components.
//
// Ordering rules:
//   - A leader grants, pins, validates and answers only under its lease, with its table open.
//   - A commit or prepare is acknowledged only after its Raft entry is applied.
//   - Reads are confirmed only after the commits that wrote their values are applied.
//   - A lock that its coordinator or client may still claim is released only after a stored.Revoke command is applied,
//     unless its transaction is committing or a victim.
//   - A deadlock is reported only after its certificate is applied and its abort record is durable.
//
// # Prefix locks
//
// A prefix lock is an entry of the shard's lock table, so queues, detection, proofs and failover treat it like a row.
// Scans take it in shared or exclusive mode, and writers in the self-compatible mode of increments, before their row.
// Writers do so only while it is active: held by a scan, or awaited. A shard without scans therefore does no work for
// them.
//
// Rules:
//   - The scan that activates the lock grants it to each holder of a covered row, also a prepared or fenced one. The
//     record is marked implied. Otherwise: it would miss the writes that are under way.
//   - That scan withdraws the queued writers of covered rows, once no resolution pins them, and their coordinators ask
//     again. Otherwise: they would hold a lock on a shard that their coordinator does not list, and a victim would get
//     no fence there.
//   - A request that has waited for a prefix lock is answered with only that lock, and is then repeated. Otherwise: one
//     wait would have two locks, and a planned move would have to carry the range.
//   - The first request of a resume is answered in the same way if the transaction has only prefix locks on the shard.
//     Otherwise: the new owner might not list the shard.
//   - A scan reads once no covered write is staged or unapplied. Otherwise: it would miss a commit that has released
//     its locks early.
//   - A new leader refuses a claim if its epoch has granted, restored or recovered an overlapping row or prefix in a
//     conflicting mode. Otherwise: both holders could commit.
//
// Activation visits every lock of the shard, so the time for thousands of distinct prefixes in one transaction grows
// quadratically. Each prefix counts 1 KiB more than its length toward the 1 MiB of keys that survive a failure, so a
// transaction with about 1,000 does not.
package shard
