/*
 * Readers pass the waiting writers of one row. Each transaction reads or writes it, a reader may upgrade, and all return
 * as new transactions. Any holder may be slow. Writers can be pinned, holders fenced and aborted; the table meets moves,
 * snapshot holds and a failover. search.pml checks the probes of the new edges.
 *
 * A writer does not starve if the holders that let others pass it only ever leave: seniors has those from before its arrival.
 */
#include "common.h"

#define TXNS 4

byte readers, writer_holders, queued_readers, queued_writers;
/* Victims keep their rows closed until their fences lift. */
byte fenced, victims;
/* The engine's view: earlier[i] has the transactions whose current wait or grant precedes that of i. */
byte earlier[TXNS];
/* The cached result of the search, as a set. */
byte slow_holder;
byte seniors[TXNS];
/* A pin keeps one writer's wait and one reader's grant. */
byte pinned;
bool is_holding, has_lost_leader;
hidden byte other;

#define UPGRADERS (queued_writers & readers)
#define IS_ACTIVE(txn) CONTAINS(readers | writer_holders | queued_readers | queued_writers, txn)
#define IS_QUEUED(txn) CONTAINS(queued_readers | queued_writers, txn)
#define OPEN_READERS (readers & ~fenced)
#if defined(BUG_PASS_BEHIND_LATER_HOLDER)
#define PRECEDES_WRITERS(txn) true
#elif defined(BUG_PRECEDE_ONE_WRITER)
#define PRECEDES_WRITERS(txn) ((queued_writers & ~earlier[txn]) != 0)
#else
#define PRECEDES_WRITERS(txn) ((queued_writers & earlier[txn]) == 0)
#endif
#ifdef BUG_PASS_UPGRADE
#define HAS_UPGRADE false
#else
#define HAS_UPGRADE (UPGRADERS != 0)
#endif
#ifdef BUG_PASS_DURING_HOLD
#define MAY_GRANT true
#else
#define MAY_GRANT (!is_holding)
#endif
#define MAY_PASS (MAY_GRANT && queued_writers != 0 && !HAS_UPGRADE && writer_holders == 0 && (slow_holder & OPEN_READERS) != 0)

inline forget_order(txn) {
	for (other : 0 .. TXNS - 1) { REMOVE(earlier[other], txn) }
	earlier[txn] = 0
}

inline record_event(txn) {
	forget_order(txn);
	earlier[txn] = (readers | queued_writers) & ~BIT(txn)
}

inline grant_read(txn) {
	REQUIRE(P5, !is_holding); REQUIRE(P6, writer_holders == 0);
	REMOVE(queued_readers, txn); INSERT(readers, txn); record_event(txn)
}

inline pass_writers(txn) {
	REQUIRE(P9, UPGRADERS == 0);
	for (other : 0 .. TXNS - 1) { REQUIRE(liveness, !CONTAINS(queued_writers, other) || (seniors[other] & ~victims) != 0) }
	WHEN(pinned != 0, REACH(pinned_writer_passed)); WHEN(victims != 0, REACH(passed_beside_victim));
	grant_read(txn)
}

inline end_txn(txn) {
	REMOVE(readers, txn); REMOVE(writer_holders, txn); REMOVE(queued_readers, txn); REMOVE(queued_writers, txn);
	REMOVE(fenced, txn); REMOVE(victims, txn); forget_order(txn); seniors[txn] = 0;
	for (other : 0 .. TXNS - 1) { REMOVE(seniors[other], txn) }
#ifndef BUG_KEEP_RELEASED_HOLDER
	REMOVE(slow_holder, txn)
#else
	skip
#endif
}

#define TXN_ACTIONS(txn) \
	:: ACTION(!IS_ACTIVE(txn) && MAY_GRANT && (queued_writers | writer_holders) == 0, grant_read(txn)) \
	:: ACTION(!IS_ACTIVE(txn) && MAY_PASS, pass_writers(txn)) \
	:: ACTION(!IS_ACTIVE(txn), INSERT(queued_readers, txn)) \
	:: ACTION(CONTAINS(queued_readers, txn) && MAY_PASS, REACH(queued_reader_passed); pass_writers(txn)) \
	:: ACTION(CONTAINS(queued_readers, txn) && MAY_GRANT && (queued_writers | writer_holders) == 0, grant_read(txn)) \
	:: ACTION(!IS_ACTIVE(txn), INSERT(queued_writers, txn); record_event(txn); seniors[txn] = readers) \
	:: ACTION(CONTAINS(OPEN_READERS, txn) && !IS_QUEUED(txn), INSERT(queued_writers, txn); seniors[txn] = readers) \
	:: ACTION(CONTAINS(queued_writers, txn) && MAY_GRANT && ((readers | writer_holders) & ~BIT(txn)) == 0, \
		end_txn(txn); INSERT(writer_holders, txn)) \
	:: ACTION(slow_holder == 0 && CONTAINS(OPEN_READERS, txn) && !HAS_UPGRADE && PRECEDES_WRITERS(txn), slow_holder = BIT(txn)) \
	:: ACTION(CONTAINS(readers, txn) && fenced == 0, INSERT(fenced, txn)) \
	:: ACTION(CONTAINS(fenced & ~victims, txn), INSERT(victims, txn); REMOVE(queued_writers, txn)) \
	:: ACTION(CONTAINS(queued_writers, txn) && pinned == 0 && readers != 0, pinned = BIT(txn) | (readers & -readers)) \
	:: ACTION(IS_ACTIVE(txn) && !CONTAINS(pinned, txn), end_txn(txn))

/* Holders reclaim their rows and writers wait again, in any order, so none of the order remains. */
inline lose_leader() {
	has_lost_leader = true; slow_holder = 0; pinned = 0; is_holding = false; queued_writers = 0; queued_readers = 0;
	for (other : 0 .. TXNS - 1) { earlier[other] = 0; seniors[other] = 0 }
}

active proctype run_row() {
end:	do
	TXN_ACTIONS(0)
	TXN_ACTIONS(1)
	TXN_ACTIONS(2)
	TXN_ACTIONS(3)
	:: ACTION(pinned != 0, pinned = 0)
	:: ACTION(true, is_holding = !is_holding)
	:: ACTION((slow_holder & fenced) != 0, slow_holder = 0)
	/* A move keeps the times of waits and grants, and not the result of the search. A resume keeps all three. */
	:: ACTION(pinned == 0, slow_holder = 0;
#ifdef BUG_MOVE_WITHOUT_TIMES
		for (other : 0 .. TXNS - 1) { earlier[other] = (CONTAINS(queued_writers, other) -> readers : 0) }
#endif
	)
	:: ACTION(!has_lost_leader, lose_leader())
	/* A claim that follows a writer's repeated wait. */
	:: ACTION(has_lost_leader && !IS_ACTIVE(0) && MAY_GRANT && writer_holders == 0, grant_read(0))
	od
}
