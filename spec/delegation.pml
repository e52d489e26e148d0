/*
 * A pipelined call delegates its last add, and its primary may stage the commit with the grant. A reader then
 * gets the row. Messages are late, repeated or reordered. The call meets a cancel, a deadlock, a snapshot's hold,
 * a suspension, a resume, a move and a failover. A staged commit is ordered, and only a fault may abort it.
 */
#include "common.h"

/* The coordinator. Each message has a serial. */
mtype = { locking, withdrawing, suspended, committing, failed };
mtype state = locking;
bool is_pending = true, is_ordered, is_held, has_hold_question, has_excluded_call, has_suspension, was_held, was_renewed;
byte serial = 1, recall_serial, withdrawal_serial, known_epoch = 1;
/* The serials of the copies of the request in known_epoch, and of those that have the delegation. */
byte copies = BIT(1), delegated_copies = BIT(1);

/* The primary. */
mtype = { absent, waiting, holding, staged, ended, committed };
mtype phase = absent;
byte epoch = 1, highest_serial, move_count;
bool has_delegation, is_refused, has_fault, has_read_only_grant, was_read_overwritten;
/* Replies, which may be delivered any number of times. */
bool has_grant_reply, has_staged_reply, has_failure_reply;
byte recall_replies;

#define IS_CURRENT (known_epoch == epoch)
#define HAS_LOCK_CALL (state == locking || state == withdrawing || state == suspended)
#ifdef BUG_ACCEPT_LATE_DELEGATION
#define IS_FRESH(copy) true
#else
#define IS_FRESH(copy) (copy > highest_serial)
#endif
#ifdef BUG_HOLD_WITHOUT_RECALL
#define MAY_ANSWER_HOLD true
#else
#define MAY_ANSWER_HOLD (!is_pending)
#endif
#ifdef BUG_SUSPEND_WITHOUT_RECALL
#define MAY_SUSPEND true
#else
#define MAY_SUSPEND (!is_pending)
#endif
#ifdef BUG_STAGE_READ_ROW
#define MAY_STAGE (has_delegation && !is_refused)
#else
#define MAY_STAGE (has_delegation && !is_refused && !has_read_only_grant)
#endif
#ifdef BUG_WITHDRAW_STAGED
#define KEEPS_STAGED false
#else
#define KEEPS_STAGED true
#endif

inline fail_call() {
	REQUIRE(P9, phase != staged || has_fault); state = failed; is_pending = false; recall_serial = 0
}

inline send_request() {
	serial++; INSERT(copies, serial);
	WHEN(!is_held && recall_serial == 0 && state == locking, INSERT(delegated_copies, serial); is_pending = true)
}

inline start_recall() { WHEN(is_pending && recall_serial == 0, serial++; recall_serial = serial) }

#define RECEIVE_COPY(copy) \
	:: ACTION(IS_CURRENT && CONTAINS(copies, copy) && (phase == absent || phase == waiting), \
		WHEN(CONTAINS(delegated_copies, copy) && IS_FRESH(copy), has_delegation = true); \
		phase = waiting; highest_serial = MAX(highest_serial, copy))

active proctype run_call() {
	if :: has_read_only_grant = true :: skip fi;
end:	do
	RECEIVE_COPY(1)
	RECEIVE_COPY(2)
	RECEIVE_COPY(3)
	RECEIVE_COPY(4)
	RECEIVE_COPY(5)
	RECEIVE_COPY(6)
	:: ACTION(phase == waiting, phase = holding; has_delegation = false; has_grant_reply = true)
	:: ACTION(phase == waiting && MAY_STAGE,
		REQUIRE(P5, !has_excluded_call); REQUIRE(P9, state != suspended && (state != failed || has_fault));
		WHEN(was_renewed, REACH(renewed_delegation_staged)); phase = staged; has_staged_reply = true)
	:: ACTION(phase == staged && has_read_only_grant, was_read_overwritten = true)
	/* A victim, or a lock timeout. A pin defers both a withdrawal and the staging. */
	:: ACTION(phase == waiting, phase = ended; has_failure_reply = true)
	:: ACTION(IS_CURRENT && recall_serial != 0, highest_serial = MAX(highest_serial, recall_serial);
		WHEN(phase != staged, has_delegation = false; INSERT(recall_replies, recall_serial)))
	:: ACTION(IS_CURRENT && withdrawal_serial != 0 && !(phase == staged && KEEPS_STAGED) && phase != committed,
		highest_serial = MAX(highest_serial, withdrawal_serial); has_delegation = false; has_failure_reply = true)
	/* A resume has the primary refuse the first owner, unless that has staged the commit. */
	:: ACTION(!is_refused && phase != staged && phase != committed, is_refused = true)
	:: ACTION(move_count == 0 && phase != staged, move_count++; has_delegation = false)
	:: ACTION(epoch == 1 && phase != committed, epoch = 2; has_fault = true; phase = absent; has_delegation = false; highest_serial = 0)

	:: ACTION(state == locking, state = withdrawing; serial++; withdrawal_serial = serial)
	:: ACTION(!was_held && !is_ordered, was_held = true; is_held = true; has_hold_question = true; start_recall())
	:: ACTION(has_hold_question && MAY_ANSWER_HOLD, has_hold_question = false; has_excluded_call = !is_ordered;
		REQUIRE(P5, is_ordered || phase != staged || state == failed))
	:: ACTION(is_held, is_held = false; has_hold_question = false; has_excluded_call = false;
		WHEN(state == locking && !is_pending, was_renewed = true; send_request()))
	:: ACTION(!has_suspension && state == locking && !was_held, has_suspension = true; start_recall())
	:: ACTION(has_suspension && state == locking && MAY_SUSPEND, REQUIRE(P9, phase != staged); state = suspended)
	:: ACTION(recall_serial != 0 && CONTAINS(recall_replies, recall_serial) && !has_suspension, is_pending = false; recall_serial = 0)
	:: ACTION(recall_serial != 0 && CONTAINS(recall_replies, recall_serial) && has_suspension,
		is_pending = false; recall_serial = 0; WHEN(state == locking, state = suspended))
	:: ACTION(HAS_LOCK_CALL && has_failure_reply, fail_call())
	:: ACTION(HAS_LOCK_CALL && state != suspended && has_grant_reply, is_pending = false; recall_serial = 0;
		if :: state == withdrawing -> fail_call() :: else -> state = committing fi)
	:: ACTION(HAS_LOCK_CALL && has_staged_reply && is_pending,
		WHEN(state == withdrawing, REACH(cancel_followed_staging)); is_pending = false; recall_serial = 0; is_ordered = true; state = committing)
	:: ACTION(state == committing && !is_held, is_ordered = true)
	:: ACTION(state == committing && is_ordered && (phase == staged || phase == holding && !is_refused), phase = committed)
	/* The request gets a new number, so no reply of the ended epoch counts. The claim restores the earlier grants. */
	:: ACTION(!IS_CURRENT && state == locking && !has_suspension, known_epoch = epoch; REQUIRE(P5, !was_read_overwritten);
		is_pending = false; recall_serial = 0; copies = 0; delegated_copies = 0; recall_replies = 0;
		has_grant_reply = false; has_staged_reply = false; has_failure_reply = false; send_request())
	od
}
