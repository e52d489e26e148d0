/*
 * Fences, release and the certificate of one transaction: P7 and liveness.
 *
 * The transaction locks any rows, waits, and can be granted that wait, lock more rows and
 * wait again. Either wait can make it a victim. Rows 0 and 3 are on shard 0, row 1 on shard 1
 * and row 2 on shard 2. Pins are omitted, which only adds behaviors. Any wait's fences can be requested,
 * with or without a cycle, as a hint does. A message stays in the network, to arrive at any leader, any number of times.
 */
#include "common.h"

#ifndef FAULTS
#define FAULTS 2
#endif

#define SHARD_ROWS(shard) ((shard) == 0 -> 9 : BIT(shard))
#define SHARDS_OF(rows) (((rows) & 7) | ((rows) >> 3))
#define IS_SINGLE_SHARD(rows) ((SHARDS_OF(rows) & (SHARDS_OF(rows) - 1)) == 0)

mtype = {
	RUNNING, WAITING, ENDED,
	OPEN,        /* one leader, with a lease */
	DEPOSED,     /* a successor is elected; the old leader serves under its lease but cannot commit */
	EXPIRED,     /* that lease has expired; the successor's table is not open yet */
	HANDED_OVER, /* the table is closed and its Handover entry is committed */
	NONE, PROPOSED, FINISHED
};

/* Coordinator and resolver. */
mtype transaction = RUNNING;
bool is_client_idle;  /* the client never ends the transaction by itself */
byte acquired_rows;
byte wait_count;
byte rows_at_wait[2];
byte fence_acknowledgments; /* for the current wait */
mtype certificate = NONE;

/* Shards. A crashed leader's rows stay in held_rows until the next epoch opens. */
mtype phase[3] = OPEN;
byte held_rows;
byte fenced_rows;
byte fence_request[3]; /* the number of the fenced wait, from 1; 0 without a fence */
byte committed_fenced_rows;
byte committed_fence_request[3];
byte handover_rows;    /* in a Handover entry that no Open entry follows */
byte confirmed_shards; /* have sent "the transaction holds nothing" */
byte cleared_shards;   /* have sent that, and "it has no fence here" */
byte fault_count;

/* History variables. */
byte overlapping_rows; /* held under an old lease although the next epoch is open */
bool is_regranted;

#define IS_VICTIM (certificate != NONE)
#define IS_SERVING(shard) (phase[shard] == OPEN || phase[shard] == DEPOSED)
#define LOCAL(rows) ((rows) & SHARD_ROWS(shard))
#define SET_LOCAL(rows, source) rows = (rows & ~SHARD_ROWS(shard)) | LOCAL(source)
#define IS_FENCE_COMMITTED (LOCAL(fenced_rows) == LOCAL(committed_fenced_rows) && fence_request[shard] == committed_fence_request[shard])
#define IS_LISTED CONTAINS(SHARDS_OF(rows_at_wait[0] | rows_at_wait[1]), shard)

#ifdef BUG_NO_FENCES
#define NEEDS_FENCES(wait) false
#else
#define NEEDS_FENCES(wait) (!IS_SINGLE_SHARD(rows_at_wait[wait]))
#endif
#define IS_FENCED(wait) (fence_acknowledgments == SHARDS_OF(rows_at_wait[wait]))
#define IS_REQUESTED(wait) (NEEDS_FENCES(wait) && LOCAL(rows_at_wait[wait]) != 0)

#if defined(BUG_KEEP_FIRST_FENCE)
#define IS_COVERED(wait) (fence_request[shard] != 0)
#elif defined(BUG_LATE_FENCE_REPLACES)
#define IS_COVERED(wait) (fence_request[shard] == wait + 1)
#else
#define IS_COVERED(wait) (fence_request[shard] >= wait + 1)
#endif

#ifdef BUG_ACKNOWLEDGE_UNREPLICATED_FENCE
#define CAN_ACKNOWLEDGE true
#else
#define CAN_ACKNOWLEDGE IS_FENCE_COMMITTED
#endif

#ifdef BUG_CONFIRM_WITH_CLOSED_TABLE
#define CAN_CONFIRM (phase[shard] != OPEN || LOCAL(held_rows) == 0)
#else
#define CAN_CONFIRM (IS_SERVING(shard) && LOCAL(held_rows) == 0)
#endif

#ifdef BUG_HINT_TRUNCATES_SHARDS
#define FENCE_SHARDS (SHARDS_OF(rows_at_wait[fence_request[shard] - 1]) & 3)
#else
#define FENCE_SHARDS SHARDS_OF(rows_at_wait[fence_request[shard] - 1])
#endif

