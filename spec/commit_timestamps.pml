/* Commit and resolved timestamps of two transactions on three shards, each with one row. See journal/change-feed.md.
 * A transaction adds BIT(txn) to each row that it writes, so a value is the set of its writers.
 * A clock rises only as far as a rule forces it, except for JUMPS jumps. A delegated commit is one that is staged directly after its last grant.
 *
 * P5: no change is at or below its shard's resolved timestamp, uncommitted, repeated, or below a conflicting predecessor.
 * A backup and the changes up to any timestamp that is resolved everywhere have whole transactions, and every commit that those have read. */
#include "common.h"

#define TXNS 2
#define SHARDS 3
#define MAX_COMMANDS 5
#define CLOCK_JUMP 4
/* minOpeningDuration */
#define OPENING_MARGIN 1
#ifndef LEADER_CHANGES
#define LEADER_CHANGES 1
#endif
#ifndef HEARTBEATS
#define HEARTBEATS 1
#endif
#ifndef JUMPS
#define JUMPS 1
#endif
#ifndef PROMISES
#define PROMISES 0
#endif
#ifndef RESUMES
#define RESUMES 0
#endif

mtype = { Read, Write, Increment, Commit, Prepare, CommitPrepared, AbortPrepared, RaisePrepare, AdvanceClock, Cut, Seal };

/* bound is that of the command's entry, or 0 while the command is in the leader's batch. */
typedef Command { mtype kind; byte txn, timestamp, sum, bound }
typedef Change { byte txn, timestamp, sum }
typedef Shard {
	/* The leader's memory. value includes the proposed commands, but no staged commit. */
	byte clock, value, holders, staged, commandCount;
	Command commands[MAX_COMMANDS];
	/* The applied log. A prepare's floor is below its commit timestamp. */
	byte clockBound, appliedValue, prepared, floors[TXNS], resolved;
	/* The backup's row, and the changes that follow it. */
	byte baseValue, sealBound, changeCount;
	bool isSealProposed;
	mtype snapshotStep;
	Change changes[TXNS]
}
typedef Transaction {
	mtype modes[SHARDS];
	byte primary, shards, granted, voted, readValues[SHARDS], clock, timestamp, promise;
	bool isOrdered, isAborted
}

Shard shards[SHARDS];
Transaction txns[TXNS];
byte usedShards, jumps, committed, included, leaderChanges, heartbeats, promises, resumes;
bool hasCut;
hidden byte itemIndex, other, shardIndex, limit, earliest, until, expected, restored, visible, rowWriters, lowest;

#define S shards[shard]
#define T txns[txn]
#define P shards[txns[txn].primary]
#define HEAD S.commands[0]
#define MODE T.modes[shard]
#define IS_WRITER(txn, shard) (txns[txn].modes[shard] == Write || txns[txn].modes[shard] == Increment)
#define HAS_CONFLICT(shard) (txns[0].modes[shard] == Write || txns[0].modes[shard] != txns[1].modes[shard])
#define IS_COMMAND(shard, itemIndex, commandKind, id) (shards[shard].commands[itemIndex].kind == commandKind && shards[shard].commands[itemIndex].txn == id)
#define IS_PROPOSED(shard, kind, id) (IS_COMMAND(shard, 0, kind, id) || IS_COMMAND(shard, 1, kind, id) || IS_COMMAND(shard, 2, kind, id) || \
	IS_COMMAND(shard, 3, kind, id) || IS_COMMAND(shard, 4, kind, id))
