/*
 * A read-only vote of a leader whose clock may hide a pause of any length, so that its lease proves nothing.
 * The old leader and two followers are voters. A follower can elect the other, which then overwrites the row.
 * Heartbeats and their answers may be lost, late or repeated. Times are only compared, so two rounds stand for all.
 */
#include "common.h"

bool is_leading = true, is_overwritten, is_requested, is_waiting, has_voted;
/* has_new_term[i] is set once follower i has voted for, or become, the successor. */
bool has_new_term[2];
/* Sets of rounds. Round 0 is sent before the request arrives, and round 1 afterwards. */
byte sent_rounds, answered_rounds[2], received_rounds;
/* For the property only: the row had been overwritten when the vote was requested. */
bool is_read_stale;

#if defined(BUG_VOTE_UNDER_LEASE)
#define IS_CONFIRMED true
#elif defined(BUG_COUNT_EARLIER_HEARTBEAT)
#define IS_CONFIRMED (received_rounds != 0)
#elif defined(BUG_CONFIRM_AT_STEP_DOWN)
#define IS_CONFIRMED (CONTAINS(received_rounds, 1) || !is_leading)
#else
#define IS_CONFIRMED CONTAINS(received_rounds, 1)
#endif

#define HEARTBEAT_ACTIONS(follower, round) \
	:: ACTION(CONTAINS(sent_rounds, round) && !has_new_term[follower], INSERT(answered_rounds[follower], round)) \
	:: ACTION(CONTAINS(answered_rounds[follower], round) && is_leading, INSERT(received_rounds, round))

#define FOLLOWER_ACTIONS(follower) HEARTBEAT_ACTIONS(follower, 0) HEARTBEAT_ACTIONS(follower, 1) \
	:: ACTION(!has_new_term[follower], has_new_term[follower] = true)

active proctype run_shard() {
end:	do
	FOLLOWER_ACTIONS(0)
	FOLLOWER_ACTIONS(1)
	:: ACTION(is_leading, INSERT(sent_rounds, is_requested))
	/* The old leader's own vote for the successor follows its step-down. */
	:: ACTION(has_new_term[0] + has_new_term[1] + !is_leading >= 2, is_overwritten = true)
	:: ACTION(is_leading && !is_requested, is_requested = true; is_waiting = true; is_read_stale = is_overwritten)
	/* A waiter that is left unconfirmed is dropped. Its coordinator asks the successor. */
	:: ACTION(is_leading, is_leading = false)
	:: ACTION(is_waiting && IS_CONFIRMED, is_waiting = false; has_voted = true; REQUIRE(P5, !is_read_stale);
		WHEN(is_overwritten, REACH(vote_after_later_write)))
	od
}
