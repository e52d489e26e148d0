/*
 * A sweep's plan, for every wait-for graph of four transactions and every order of the aborts.
 * Transaction 0 is the best, and 3 the worst. Each planned cycle must have its victim as its worst member,
 * and must be intact at that victim's abort (P4). After the last abort no cycle remains.
 */
#include "common.h"

#define LAST 3
#ifdef BUG_WORST_FIRST
#define TXN_AT(position) (LAST - (position))
#else
#define TXN_AT(position) (position)
#endif

/* blockers[t] is the set of transactions that t waits for. */
byte blockers[LAST + 1];
byte kept;
byte victims;
byte aborted;
/* The transactions that may be on each victim's planned cycle. */
byte routes[LAST + 1];
byte reachable;
hidden byte step;
hidden byte other;

/* Sets reachable to the transactions that start waits for, directly or through members of allowed. */
inline find_reachable(start, allowed) {
	reachable = blockers[start];
	for (step : 0 .. (LAST + 1) * LAST) {
		WHEN(CONTAINS(reachable & (allowed), step % (LAST + 1)), reachable = reachable | blockers[step % (LAST + 1)])
	}
	reachable = reachable & (allowed)
}

/* Sets routes[txn] to the members of all cycles that txn closes among those kept. */
inline find_route(txn) {
	find_reachable(txn, kept | BIT(txn));
	routes[txn] = reachable;
	for (other : 0 .. LAST) {
		find_reachable(other, kept | BIT(txn));
		WHEN(!CONTAINS(reachable, txn), REMOVE(routes[txn], other))
	}
	reachable = 0
}

inline plan_txn(txn) {
	find_route(txn);
	WHEN(routes[txn] != 0, INSERT(victims, txn));
#ifdef BUG_ROUTE_THROUGH_VICTIM
	INSERT(kept, txn)
#else
	WHEN(routes[txn] == 0, INSERT(kept, txn))
#endif
}

proctype run_resolver(byte victim) {
end:	ACTION(CONTAINS(victims, victim),
		REQUIRE(P4, routes[victim] < BIT(victim + 1) && (routes[victim] & aborted) == 0);
		WHEN(aborted != 0, REACH(plan_with_several_victims));
		INSERT(aborted, victim))
}

init {
	byte index;
	byte choice;
	for (index : 0 .. LAST) {
		select (choice : 0 .. 15);
		blockers[index] = choice & ~BIT(index);
		choice = 0
	}
	for (index : 0 .. LAST) { d_step { choice = TXN_AT(index); plan_txn(choice); skip } }
	atomic { for (index : 0 .. LAST) { run run_resolver(index) } }
	timeout;
	for (index : 0 .. LAST) {
		d_step { find_reachable(index, ~aborted); REQUIRE(liveness, !CONTAINS(reachable, index)); skip }
	}
}