#define HAS_SPACE (S.commandCount < MAX_COMMANDS)
#define IS_HOLDER (CONTAINS(S.holders, txn) && !T.isAborted)
#define IS_PARTICIPANT (IS_WRITER(txn, shard) && shard != T.primary)
#define IS_PREPARED (CONTAINS(S.prepared, txn) && CONTAINS(S.holders, txn))
#define HAS_ENDED(txn, shard) (!IS_WRITER(txn, shard) || txns[txn].isAborted || CONTAINS(shards[shard].value, txn))
#define IS_APPLIED(txn, shard) (!IS_WRITER(txn, shard) || txns[txn].isAborted || CONTAINS(shards[shard].appliedValue, txn))
#define IS_FINISHED(txn) (IS_APPLIED(txn, 0) && IS_APPLIED(txn, 1) && IS_APPLIED(txn, 2))
/* The primary forgets a decision once its one participant has applied it. */
#define HAS_DECISION (CONTAINS(committed, txn) && !CONTAINS(S.appliedValue, txn))

#ifdef BUG_VOTE_BEFORE_ENTRY
#define DURABLE_VALUE S.value
#else
#define DURABLE_VALUE (S.value & committed)
#endif
#ifdef BUG_UNCOVERED_VOTE
#define IS_CLOCK_COVERED true
#else
#define IS_CLOCK_COVERED (S.clock <= S.clockBound + OPENING_MARGIN)
#endif
#define NEEDS_READ_VOTE (MODE == Read && T.isOrdered && !T.isAborted && !CONTAINS(T.voted, shard) && !CONTAINS(committed, txn))

inline setTransaction(txn, first, second, third, primaryShard) {
	T.modes[0] = first; T.modes[1] = second; T.modes[2] = third; T.primary = primaryShard;
	T.shards = (first != 0) | (second != 0) << 1 | (third != 0) << 2;
	usedShards = usedShards | T.shards
}

inline setCommand(position, newKind, newTxn, newTimestamp, newSum, newBound) {
	S.commands[position].kind = newKind; S.commands[position].txn = newTxn; S.commands[position].timestamp = newTimestamp;
	S.commands[position].sum = newSum; S.commands[position].bound = newBound
}

inline proposeCommand(commandKind, id, commandTimestamp) {
	setCommand(S.commandCount, commandKind, id, commandTimestamp, S.value, 0);
	S.commandCount++
}

inline proposeWrite(writeKind, writeTimestamp) {
	INSERT(S.value, txn); REMOVE(S.holders, txn); REMOVE(S.staged, txn);
	proposeCommand(writeKind, txn, writeTimestamp)
}

inline abortTransaction(id) {
	txns[id].isAborted = true;
	for (shardIndex : 0 .. SHARDS - 1) {
		REMOVE(shards[shardIndex].staged, id);
		WHEN(!CONTAINS(shards[shardIndex].prepared, id), REMOVE(shards[shardIndex].holders, id))
	}
}

/* Restores every row at until, and compares it with the transactions that have committed by then. */
inline checkRestore() {
	visible = 0;
	for (other : 0 .. TXNS - 1) { WHEN(CONTAINS(committed, other) && txns[other].timestamp <= until, INSERT(visible, other)) }
	for (shardIndex : 0 .. SHARDS - 1) {
		restored = shards[shardIndex].baseValue; rowWriters = 0;
		for (itemIndex : 0 .. shards[shardIndex].changeCount - 1) {
			other = shards[shardIndex].changes[itemIndex].txn;
			if
#ifdef BUG_STOP_AT_LATER_CHANGE
			:: shards[shardIndex].changes[itemIndex].timestamp > until -> break
#else
			:: shards[shardIndex].changes[itemIndex].timestamp > until
#endif
#ifndef BUG_RESTORE_TAKES_SUM
			:: shards[shardIndex].changes[itemIndex].timestamp <= until && txns[other].modes[shardIndex] == Increment -> restored = restored + BIT(other)
#endif
			:: else -> restored = shards[shardIndex].changes[itemIndex].sum
			fi
		}
		for (other : 0 .. TXNS - 1) {
			WHEN(IS_WRITER(other, shardIndex), INSERT(rowWriters, other));
			REQUIRE(P5, !CONTAINS(visible, other) || IS_SUBSET(txns[other].readValues[shardIndex], visible));
#ifdef SERIAL_PREFIX
			/* The design does not promise this: a restore that has an overwrite also has each committed reader of the earlier value. */
			REQUIRE(P5, !(txns[other].modes[shardIndex] == Read && CONTAINS(committed & ~visible, other) && IS_WRITER(1 - other, shardIndex) &&
				CONTAINS(visible & ~txns[other].readValues[shardIndex], 1 - other)))
#endif
		}
		REQUIRE(P5, restored == (visible & rowWriters))
	}
}

