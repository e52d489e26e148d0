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
package shard
