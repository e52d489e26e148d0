/*
 * An operator's cancel of a transaction whose client has no grant, or whose resume gets no answer. Its client may begin
 * the work again under a second ID at any time. One shard records the cancel and receives the repetition, and loses its leader twice.
 * A confirmed cancel and a commit of the work exclude each other (P5).
 */
#include "common.h"

/* The client can name the first ID only if it has reserved that, or received a reply. */
bool knows_id;
bool is_cancel_requested, is_cancel_confirmed, is_sent_again, is_admitted, has_lock, is_committed;
/* The leader's memory, its proposed commands, and the log. A proposed cancel takes effect when it is applied. */
bool is_repeated, is_repetition_proposed, is_repetition_logged, is_cancel_proposed, is_canceled;
byte leader_losses;

#ifdef BUG_IGNORE_PREVIOUS_IDS
#define IS_REFUSED false
#else
#define IS_REFUSED (knows_id && is_canceled)
#endif
#ifdef BUG_CONFIRM_AFTER_REPETITION
#define IS_REPLACED false
#else
#define IS_REPLACED is_repeated
#endif
#ifdef BUG_CONFIRM_UNKNOWN_ID
#define MAY_CONFIRM true
#else
#define MAY_CONFIRM knows_id
#endif
#ifdef BUG_GRANT_UNLOGGED_REPETITION
#define MAY_GRANT true
#else
#define MAY_GRANT (!is_repetition_proposed)
#endif

active proctype run_cancel() {
	if
	:: knows_id = true
	:: skip
	fi;
end:	do
	:: ACTION(!is_cancel_requested, is_cancel_requested = true)
	:: ACTION(is_cancel_requested && !IS_REPLACED && !is_canceled, is_cancel_proposed = true)
	:: ACTION(is_cancel_proposed, is_cancel_proposed = false; is_canceled = true)
	:: ACTION(is_cancel_requested && is_canceled && !IS_REPLACED && MAY_CONFIRM, is_cancel_confirmed = true; REACH(first_call_canceled))
	:: ACTION(!is_sent_again, is_sent_again = true)
	:: ACTION(is_sent_again && !is_admitted && !has_lock && !IS_REFUSED,
		is_admitted = true; WHEN(knows_id, is_repeated = true; is_repetition_proposed = true))
	/* Every later leader lets it reclaim the lock. */
	:: ACTION(is_admitted && MAY_GRANT, has_lock = true)
	:: ACTION(is_repetition_proposed, is_repetition_proposed = false; is_repetition_logged = true)
	/* The commit's entry follows the repetition in the log. */
	:: ACTION(has_lock && !is_repetition_proposed && !is_committed, is_committed = true; REACH(repetition_committed))
	:: ACTION(leader_losses < 2, leader_losses++; is_admitted = false;
		is_repeated = is_repetition_logged; is_repetition_proposed = false; is_cancel_proposed = false)
	:: ACTION(is_cancel_confirmed, REQUIRE(P5, !is_committed))
	od
}