/* Once all transactions have finished, heartbeats resolve any timestamp. */
inline checkRestores() {
	earliest = 0; lowest = 255; limit = MAX(txns[0].timestamp, txns[1].timestamp);
	for (shardIndex : 0 .. SHARDS - 1) {
		if
		:: !CONTAINS(usedShards, shardIndex)
		:: else ->
			lowest = MIN(lowest, shards[shardIndex].resolved);
#ifndef BUG_RESTORE_BEFORE_SEAL
			earliest = MAX(earliest, shards[shardIndex].sealBound);
#endif
#ifdef SNAPSHOT
			WHEN(shards[shardIndex].snapshotStep != Seal, earliest = 255)
#endif
		fi
	}
	limit = (IS_FINISHED(0) && IS_FINISHED(1) && earliest < 255 -> MAX(limit, earliest) : lowest);
	for (until : earliest .. limit) { checkRestore() }
}

inline applyChange(id, changeTimestamp) {
	REQUIRE(P5, CONTAINS(committed, id) && !txns[id].isAborted && !CONTAINS(S.appliedValue, id));
	REQUIRE(P5, changeTimestamp > S.resolved && changeTimestamp == txns[id].timestamp);
	REQUIRE(P5, HEAD.sum == (S.appliedValue | BIT(id)));
	if
	:: S.appliedValue != 0 && changeTimestamp < txns[1 - id].timestamp -> REQUIRE(P5, !HAS_CONFLICT(shard)); REACH(increments_out_of_timestamp_order)
	:: else
	fi;
	S.appliedValue = HEAD.sum;
	WHEN(S.snapshotStep == Cut && CONTAINS(included, id), S.baseValue = S.baseValue + BIT(id); REACH(seal_adds_commit));
	if
#if defined(BUG_CURSOR_IS_TIMESTAMP)
	:: S.snapshotStep != 0 && changeTimestamp <= S.sealBound
#endif
#if !defined(BUG_REPLAY_INCLUDED)
	:: S.snapshotStep == Cut && CONTAINS(included, id)
#endif
	:: S.changeCount == TXNS -> assert(false)
	:: else -> S.changes[S.changeCount].txn = id; S.changes[S.changeCount].timestamp = changeTimestamp; S.changes[S.changeCount].sum = HEAD.sum; S.changeCount++
	fi
}

inline applyCommand() {
	other = HEAD.txn;
	if
	:: HEAD.kind == Commit ->
		INSERT(committed, other);
		txns[other].timestamp = (HEAD.timestamp != 0 -> HEAD.timestamp : HEAD.bound);
		applyChange(other, txns[other].timestamp)
	:: HEAD.kind == Prepare -> INSERT(S.prepared, other); S.floors[other] = HEAD.bound
	:: HEAD.kind == CommitPrepared ->
#ifdef BUG_PARTICIPANT_TIMESTAMP
		HEAD.timestamp = HEAD.bound;
#endif
		applyChange(other, HEAD.timestamp); REMOVE(S.prepared, other); S.floors[other] = 0
	:: HEAD.kind == AbortPrepared -> REMOVE(S.prepared, other); S.floors[other] = 0
	:: HEAD.kind == RaisePrepare && CONTAINS(S.prepared, other) ->
		WHEN(txns[other].granted != txns[other].shards && HEAD.timestamp > S.floors[other], REACH(promise_during_lock_wait));
		S.floors[other] = MAX(S.floors[other], HEAD.timestamp)
	:: HEAD.kind == Cut ->
		S.snapshotStep = Cut; S.baseValue = S.appliedValue; S.changeCount = 0;
		for (itemIndex : 0 .. TXNS - 1) { S.changes[itemIndex].txn = 0; S.changes[itemIndex].timestamp = 0; S.changes[itemIndex].sum = 0 }
	:: HEAD.kind == Seal -> S.snapshotStep = Seal; S.sealBound = HEAD.bound
	:: else
	fi;
	for (itemIndex : 1 .. MAX_COMMANDS - 1) {
		setCommand(itemIndex - 1, S.commands[itemIndex].kind, S.commands[itemIndex].txn, S.commands[itemIndex].timestamp, S.commands[itemIndex].sum, S.commands[itemIndex].bound)
	}
	setCommand(MAX_COMMANDS - 1, 0, 0, 0, 0, 0);
	S.commandCount--
}