#ifdef BUG_COUNT_FENCE_OF_STALE_HINT
#define IS_CURRENT(wait) true
#else
#define IS_CURRENT(wait) (wait + 1 == wait_count)
#endif

/* With COLLECTOR, only the lowest of a wait's shards hears from all, and the others lift after it. */
#ifdef COLLECTOR
#define COLLECTOR_SHARD (CONTAINS(FENCE_SHARDS, 0) -> 0 : 1)
#ifdef BUG_FOLLOW_FENCED_COLLECTOR
#define FOLLOWED_SHARDS confirmed_shards
#else
#define FOLLOWED_SHARDS cleared_shards
#endif
#define CAN_LIFT (shard == COLLECTOR_SHARD -> IS_SUBSET(FENCE_SHARDS, confirmed_shards) : CONTAINS(FOLLOWED_SHARDS, COLLECTOR_SHARD))
#else
#define CAN_LIFT IS_SUBSET(FENCE_SHARDS, confirmed_shards)
#endif

inline end_wait(next_state) {
	transaction = next_state;
	fence_acknowledgments = 0
}

inline decide_abort(wait) {
	WHEN(!NEEDS_FENCES(wait) && held_rows == 9, REACH(single_shard_victim_without_fence));
	WHEN(wait == 1 && NEEDS_FENCES(0), REACH(victim_of_second_wait));
	WHEN(NEEDS_FENCES(wait) && held_rows != acquired_rows, REACH(grant_lost_between_fence_and_decision));
	certificate = PROPOSED;
	end_wait(ENDED)
}

proctype run_transaction() {
end:	do
	:: ACTION(transaction == RUNNING && acquired_rows != 0 && wait_count < 2,
		rows_at_wait[wait_count] = acquired_rows; wait_count++; transaction = WAITING)
	/* The cycle ends in another way. The fences stay. */
	:: ACTION(transaction == WAITING, end_wait(RUNNING))
	:: ACTION(transaction != ENDED && !is_client_idle, end_wait(ENDED))
	:: ACTION(transaction == WAITING && (!NEEDS_FENCES(wait_count - 1) || IS_FENCED(wait_count - 1)),
		decide_abort(wait_count - 1))
	/* The certificate commits, or is lost with the resolver's term. The release depends on neither. */
	:: ACTION(certificate == PROPOSED,
		WHEN(is_regranted && wait_count > 0 && NEEDS_FENCES(wait_count - 1), REACH(regrant_before_certificate));
		WHEN(held_rows != 0 && held_rows != acquired_rows, REACH(certificate_finished_during_release));
		certificate = FINISHED)
	od
}

/* A shard refuses a transaction whose earlier locks it no longer has. */
#ifdef BUG_NO_TOKEN
#define IS_TOKEN_VALID true
#else
#define IS_TOKEN_VALID (LOCAL(held_rows) == LOCAL(acquired_rows))
#endif

/* By symmetry, row 1 is locked before row 2, and row 0 before row 3. */
#define IS_IN_ORDER(row) (row < 2 || CONTAINS(acquired_rows, 3 - row))

proctype run_row(byte row; byte shard) {
end:	do
	:: ACTION(transaction == RUNNING && wait_count < 2 && !CONTAINS(acquired_rows, row) && IS_SERVING(shard)
			&& IS_TOKEN_VALID && IS_IN_ORDER(row),
		INSERT(acquired_rows, row); INSERT(held_rows, row))
	/* Another transaction is granted the row. */
	:: ACTION(!is_regranted && IS_SERVING(shard) && CONTAINS(acquired_rows & ~held_rows & ~fenced_rows, row),
		is_regranted = true)
	od
}

proctype run_fence_request(byte shard; byte wait) {
end:	do
	:: ACTION(IS_REQUESTED(wait) && IS_SERVING(shard) && LOCAL(held_rows) != 0 && !IS_COVERED(wait),
		WHEN(fence_request[shard] != 0, REACH(fence_superseded));
		WHEN(wait + 1 < wait_count, REACH(late_fence_request));
		SET_LOCAL(fenced_rows, held_rows);
		fence_request[shard] = wait + 1)
	:: ACTION(IS_REQUESTED(wait) && IS_SERVING(shard) && IS_COVERED(wait) && CAN_ACKNOWLEDGE
			&& transaction == WAITING && IS_CURRENT(wait) && !CONTAINS(fence_acknowledgments, shard),
		INSERT(fence_acknowledgments, shard))
	od
}

