/*
 * Ranks, suspension and sweeps: no cycle is left once the detector has nothing more to do.
 *
 * Each edge is a transaction that holds its source lock, and may wait on its target lock:
 *   edge 0: lock 0 -> 1    edge 1: lock 1 -> 0    edge 2: lock 1 -> 0, granted lock 1 past its queue
 *
 * The budget and the sweeps are adversarial. Any fan-out may be withheld, and a sweep may claim any lock,
 * plan any rank, presume any victim, and never end. A returned probe aborts a member only if its cycle is intact.
 * Each edge carries one probe at a time: a later one has a higher rank, and stands for both.
 */
#include "common.h"

#define SOURCE(edge) ((edge) == 0 -> 0 : 1)
#define TARGET(edge) (1 - SOURCE(edge))
#define HAS_CYCLE (CONTAINS(waits, 0) && (waits & 6) != 0)
#ifndef MAX_RANK
#define MAX_RANK 7
#endif
/* The number of claims, planned ranks and presumptions. */
#ifndef SWEEP_ACTIONS
#define SWEEP_ACTIONS 2
#endif

/* Sets of edges. */
byte holders = 3;
byte waits;
byte presumed_victims;
byte pending_retries;

/* Sets of locks. */
byte suspended_locks;
byte claimed_locks;

byte rank[2];
byte rank_floor[3];
/* Zero if the edge carries no probe. */
byte probe_rank[3];
bool is_returning[3];

byte sweep_action_count;
/* A run that needs a rank above MAX_RANK stops unchecked. */
bool is_truncated;
hidden byte out_edge;

#define STEP(guard, statements) ACTION(!is_truncated && (guard), statements)

inline probe_holders(lock, is_forwarded) {
	for (out_edge : 0 .. 2) {
		WHEN(CONTAINS(holders, out_edge) && SOURCE(out_edge) == lock,
			probe_rank[out_edge] = rank[lock]; is_returning[out_edge] = is_forwarded)
	}
	skip
}

inline raise_lock(lock, new_rank, is_forwarded, is_over_budget) {
	rank[lock] = new_rank;
	if
	:: rank[lock] > MAX_RANK -> is_truncated = true
	:: rank[lock] <= MAX_RANK && (is_over_budget || CONTAINS(suspended_locks, lock)) -> INSERT(suspended_locks, lock)
	:: else -> probe_holders(lock, is_forwarded)
	fi
}

inline restore_rank_order(edge, is_over_budget) {
	if
	:: rank_floor[edge] >= rank[target] && CONTAINS(waits & ~presumed_victims, edge) ->
		raise_lock(target, rank_floor[edge] + 1, false, is_over_budget)
	:: else
	fi
}

inline deliver_probe(edge, is_over_budget) {
	rank_floor[edge] = MAX(rank_floor[edge], probe_rank[edge]);
	if
	:: CONTAINS(waits & ~presumed_victims, edge) && is_returning[edge] -> INSERT(pending_retries, edge)
	:: CONTAINS(waits & ~presumed_victims, edge) && !is_returning[edge] && probe_rank[edge] >= rank[target] ->
		raise_lock(target, probe_rank[edge] + 1, true, is_over_budget)
	:: else
	fi;
	probe_rank[edge] = 0;
	is_returning[edge] = false
}

inline end_transaction(edge) {
	REMOVE(waits, edge);
	REMOVE(holders, edge);
	REMOVE(presumed_victims, edge);
	REMOVE(pending_retries, edge);
	rank_floor[edge] = 0;
	probe_rank[edge] = 0;
	is_returning[edge] = false
}

/* One process for each edge and each answer of the budget. */
proctype run_edge(byte edge; bool is_over_budget) {
	byte target = TARGET(edge);
end:	do
	:: STEP(CONTAINS(holders & ~waits, edge), INSERT(waits, edge); restore_rank_order(edge, is_over_budget))
	:: STEP(probe_rank[edge] != 0, deliver_probe(edge, is_over_budget))
	/* The candidate of a returned probe is resolved, or fails. */
	:: STEP(CONTAINS(pending_retries, edge) && HAS_CYCLE,
		WHEN(sweep_action_count == SWEEP_ACTIONS, REACH(abort_after_failed_sweeps));
		end_transaction(edge))
	:: STEP(CONTAINS(pending_retries, edge), REMOVE(pending_retries, edge); restore_rank_order(edge, is_over_budget))
	:: STEP(CONTAINS(waits & ~presumed_victims, edge) && sweep_action_count < SWEEP_ACTIONS,
		sweep_action_count++; INSERT(presumed_victims, edge))
#ifdef BUG_NO_RETRY_AFTER_PRESUMPTION
	:: STEP(CONTAINS(presumed_victims, edge), REMOVE(presumed_victims, edge))
#else
	:: STEP(CONTAINS(presumed_victims, edge), REMOVE(presumed_victims, edge); restore_rank_order(edge, is_over_budget))
#endif
	od
}

/* One process for each lock and each rank that a sweep may plan for it. */
proctype run_sweep_end(byte lock; byte planned_rank) {
end:	do
#ifdef BUG_PLANNED_RANK_WITHOUT_LAUNCH
	:: STEP(planned_rank > rank[lock] && sweep_action_count < SWEEP_ACTIONS, sweep_action_count++; rank[lock] = planned_rank)
#else
	:: STEP(planned_rank > rank[lock] && sweep_action_count < SWEEP_ACTIONS,
		sweep_action_count++; rank[lock] = planned_rank; INSERT(suspended_locks, lock))
#endif
#ifdef BUG_PLAN_LOWERS_RANK
	:: STEP(planned_rank < rank[lock] && sweep_action_count < SWEEP_ACTIONS,
		sweep_action_count++; rank[lock] = planned_rank; INSERT(suspended_locks, lock))
#endif
	od
}

proctype run_lock(byte lock) {
end:	do
	:: STEP(!CONTAINS(claimed_locks, lock) && sweep_action_count < SWEEP_ACTIONS,
		sweep_action_count++; INSERT(claimed_locks, lock))
#ifndef BUG_NO_CLAIM_TIMEOUT
	:: STEP(CONTAINS(claimed_locks, lock), REMOVE(claimed_locks, lock))
#endif
#ifdef BUG_RESUME_WITHOUT_LAUNCH
	:: STEP(CONTAINS(suspended_locks & ~claimed_locks, lock), REMOVE(suspended_locks, lock))
#else
	:: STEP(CONTAINS(suspended_locks & ~claimed_locks, lock), REMOVE(suspended_locks, lock); probe_holders(lock, false))
#endif
	od
}

#ifdef BUG_GRANT_WITHOUT_FLOOR
#define GRANT_FLOOR 0
#else
#define GRANT_FLOOR rank[1]
#endif

proctype run_late_grant() {
end:	STEP(true, INSERT(holders, 2); rank_floor[2] = GRANT_FLOOR)
}

init {
	byte index;
	atomic {
		for (index : 0 .. 5) { run run_edge(index / 2, index % 2) }
		for (index : 0 .. 2 * MAX_RANK - 1) { run run_sweep_end(index % 2, 1 + index / 2) }
		run run_lock(0);
		run run_lock(1);
		run run_late_grant()
	}
	ACTION(timeout, REQUIRE(liveness, is_truncated || !HAS_CYCLE))
}