/* The resolved timestamp is a function of the applied log, so every replica and every later reader computes the same one. */
inline applyEntry() {
	S.clockBound = MAX(S.clockBound, HEAD.bound);
	expected = HEAD.bound;
	do
	:: HEAD.bound == expected -> applyCommand()
	:: else -> break
	od;
	lowest = S.clockBound;
#ifdef BUG_RESOLVE_FROM_CLOCK
	lowest = S.clock;
#endif
#ifndef BUG_RESOLVE_PAST_PREPARE
	for (itemIndex : 0 .. TXNS - 1) { WHEN(CONTAINS(S.prepared, itemIndex), lowest = MIN(lowest, S.floors[itemIndex])) }
#endif
	S.resolved = MAX(S.resolved, lowest);
	checkRestores()
}

/* Unapplied entries are lost. Holders reclaim their locks, unless they have read a lost value. */
inline loseLeader() {
	for (itemIndex : 0 .. MAX_COMMANDS - 1) {
		WHEN(S.commands[itemIndex].kind == Commit, INSERT(S.holders, S.commands[itemIndex].txn); REACH(proposed_commit_is_lost));
		setCommand(itemIndex, 0, 0, 0, 0, 0)
	}
	S.holders = S.holders | S.prepared | S.staged;
	S.commandCount = 0; S.staged = 0; S.value = S.appliedValue;
	for (itemIndex : 0 .. TXNS - 1) { WHEN(txns[itemIndex].isAborted || !IS_SUBSET(txns[itemIndex].readValues[shard], committed), abortTransaction(itemIndex)) }
#ifdef BUG_FAILOVER_WITHOUT_BOUND
	S.clock = 0
#else
	S.clock = S.clockBound + OPENING_MARGIN
#endif
}

/* The handover is an entry, so it has the old leader's clock. */
inline moveLeader() {
	S.clockBound = S.clock + 1;
#ifdef BUG_MOVE_WITHOUT_BOUND
	S.clock = 0
#else
	S.clock = S.clockBound
#endif
}

/* A snapshot that loses a leader before its seal begins again. */
#define CAN_CHANGE_LEADER (leaderChanges < LEADER_CHANGES && (!hasCut || S.snapshotStep == Seal))

proctype runShard(byte shard) {
end:	do
	:: ACTION(S.commandCount > 0 && S.commands[S.commandCount - 1].bound == 0,
		S.clock++; for (itemIndex : 0 .. S.commandCount - 1) { WHEN(S.commands[itemIndex].bound == 0, S.commands[itemIndex].bound = S.clock) })
	:: ACTION(HEAD.bound != 0, applyEntry())
	:: ACTION(heartbeats < HEARTBEATS && S.commandCount == 0, heartbeats++; proposeCommand(AdvanceClock, 0, 0))
	:: ACTION(jumps < JUMPS, jumps++; S.clock = S.clock + CLOCK_JUMP)
	:: ACTION(CAN_CHANGE_LEADER, leaderChanges++; loseLeader())
	:: ACTION(CAN_CHANGE_LEADER && S.commandCount == 0 && S.staged == 0, leaderChanges++; moveLeader())
	:: ACTION(hasCut && !S.isSealProposed && HAS_SPACE && (!CONTAINS(included, 0) || HAS_ENDED(0, shard)) && (!CONTAINS(included, 1) || HAS_ENDED(1, shard)),
		S.isSealProposed = true; proposeCommand(Seal, 0, 0))
	od
}