inline open_table() {
	SET_LOCAL(held_rows, handover_rows);
#ifndef BUG_REUSE_HANDOVER
	SET_LOCAL(handover_rows, 0);
#endif
	SET_LOCAL(fenced_rows, committed_fenced_rows);
	fence_request[shard] = committed_fence_request[shard];
	WHEN(IS_VICTIM && fence_request[shard] != 0 && CONTAINS(confirmed_shards, shard) && held_rows != 0,
		REACH(released_shard_changes_leader));
	phase[shard] = OPEN
}

proctype run_shard(byte shard) {
end:	do
	/* Raft commits the proposed fence, or its removal. */
	:: ACTION(phase[shard] == OPEN && !IS_FENCE_COMMITTED,
		SET_LOCAL(committed_fenced_rows, fenced_rows); committed_fence_request[shard] = fence_request[shard])
	/* All rows of one shard are released in one step. */
	:: ACTION(transaction == ENDED && IS_SERVING(shard) && LOCAL(held_rows) != 0, SET_LOCAL(held_rows, 0))
#ifdef BUG_RELEASE_ROW_BY_ROW
	:: ACTION(transaction == ENDED && IS_SERVING(shard) && CONTAINS(held_rows, shard), REMOVE(held_rows, shard))
#endif
	:: ACTION(IS_LISTED && CAN_CONFIRM && !CONTAINS(confirmed_shards, shard), INSERT(confirmed_shards, shard))
#ifdef COLLECTOR
	:: ACTION(shard < 2 && CONTAINS(confirmed_shards & ~cleared_shards, shard) && CAN_CONFIRM && fence_request[shard] == 0,
		INSERT(cleared_shards, shard))
#endif
	:: ACTION(IS_SERVING(shard) && fence_request[shard] != 0 && CAN_LIFT,
		WHEN(!IS_VICTIM, REACH(fence_lifted_without_abort));
		SET_LOCAL(fenced_rows, 0); fence_request[shard] = 0)
#ifndef BUG_NO_ORPHAN_REPORT
	/* A fence without its grant makes the coordinator end the transaction. */
	:: ACTION(IS_SERVING(shard) && fence_request[shard] != 0 && LOCAL(held_rows) == 0 && transaction != ENDED,
		REACH(fence_outlives_grant); end_wait(ENDED))
#endif
	:: ACTION(phase[shard] == DEPOSED, phase[shard] = EXPIRED)
	:: ACTION(phase[shard] == EXPIRED || phase[shard] == HANDED_OVER, open_table())
#ifdef BUG_NO_LEASE_WAIT
	:: ACTION(phase[shard] == DEPOSED, SET_LOCAL(overlapping_rows, held_rows); open_table())
	:: ACTION(LOCAL(overlapping_rows) != 0, SET_LOCAL(overlapping_rows, 0))
#endif
	od
}

proctype run_faults(byte shard) {
end:	do
	:: ACTION(fault_count < FAULTS && phase[shard] == OPEN, fault_count++; phase[shard] = DEPOSED)
	:: ACTION(fault_count < FAULTS && phase[shard] == OPEN && IS_FENCE_COMMITTED,
		WHEN(IS_VICTIM && LOCAL(held_rows) != 0, REACH(handover_of_victim_locks));
		fault_count++; SET_LOCAL(handover_rows, held_rows); phase[shard] = HANDED_OVER)
	/* The coordinator timeout. */
	:: ACTION(fault_count < FAULTS && IS_SERVING(shard) && LOCAL(held_rows) != 0 && transaction != ENDED,
		fault_count++; SET_LOCAL(held_rows, 0))
#ifdef LIVENESS
	/* No further fault occurs, so that liveness cannot depend on one. */
	:: ACTION(fault_count < FAULTS, fault_count = FAULTS)
#endif
	od
}

init {
	byte index;
	atomic {
#ifdef LIVENESS
		if
		:: is_client_idle = true
		:: is_client_idle = false
		fi;
#endif
		run run_transaction();
		for (index : 0 .. 3) { run run_row(index, index % 3) }
		for (index : 0 .. 5) { run run_fence_request(index / 2, index % 2) }
		for (index : 0 .. 2) { run run_shard(index); run run_faults(index) }
	}
	if
	:: ACTION(IS_VICTIM && is_regranted && (held_rows | overlapping_rows) != 0, REQUIRE(P7, false))
	/* In a final state, a fence closes only rows that the transaction still holds. */
	:: ACTION(timeout, REQUIRE(liveness, IS_SUBSET(fenced_rows, held_rows)))
	fi
}
