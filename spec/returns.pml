/*
 * One call for rows 0, 1 and 2, in that order. Rows 0 and 2 are on shard A, where an earlier call holds row 3.
 * Row 1 is on shard B, and has another holder. A round tries all three, so A must return row 2 and keep the others.
 * Any request may be late or repeated. Shard A meets a failover with a reclaim, a move, a late fence, a pin, a snapshot's
 * hold and a resume. Another transaction may take and prepare row 2.
 */
#include "common.h"

#define EARLIER 3
#define TRY 2
#define RETURN 4

/* The coordinator. logged has the rows on A that a claim lists. */
mtype = { trying, returning, waiting, ended };
mtype state = trying;
byte logged = BIT(EARLIER), try_reply, known_epoch = 1;
bool is_try_answered, is_return_sent, is_claim_sent;
/* The call also upgrades row 3, last. */
bool upgrades_earlier_row;

/* Shard A. number has the request of each grant, or 0. */
byte number[4], last_request = 1, granted_count, epoch = 1, fenced_rows, pinned_rows, move_count;
bool has_txn = true, is_upgraded, is_fenced, is_holding, is_resumed;
/* The other transaction, on row 2. */
mtype = { absent, holding, prepared };
mtype other = absent;
hidden byte row;

#define HELD_BIT(row) (number[row] != 0 -> BIT(row) : 0)
#define HELD_ROWS (HELD_BIT(0) | HELD_BIT(2) | HELD_BIT(EARLIER))
#define SERVES (!is_holding && !is_resumed)
#ifdef BUG_RETURN_WHOLE_SHARD
#define IS_RETURNED(row) true
#else
#define IS_RETURNED(row) (number[row] == TRY && !CONTAINS(logged, row))
#endif
#ifdef BUG_RETURN_WHILE_PINNED
#define MAY_RETURN true
#else
#define MAY_RETURN (pinned_rows == 0)
#endif
#ifdef BUG_ACCEPT_LATE_TRY
#define IS_TRY_NEW (last_request != TRY)
#else
#define IS_TRY_NEW (last_request < TRY)
#endif

inline run_try() {
	last_request = TRY; number[0] = TRY; granted_count = 1;
	WHEN(other == absent, number[2] = TRY; granted_count = 2);
#ifdef BUG_UPGRADE_IN_TRY
	WHEN(granted_count == 2 && upgrades_earlier_row, is_upgraded = true);
#endif
}

inline run_return() {
	last_request = RETURN;
	for (row : 0 .. 3) {
		WHEN(number[row] != 0 && IS_RETURNED(row), REACH(single_row_returned); REQUIRE(P1, !CONTAINS(pinned_rows, row)); number[row] = 0)
	}
#ifndef BUG_KEEP_FENCED_RETURN
	WHEN(is_fenced, REACH(fence_narrowed); fenced_rows = HELD_ROWS);
#endif
}

/* The log has the fence and the prepare. A successor restores their rows without checking for conflicts. */
inline lose_leader() {
	REQUIRE(P6, !(CONTAINS(fenced_rows, 2) && other == prepared));
	epoch = 2; has_txn = false; last_request = 0; pinned_rows = 0; is_holding = false; is_upgraded = false;
	number[0] = 0; number[2] = 0; number[EARLIER] = 0;
	WHEN(other == holding, other = absent)
}

active proctype run_call() {
	number[EARLIER] = 1;
	if :: upgrades_earlier_row = true :: skip fi;
end:	do
	:: ACTION(SERVES && epoch == 1 && has_txn && IS_TRY_NEW, run_try())
	:: ACTION(state == trying && !is_try_answered && granted_count > 0, is_try_answered = true; try_reply = granted_count)
	/* A grant of an ended epoch counts as a conflict. */
	:: ACTION(known_epoch < epoch, known_epoch = epoch; is_claim_sent = true;
		WHEN(state == trying, is_try_answered = true; try_reply = 0))
	:: ACTION(state == trying && is_try_answered,
		WHEN(try_reply > 0, INSERT(logged, 0)); is_return_sent = (try_reply == 2); state = (is_return_sent -> returning : waiting))
	:: ACTION(SERVES && is_return_sent && has_txn && last_request < RETURN && known_epoch == epoch && MAY_RETURN, run_return())
	:: ACTION(SERVES && is_return_sent && has_txn && last_request < RETURN && known_epoch == epoch && !MAY_RETURN, REACH(return_deferred))
	:: ACTION(state == returning && (last_request == RETURN || !has_txn && is_fenced), state = waiting)
	/* Restored grants are numbered from 1, so row 0 gets the number of the try. A fenced transaction is revoked. */
	:: ACTION(SERVES && is_claim_sent && !has_txn && !is_fenced, has_txn = true; number[EARLIER] = 1;
		WHEN(CONTAINS(logged, 0), REACH(kept_row_reclaimed); number[0] = 2))
	:: ACTION(state == waiting && has_txn && known_epoch == epoch && !is_resumed,
		REQUIRE(P6, IS_SUBSET(logged, HELD_ROWS)); REQUIRE(P9, HELD_ROWS == logged && !is_upgraded))

	:: ACTION(SERVES && other == absent && number[2] == 0 && !(CONTAINS(fenced_rows, 2) && !has_txn), other = holding)
	:: ACTION(other == holding, other = prepared)
	:: ACTION(other != absent, other = absent)
	/* The fence and the pin belong to the resolution of an earlier wait, which the transaction has survived. */
	:: ACTION(has_txn && !is_fenced, is_fenced = true; fenced_rows = HELD_ROWS)
	:: ACTION(has_txn && pinned_rows == 0, pinned_rows = HELD_ROWS)
	:: ACTION(pinned_rows != 0, pinned_rows = 0)
	:: ACTION(true, is_holding = !is_holding)
	:: ACTION(epoch == 1, lose_leader())
	/* A move waits for the pins, and keeps the numbers. */
	:: ACTION(move_count == 0 && pinned_rows == 0, move_count++;
#ifdef BUG_MOVE_WITHOUT_NUMBERS
		WHEN(number[2] != 0, number[2] = 1)
#else
		skip
#endif
	)
	/* The new owner has the client's grants, and repeats the call key by key. Only its messages count. */
	:: ACTION(has_txn && !is_resumed && !is_holding, is_resumed = true; state = ended; REQUIRE(P6, number[EARLIER] != 0))
	od
}