/* An increment relies only on the applied sums of other increments. */
inline grantLock() {
	INSERT(T.granted, shard); INSERT(S.holders, txn);
	T.readValues[shard] = (HAS_CONFLICT(shard) -> S.value | S.staged : S.appliedValue);
	WHEN(S.staged != 0, REACH(grant_of_staged_value))
}

inline receiveVote() {
	INSERT(T.voted, shard);
#ifndef BUG_VOTE_WITHOUT_CLOCK
	T.clock = MAX(T.clock, S.clock)
#endif
}

inline proposeCommit() {
	S.clock = MAX(S.clock, T.clock);
	proposeWrite(Commit, T.timestamp)
}

inline stageCommit() {
	INSERT(S.staged, txn); REMOVE(S.holders, txn);
#ifdef BUG_TIMESTAMP_AT_STAGING
	S.clock++; T.timestamp = S.clock
#endif
}

inline receiveDecision() {
#ifndef BUG_DECISION_WITHOUT_CLOCK
	S.clock = MAX(S.clock, T.timestamp);
#endif
#ifdef BUG_UNSTORED_DECISION_TIMESTAMP
	lowest = (leaderChanges > 0 -> P.clock : T.timestamp);
	proposeWrite(CommitPrepared, lowest)
#else
	proposeWrite(CommitPrepared, T.timestamp)
#endif
}

/* The primary promises its applied clock bound. It needs no record, and no test for a proposed commit, whose entry has a later bound. */
#if defined(BUG_PROMISE_FROM_CLOCK)
#define PROMISED_TIMESTAMP (IS_PROPOSED(T.primary, Commit, txn) -> 0 : P.clock)
#else
#define PROMISED_TIMESTAMP P.clockBound
#endif
#ifdef BUG_PROMISE_AFTER_COMMIT
#define CAN_PROMISE true
#else
#define CAN_PROMISE (!HAS_DECISION)
#endif

inline sendPromise() {
	T.promise = PROMISED_TIMESTAMP;
	WHEN(CONTAINS(committed, txn), REACH(promise_after_forgotten_decision));
#ifdef BUG_UNLOGGED_PROMISE
	/* A reader has asked, and has yet to read the CommitPrepared. */
	REQUIRE(P5, !CONTAINS(committed, txn) || T.promise < T.timestamp)
#endif
}

