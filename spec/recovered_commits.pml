/*
 * One transaction on a primary and a participant. The participant is recovered from any earlier state of its log, up to twice.
 * P5: if that state has the prepare, the participant ends as its primary has decided; and no lock of an earlier generation is restored.
 */
#include "common.h"

#define NONE 0
#define PREPARED 1
#define COMMITTED 2
#define ABORTED 3

byte participant, copy; /* the participant's state, and that of a replica that may lag */
bool is_committed, is_refused, has_decision; /* of the primary; the record of the commit outlasts the decision */
bool has_commit_message, has_abort_message, has_acknowledgment, has_query, is_query_after_loss;
bool is_lock_held = true, is_after_loss;
byte recovery_count;
bool has_lost_prepare; /* history */

inline answer_query() {
	has_query = false;
	if
	:: has_decision -> has_commit_message = true
#ifndef BUG_ABORT_FORGOTTEN_COMMIT
	:: !has_decision && is_query_after_loss && is_committed -> has_commit_message = true; REACH(forgotten_commit_is_found)
#endif
	:: else -> is_refused = true; has_abort_message = true
	fi
}

inline recover_participant() {
	recovery_count++;
	has_lost_prepare = has_lost_prepare || participant != NONE && copy == NONE;
	participant = copy;
	is_after_loss = true;
	has_commit_message = has_decision;
	has_abort_message = false;
	has_query = false;
#ifndef BUG_RECLAIM_AFTER_RECOVERY
	is_lock_held = false
#endif
}

active proctype run_shards() {
end:	do
	:: ACTION(participant == NONE && is_lock_held, REQUIRE(P5, !has_lost_prepare); participant = PREPARED)
	:: ACTION(copy != participant, copy = (copy == NONE -> PREPARED : participant))
	:: ACTION(participant == PREPARED && !is_committed && !is_refused, is_committed = true; has_decision = true; has_commit_message = true)
	:: ACTION(has_commit_message, WHEN(participant == PREPARED, participant = COMMITTED); has_commit_message = false; has_acknowledgment = true)
	:: ACTION(has_acknowledgment, has_acknowledgment = false; has_decision = false)
	:: ACTION(participant == PREPARED && !has_query, has_query = true; is_query_after_loss = is_after_loss)
	:: ACTION(has_query, answer_query())
	:: ACTION(has_abort_message && participant == PREPARED, participant = ABORTED; REQUIRE(P5, !is_committed))
	:: ACTION(recovery_count < 2, recover_participant())
	od
}
