/*
 * Opening a snapshot while transactions run. Each of two shards has one row. Each of TXN_COUNT transactions reads
 * or writes any of them, and releases a row that it has only read before its writes are applied. One leader change
 * loses a shard's locks, which their holders may reclaim. A hold may end at any time.
 * The snapshot must have a position in a strictly serializable order (P5), and waits for no idle holder (liveness).
 */
#include "common.h"

#ifndef TXN_COUNT
#define TXN_COUNT 2
#endif
/* The set of the snapshot's shards. */
#ifndef SCOPE
#define SCOPE 3
#endif
#define IN_SCOPE(shard) CONTAINS(SCOPE, shard)

/* These are all sets of transactions. readers and writers stay set after a release; holders has the current ones. */
byte readers[2], writers[2], holders[2], lost[2], applied[2];
byte started, ordered, acknowledged;
/* The transactions that a conflict or real time puts before each one. */
byte predecessors[TXN_COUNT];
byte acknowledged_at_begin;
/* By shard: the holders not yet asked, those that a coordinator holds, those reported as ordered, and the view's writers. */
byte unasked[2], held[2], included[2], view[2];

mtype = { IDLE, HOLDING, CUT, SEALED, FAILED };
mtype phase[2] = IDLE;
bool has_begun, has_all_answers, has_leader_changed;
byte answered_shards;
hidden byte step, before;

#ifdef BUG_GRANT_DURING_HOLD
#define MAY_GRANT(shard) true
#else
#define MAY_GRANT(shard) (phase[shard] != HOLDING)
#endif
#ifdef BUG_NO_COMMIT_HOLD
#define IS_HELD(txn) false
#else
#define IS_HELD(txn) CONTAINS(held[0] | held[1], txn)
#endif
/* Snapshot numbers, and timestamps from clocks without an error bound, also cut each shard at its own instant. */
#ifdef BUG_NO_COMMON_INSTANT
#define MAY_CUT(shard) CONTAINS(answered_shards, shard)
#else
#define MAY_CUT(shard) has_all_answers
#endif
#ifdef BUG_RECLAIM_AFTER_CUT
#define MAY_RECLAIM(shard) (phase[shard] != HOLDING)
#else
#define MAY_RECLAIM(shard) (phase[shard] == IDLE)
#endif
#ifdef BUG_SEAL_AT_CUT
#define AWAITED(shard) 0
#else
#define AWAITED(shard) (included[shard] & holders[shard])
#endif
#define MAY_LOCK(txn, shard) (!CONTAINS(ordered | readers[shard] | writers[shard], txn) && MAY_GRANT(shard) && \
	(txn == 0 || CONTAINS(started, (txn + TXN_COUNT - 1) % TXN_COUNT)))

inline grant(txn, shard, lockers, conflicting) {
	WHEN(!CONTAINS(started, txn), predecessors[txn] = acknowledged);
	predecessors[txn] = predecessors[txn] | (conflicting);
	INSERT(started, txn);
	INSERT(lockers, txn);
	INSERT(holders[shard], txn)
}

inline answer_hold(txn, shard) {
	REMOVE(unasked[shard], txn);
#if defined(BUG_WAIT_FOR_ALL_HOLDERS)
	INSERT(included[shard], txn)
#elif defined(BUG_EXCLUDE_ALL_HOLDERS)
	INSERT(held[shard], txn)
#else
	if
	:: CONTAINS(ordered, txn) -> INSERT(included[shard], txn); REACH(ordered_holder)
	:: else -> INSERT(held[shard], txn); REACH(idle_holder)
	fi
#endif
}

inline finish_on_shard(txn, shard) {
	REMOVE(holders[shard], txn);
	applied[shard] = applied[shard] | writers[shard] & BIT(txn);
	WHEN(phase[shard] == CUT, view[shard] = view[shard] | included[shard] & BIT(txn))
}

#define TXN_SHARD_ACTIONS(txn, shard) \
	:: ACTION(MAY_LOCK(txn, shard) && ((holders[shard] | lost[shard]) & writers[shard]) == 0, grant(txn, shard, readers[shard], writers[shard])) \
	:: ACTION(MAY_LOCK(txn, shard) && (holders[shard] | lost[shard]) == 0, grant(txn, shard, writers[shard], readers[shard] | writers[shard])) \
	:: ACTION(CONTAINS(ordered & holders[shard], txn) && phase[shard] != HOLDING, finish_on_shard(txn, shard)) \
	:: ACTION(CONTAINS(unasked[shard], txn) && phase[shard] == HOLDING, answer_hold(txn, shard)) \
	:: ACTION(CONTAINS(lost[shard], txn) && MAY_RECLAIM(shard), REMOVE(lost[shard], txn); INSERT(holders[shard], txn); REACH(reclaim))

#define TXN_ACTIONS(txn) TXN_SHARD_ACTIONS(txn, 0) TXN_SHARD_ACTIONS(txn, 1) \
	:: ACTION(CONTAINS(started & ~ordered, txn) && !IS_HELD(txn), INSERT(ordered, txn)) \
	:: ACTION(CONTAINS(ordered & ~(acknowledged | holders[0] | holders[1] | lost[0] | lost[1]), txn), INSERT(acknowledged, txn))

#define SHARD_ACTIONS(shard) \
	:: ACTION(has_begun && IN_SCOPE(shard) && phase[shard] == IDLE, \
		phase[shard] = HOLDING; unasked[shard] = holders[shard] & writers[shard]) \
	:: ACTION(phase[shard] == HOLDING && unasked[shard] == 0, INSERT(answered_shards, shard)) \
	:: ACTION(phase[shard] == HOLDING && MAY_CUT(shard), phase[shard] = CUT; view[shard] = applied[shard]; held[shard] = 0; \
		REQUIRE(liveness, IS_SUBSET(included[shard], ordered))) \
	:: ACTION(phase[shard] == CUT && AWAITED(shard) == 0, phase[shard] = SEALED) \
	:: ACTION(phase[shard] == HOLDING || phase[shard] == CUT, phase[shard] = FAILED; held[shard] = 0) \
	:: ACTION(phase[shard] == IDLE && !has_leader_changed, has_leader_changed = true; lost[shard] = holders[shard]; holders[shard] = 0)

#define IS_READABLE(shard) (!IN_SCOPE(shard) || phase[shard] == SEALED)
#define HAS_ALL_WRITES(shard) (!IN_SCOPE(shard) || IS_SUBSET(before & applied[shard], view[shard]))

/* before becomes the set of transactions that must precede the snapshot. */
inline check_snapshot() {
	before = acknowledged_at_begin | view[0] | view[1];
	for (step : 0 .. TXN_COUNT * TXN_COUNT - 1) {
		WHEN(CONTAINS(before, step % TXN_COUNT), before = before | predecessors[step % TXN_COUNT])
	}
	REQUIRE(P5, HAS_ALL_WRITES(0) && HAS_ALL_WRITES(1))
}

active proctype run_system() {
end:
	do
	TXN_ACTIONS(0)
	TXN_ACTIONS(1)
#if TXN_COUNT > 2
	TXN_ACTIONS(2)
#endif
	SHARD_ACTIONS(0)
	SHARD_ACTIONS(1)
	:: ACTION(!has_begun, has_begun = true; acknowledged_at_begin = acknowledged)
	:: ACTION(answered_shards == SCOPE, has_all_answers = true)
	:: ACTION(IS_READABLE(0) && IS_READABLE(1), check_snapshot())
	od
}