proctype runTransactionOnShard(byte txn, shard) {
end:	do
	:: ACTION(!T.isAborted && !CONTAINS(T.granted, shard) && (S.holders == 0 || !HAS_CONFLICT(shard)), grantLock())
	:: ACTION(IS_PARTICIPANT && IS_HOLDER && HAS_SPACE && !CONTAINS(S.prepared, txn) && !IS_PROPOSED(shard, Prepare, txn) && IS_SUBSET(T.readValues[shard], S.value),
		proposeCommand(Prepare, txn, 0))
	:: ACTION(IS_PARTICIPANT && IS_PREPARED && !T.isAborted && !CONTAINS(T.voted, shard) && !CONTAINS(committed, txn), receiveVote())
	/* A read-only shard releases before its vote. A later leader repeats the vote without a test of the value. */
	:: ACTION(NEEDS_READ_VOTE && IS_CLOCK_COVERED && (!CONTAINS(S.holders, txn) || IS_SUBSET(T.readValues[shard], DURABLE_VALUE)), REMOVE(S.holders, txn); receiveVote())
	:: ACTION(NEEDS_READ_VOTE && !IS_CLOCK_COVERED && S.commandCount == 0, proposeCommand(AdvanceClock, 0, 0))
	:: ACTION(shard == T.primary && MODE == Write && IS_HOLDER && T.isOrdered && T.shards != BIT(shard) && resumes == 0, stageCommit())
	:: ACTION(shard == T.primary && !T.isAborted && CONTAINS(S.holders | S.staged, txn) && T.isOrdered && HAS_SPACE &&
		(T.voted | BIT(shard)) == T.shards && IS_SUBSET(T.readValues[shard], S.value), proposeCommit())
	:: ACTION(IS_PARTICIPANT && IS_PREPARED && CONTAINS(committed, txn) && HAS_SPACE, receiveDecision())
	:: ACTION(CONTAINS(S.prepared & S.holders, txn) && T.isAborted && HAS_SPACE, REMOVE(S.holders, txn); proposeCommand(AbortPrepared, txn, 0))
	/* The query can arrive at any time, also after the decision is forgotten. */
	:: ACTION(IS_PARTICIPANT && promises < PROMISES && T.promise == 0 && CAN_PROMISE && PROMISED_TIMESTAMP > 0, promises++; sendPromise())
	:: ACTION(IS_PARTICIPANT && T.promise != 0 && IS_PREPARED && HAS_SPACE, S.clock = MAX(S.clock, T.promise); proposeCommand(RaisePrepare, txn, T.promise); T.promise = 0)
	od
}

proctype runCoordinator(byte txn) {
end:	do
	:: ACTION(T.granted == T.shards && !T.isOrdered && !T.isAborted, T.isOrdered = true)
	/* The new owner has a clock that is behind, and collects the votes again. */
	:: ACTION(resumes < RESUMES && T.voted != 0 && !CONTAINS(P.value | P.staged, txn), resumes++; T.voted = 0; T.clock = 0)
#ifdef ABORTS
	:: ACTION(T.granted != 0 && !txns[0].isAborted && !txns[1].isAborted && !CONTAINS(P.value, txn), abortTransaction(txn))
#endif
	od
}

/* snapshots.pml shows that the holds give one instant, at which the snapshot has exactly the ordered transactions. */
proctype openSnapshot() {
	byte shard;
end:	ACTION(shards[0].commandCount < MAX_COMMANDS && shards[1].commandCount < MAX_COMMANDS && shards[2].commandCount < MAX_COMMANDS,
		hasCut = true; included = txns[0].isOrdered | txns[1].isOrdered << 1;
		for (shard : 0 .. SHARDS - 1) { WHEN(CONTAINS(usedShards, shard), proposeCommand(Cut, 0, 0)) })
}

init {
	byte txn, shard;
	atomic {
#if defined(TRANSFERS)
		setTransaction(0, Write, Write, 0, 0); setTransaction(1, Write, Write, 0, 1);
#elif defined(INCREMENTS)
		setTransaction(0, Increment, Increment, 0, 0); setTransaction(1, 0, Increment, 0, 1);
#elif defined(READ_OF_PRIMARY)
		setTransaction(0, Write, 0, 0, 0); setTransaction(1, Read, Write, 0, 1);
#elif defined(READ_OF_PARTICIPANT)
		setTransaction(0, Write, Write, 0, 0); setTransaction(1, 0, Read, Write, 2);
#elif defined(WRITE_AT_PARTICIPANT)
		setTransaction(0, Write, Write, 0, 0); setTransaction(1, 0, Write, 0, 1);
#else
		setTransaction(0, Write, Write, 0, 0); setTransaction(1, Write, 0, 0, 0);
#endif
		for (shard : 0 .. SHARDS - 1) {
			WHEN(CONTAINS(usedShards, shard), run runShard(shard));
			for (txn : 0 .. TXNS - 1) { WHEN(MODE != 0, run runTransactionOnShard(txn, shard)) }
		}
		run runCoordinator(0); run runCoordinator(1);
#ifdef SNAPSHOT
		run openSnapshot()
#endif
	}
}
