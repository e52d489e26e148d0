/*
 * Pins and decisions on two overlapping cycles: P1, P4 and liveness.
 *
 *   edge 0: A -> B    edge 1: B -> A    edge 2: A -> C    edge 3: C -> B
 *   cycle 0: edges 0, 1; victim B       cycle 1: edges 2, 3, 1; victim C (B with SAME_VICTIM)
 *
 * Transaction t waits on shard t, which therefore stores the edges that leave t.
 * Time is abstract: an attempt expires no later than its pins, and a pin no later
 * than its shard's lease. leases.pml checks that order with explicit clocks.
 */
#include "common.h"

#define A 0
#define B 1
#define C 2
#define WAITER(edge) ((edge) == 1 -> B : ((edge) == 3 -> C : A))
#define HOLDER(edge) ((edge) == 1 -> A : ((edge) == 2 -> C : B))
#define SHARD_EDGES(shard) ((shard) == A -> 5 : ((shard) == B -> 2 : 8))
#define CYCLE_EDGES(cycle) ((cycle) == 0 -> 3 : 14)
#define CYCLE_MEMBERS(cycle) ((cycle) == 0 -> 3 : 7)
#ifdef SAME_VICTIM
#define VICTIM(cycle) B
#else
#define VICTIM(cycle) ((cycle) == 0 -> B : C)
#endif

/* Attempts 0 and 1 belong to cycle 0, attempts 2 and 3 to cycle 1. */
#define CURRENT_ATTEMPT(cycle) (2 * (cycle) + attempt_count[cycle] - 1)
#define IS_STARTED(attempt) (attempt_count[(attempt) / 2] > (attempt) % 2)
#define IS_CURRENT(attempt) (is_active[(attempt) / 2] && CURRENT_ATTEMPT((attempt) / 2) == (attempt))
#define CYCLE_PINS(cycle) (pinned_edges[2 * (cycle)] | pinned_edges[2 * (cycle) + 1])
#define IS_INTACT(cycle) (IS_SUBSET(CYCLE_MEMBERS(cycle), waits) && IS_SUBSET(CYCLE_EDGES(cycle), grants))

#ifdef BUG_RECHECK_ONLY
#define IS_PINNED(edges) false
#else
#define IS_PINNED(edges) (((CYCLE_PINS(0) | CYCLE_PINS(1)) & (edges)) != 0)
#endif

#if defined(BUG_NO_PINS)
#define COUNTED_EDGES(cycle) CYCLE_EDGES(cycle)
#elif defined(BUG_COUNT_LATE_ACKNOWLEDGMENT)
#define COUNTED_EDGES(cycle) (acknowledged_edges[2 * (cycle)] | acknowledged_edges[2 * (cycle) + 1])
#else
#define COUNTED_EDGES(cycle) acknowledged_edges[CURRENT_ATTEMPT(cycle)]
#endif
#define HAS_ALL_PINS(cycle) (is_active[cycle] && COUNTED_EDGES(cycle) == CYCLE_EDGES(cycle))

#if defined(SAME_VICTIM) || defined(BUG_IGNORE_OTHER_VICTIM)
#define IS_PINNED_FOR_OTHER_VICTIM(cycle) false
#else
#define IS_PINNED_FOR_OTHER_VICTIM(cycle) ((CYCLE_PINS(1 - (cycle)) & SHARD_EDGES(VICTIM(cycle))) != 0)
#endif

/* LIVENESS disables timeouts, so a resolution that needs one ends in a final state with its cycle intact. */
#ifdef LIVENESS
#define HAS_TIMEOUTS false
#else
#define HAS_TIMEOUTS true
#endif
/* The set of transactions that can cancel their wait. */
#ifndef CANCELING
#define CANCELING 7
#endif
#ifdef PARTITION_C
#define IS_REACHABLE(shard) ((shard) != C)
#else
#define IS_REACHABLE(shard) true
#endif

/* Lock tables. waits is a set of transactions, grants a set of edges. */
byte waits = 7;
byte grants = 15;
byte deferred_withdrawals;
byte pinned_edges[4];

/* Coordinators. Only an ended transaction has release messages in the network. */
byte ended_transactions;
/* The transactions whose cancel or timeout a caller has seen confirmed. */
#ifdef BUG_CONFIRM_WITHOUT_SHARD
#define CONFIRMED_ENDS ended_transactions
#else
#define CONFIRMED_ENDS (ended_transactions & ~waits)
#endif

/* Resolvers. An acknowledgment stays in the network, to arrive at any time or never. */
byte attempt_count[2];
bool is_active[2];
byte acknowledged_edges[4];
byte victims;

#define CAN_PIN(edge) (CONTAINS(waits & ~deferred_withdrawals, WAITER(edge)) && CONTAINS(grants, edge))

/* Forgetting the acknowledgments that no later step reads keeps the search small. */
#if defined(LIVENESS) || defined(BUG_COUNT_LATE_ACKNOWLEDGMENT)
#define KEEPS_LATE_ACKNOWLEDGMENTS true
#else
#define KEEPS_LATE_ACKNOWLEDGMENTS false
#endif

inline end_attempt(cycle) {
	WHEN(!KEEPS_LATE_ACKNOWLEDGMENTS, acknowledged_edges[CURRENT_ATTEMPT(cycle)] = 0);
	is_active[cycle] = false
}

