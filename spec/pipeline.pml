/*
 * One pipelined transaction. It prepares a participant, and only then asks its primary for the last lock. The
 * primary may thus be asked for the outcome of a transaction that it has not seen, and that can still arrive.
 * With INTERACTIVE, the transaction locks first and prepares afterwards. A lookup can precede its locks too.
 */
#include "common.h"

mtype = { absent, waiting, holding, prepared, proposed, committed, aborted };
mtype participant = holding, primary = absent;
/* The participant suspects the coordinator, or the client has lost the reply. The coordinator may still run. */
bool has_fault;
bool is_victim, is_refusal_proposed, is_refused, was_denied;
byte leader_losses;

#ifdef BUG_PRESUME_WITH_LIVE_COORDINATOR
#define IS_QUERIED (has_fault || participant == prepared)
#else
#define IS_QUERIED has_fault
#endif
#ifdef BUG_DENY_BEFORE_REFUSAL
#define MAY_DENY (is_refused || is_refusal_proposed)
#else
#define MAY_DENY is_refused
#endif
#ifdef INTERACTIVE
#define MAY_PREPARE (primary == holding)
#define MAY_LOCK true
#else
#define MAY_PREPARE true
#define MAY_LOCK (participant != holding)
#endif
#ifdef BUG_COMMIT_REFUSED
#define MAY_COMMIT true
#else
#define MAY_COMMIT (!is_refused)
#endif

active proctype run_transaction() {
end:	do
	:: ACTION(!has_fault, has_fault = true)
	:: ACTION(participant == holding && MAY_PREPARE, participant = prepared)
	:: ACTION(MAY_LOCK && primary == absent && !is_victim, primary = waiting)
	:: ACTION(primary == waiting, primary = holding)
	:: ACTION(primary == waiting, primary = absent; is_victim = true)
	:: ACTION(is_victim && participant == prepared, REACH(prepared_victim_released); participant = aborted)
	:: ACTION(primary == holding && participant != holding && MAY_COMMIT, primary = proposed)
	:: ACTION(primary == holding && !MAY_COMMIT, REACH(late_commit_refused); REQUIRE(P9, has_fault); primary = aborted)
	/* Commands are applied in order, and a refusal is proposed only while the transaction is absent. */
	:: ACTION(primary == proposed && !is_refusal_proposed,
		REQUIRE(P5, !was_denied && participant == prepared); primary = committed)
	:: ACTION(primary == committed && participant == prepared, participant = committed)
	:: ACTION(IS_QUERIED && primary == absent && !is_refused, is_refusal_proposed = true)
	:: ACTION(is_refusal_proposed, is_refusal_proposed = false; is_refused = true)
	:: ACTION(IS_QUERIED && (primary == absent || primary == aborted) && MAY_DENY, was_denied = true)
	:: ACTION(was_denied && participant == prepared, participant = aborted)
	:: ACTION(leader_losses < 2,
		leader_losses++; has_fault = true; is_refusal_proposed = false;
		WHEN(primary != committed && primary != aborted, primary = absent))
	od
}
