/*
 * Parallel lock calls. Each transaction needs some rows, one per shard, in ascending order. It tries all without
 * waiting, returns those after the first conflict, and waits only when every shard has answered.
 */
#include "common.h"

#define TXNS 3
#define ROWS 3
#define NOBODY TXNS
#define LOWEST(set) ((set) & -(set))

byte holder[ROWS] = NOBODY;

#define HELD_BIT(row) (holder[row] == _pid -> BIT(row) : 0)
#define HELD_ROWS (HELD_BIT(0) | HELD_BIT(1) | HELD_BIT(2))

#ifdef BUG_WAIT_BEFORE_RETURN
#define ARE_RETURNS_DONE true
#else
#define ARE_RETURNS_DONE (returning == 0)
#endif

#define SHARD_ACTIONS(row) \
	:: ACTION(CONTAINS(trying, row), REMOVE(trying, row); WHEN(holder[row] == NOBODY, holder[row] = _pid; INSERT(granted, row))) \
	:: ACTION(CONTAINS(returning, row), REMOVE(returning, row); WHEN(holder[row] == _pid, REACH(lock_returned); holder[row] = NOBODY)) \
	:: ACTION(is_waiting && LOWEST(needed) == BIT(row) && holder[row] == NOBODY, \
		holder[row] = _pid; INSERT(kept, row); REMOVE(needed, row); is_waiting = false) \
	:: ACTION(needed == 0 && holder[row] == _pid, holder[row] = NOBODY)

active [TXNS] proctype run_call() {
	byte needed, kept, trying, granted, returning;
	bool is_trying, is_waiting;
	if :: needed = 3 :: needed = 5 :: needed = 6 :: needed = 7 fi;
	do
	:: ACTION(needed != 0 && !is_trying && !is_waiting && returning == 0, is_trying = true; trying = needed)
	:: ACTION(is_trying && trying == 0,
		do
		:: (LOWEST(needed) & granted) != 0 -> kept = kept | LOWEST(needed); needed = needed & ~kept
		:: else -> break
		od;
		returning = needed & ~LOWEST(needed); granted = 0; is_trying = false)
	/* A wait lists kept as its held shards, which the resolver fences. */
	:: ACTION(needed != 0 && !is_trying && !is_waiting && ARE_RETURNS_DONE, REQUIRE(P7, HELD_ROWS == kept); is_waiting = true)
	SHARD_ACTIONS(0)
	SHARD_ACTIONS(1)
	SHARD_ACTIONS(2)
	/* A deadlock is an invalid end state. */
	:: needed == 0 && HELD_ROWS == 0 -> break
	od
}