inline decide_abort(cycle) {
	REQUIRE(P4, (victims & CYCLE_MEMBERS(cycle)) == 0);
	REQUIRE(P1, IS_INTACT(cycle) && (CONFIRMED_ENDS & CYCLE_MEMBERS(cycle)) == 0);
	WHEN(attempt_count[cycle] == 2, REACH(abort_after_retry));
	WHEN(victims != 0, REACH(two_victims_with_separate_cycles));
	WHEN(deferred_withdrawals & CYCLE_MEMBERS(cycle), REACH(abort_with_deferred_cancel));
	WHEN(ended_transactions & CYCLE_MEMBERS(cycle), REACH(abort_with_deferred_release));
	INSERT(victims, VICTIM(cycle));
	REMOVE(waits, VICTIM(cycle));
	REMOVE(deferred_withdrawals, VICTIM(cycle));
	INSERT(ended_transactions, VICTIM(cycle));
	end_attempt(cycle)
}

/* A probe saw each cycle in the initial state; its report can be arbitrarily stale. */
proctype run_resolver(byte cycle) {
end:	do
	:: ACTION(!is_active[cycle] && attempt_count[cycle] < 2 && CONTAINS(waits, VICTIM(cycle)),
		attempt_count[cycle]++; is_active[cycle] = true)
	/* A timeout, or a refused pin. */
	:: ACTION(is_active[cycle] && (HAS_TIMEOUTS || !IS_INTACT(cycle) || (deferred_withdrawals & CYCLE_MEMBERS(cycle))),
		WHEN(HAS_ALL_PINS(cycle), REACH(resolver_paused_after_last_pin));
		WHEN(HAS_ALL_PINS(cycle) && IS_PINNED_FOR_OTHER_VICTIM(cycle), REACH(decision_waits_for_other_victim));
		end_attempt(cycle))
	:: ACTION(HAS_ALL_PINS(cycle) && CONTAINS(waits, VICTIM(cycle)) && !IS_PINNED_FOR_OTHER_VICTIM(cycle),
		decide_abort(cycle))
	od
}

proctype run_pin(byte attempt; byte edge) {
end:	do
	/* The request can arrive late, twice, or after its own unpin. */
	:: ACTION(IS_STARTED(attempt) && IS_REACHABLE(WAITER(edge)) && CAN_PIN(edge) && !CONTAINS(pinned_edges[attempt], edge)
			&& (HAS_TIMEOUTS || !CONTAINS(acknowledged_edges[attempt], edge)),
		WHEN(is_active[attempt / 2] && !IS_CURRENT(attempt), REACH(late_acknowledgment_during_retry));
		INSERT(pinned_edges[attempt], edge);
		WHEN(KEEPS_LATE_ACKNOWLEDGMENTS || IS_CURRENT(attempt), INSERT(acknowledged_edges[attempt], edge)))
	/* An unpin, possibly duplicated, or the pin's expiry. */
	:: ACTION(CONTAINS(pinned_edges[attempt], edge) && !IS_CURRENT(attempt), REMOVE(pinned_edges[attempt], edge))
#ifdef BUG_UNPIN_ANY_ATTEMPT
	:: ACTION(CONTAINS(pinned_edges[attempt], edge) && attempt % 2 == 1, REMOVE(pinned_edges[attempt], edge))
#endif
	od
}

proctype run_transaction(byte txn) {
end:	do
	/* A cancel or a lock timeout. */
	:: ACTION(CONTAINS(CANCELING & waits & ~deferred_withdrawals, txn), INSERT(deferred_withdrawals, txn))
	:: ACTION(CONTAINS(deferred_withdrawals, txn) && !IS_PINNED(SHARD_EDGES(txn)),
		REMOVE(waits, txn); REMOVE(deferred_withdrawals, txn))
	/* The coordinator releases after the shard's answer, or after the unavailability timeout. */
	:: ACTION(!CONTAINS(ended_transactions, txn) && CONTAINS(~waits | deferred_withdrawals, txn),
		INSERT(ended_transactions, txn))
	od
}

proctype run_release(byte edge) {
end:	do
	:: ACTION(CONTAINS(grants, edge) && CONTAINS(ended_transactions, HOLDER(edge)) && !IS_PINNED(BIT(edge)),
		REMOVE(grants, edge))
	od
}

/* The next epoch opens with an empty lock table, after the old lease and hence all pins have expired. */
proctype run_leader_change(byte shard) {
end:	do
	:: ACTION(HAS_TIMEOUTS && CONTAINS(waits, shard) && !IS_PINNED(SHARD_EDGES(shard)),
		WHEN(is_active[1], REACH(leader_change_during_attempt));
		REMOVE(waits, shard);
		REMOVE(deferred_withdrawals, shard);
		grants = grants & ~SHARD_EDGES(shard))
	od
}

init {
	byte index;
	atomic {
		run run_resolver(0);
		run run_resolver(1);
		for (index : 0 .. 15) {
			WHEN(CONTAINS(CYCLE_EDGES(index / 8), index % 4), run run_pin(index / 4, index % 4))
		}
		for (index : 0 .. 3) { run run_release(index) }
		for (index : A .. C) { run run_transaction(index); run run_leader_change(index) }
	}
#ifdef LIVENESS
	ACTION(timeout, REQUIRE(liveness, !IS_INTACT(0) && (!IS_INTACT(1) || !IS_REACHABLE(C))))
#endif
}
