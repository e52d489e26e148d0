/*
 * The timer arithmetic of pins and leases, with explicit clocks: P1 and P6.
 *
 * A resolver pins one remote edge, in up to two attempts. The edge's leader renews its
 * lease, steps down or hands over, and a successor is elected at any time. One voter is in
 * the quorums of both; it can restart, and its vote says how long the lease may still last.
 * Any delay or pause can separate two steps. The clocks of the resolver and of the leader
 * can each lose DRIFT ticks against the other clocks.
 *
 * With EXTENSION, the leader can also lengthen its lease by that many ticks and shorten it
 * again, through a log entry that the successor finds if the voter stored it before its vote.
 *
 * With MIXED_TIMERS, the voter and the successors are configured with SHORT_LEASE. The vote carries
 * only the age of the last renewal, here as the rest of LEASE, and the log has the leader's duration.
 * The first successor can log its own duration and fail, and a second one then waits for that.
 *
 * With SUSPENSION, the leader can at any time withhold heartbeats and entries from the voter, which still counts as responsive.
 * A cut in either direction loses a heartbeat or its answer, and a relay delivers it late. A demotion puts another voter into
 * both quorums, which has not seen the earlier heartbeats.
 */
#include "common.h"

#ifdef EXTENSION
#define LEASE 4
#define PIN (2 + EXTENSION)
#else
#define EXTENSION 0
#define LEASE 7
#define PIN 4
#endif
#define SHORT_LEASE 2
#ifdef BUG_WAIT_FOR_OWN_LEASE
#define AWAITED_LEASE SHORT_LEASE
#else
#define AWAITED_LEASE logged_lease
#endif
#ifdef BUG_LOWER_LEASE_BEFORE_WAIT
#define CAN_LOWER_LEASE is_successor_elected
#else
#define CAN_LOWER_LEASE is_successor_open
#endif
#define DRIFT 1
#ifdef BUG_NO_DRIFT_MARGIN
#define MARGIN 0
#else
#define MARGIN DRIFT
#endif
#if defined(BUG_NO_LEASE_WAIT)
#define LEASE_WAIT 0
#elif defined(BUG_IGNORE_EXTENSION)
#define LEASE_WAIT reported_remainder
#else
#define LEASE_WAIT MAX(reported_remainder + AWAITED_LEASE + stored_extension - LEASE, 0)
#endif
#if defined(BUG_USE_PROPOSED_EXTENSION)
#define USABLE_EXTENSION proposed_extension
#elif defined(BUG_USE_APPLIED_EXTENSION)
#define USABLE_EXTENSION applied_extension
#else
#define USABLE_EXTENSION MIN(proposed_extension, applied_extension)
#endif
#define LEASE_REMAINING(extension) (longest_lease_remaining - EXTENSION + (extension))
#ifdef BUG_SHORTEN_WHILE_PINNED
#define CAN_SHORTEN true
#else
#define CAN_SHORTEN (!IS_PINNED || pin_remaining[0] <= LEASE_REMAINING(0) && pin_remaining[1] <= LEASE_REMAINING(0))
#endif
#ifdef BUG_RESTART_FORGETS_LEASE
#define REMAINDER_AFTER_RESTART 0
#else
#define REMAINDER_AFTER_RESTART LEASE
#endif
#ifdef BUG_REMAINDER_FROM_PRE_VOTE
#define CAN_ACKNOWLEDGE (!is_successor_elected)
#else
#define CAN_ACKNOWLEDGE (!has_voted)
#endif

#ifdef BUG_DEMOTE_WITHOUT_ENTRY
#define CAN_DEMOTE true
#else
#define CAN_DEMOTE (!is_suspended)
#endif

#define COUNT_DOWN(timer) timer = (timer > 0 -> timer - 1 : 0)
#define COUNT_UP(age) age = MIN(age + 1, LEASE + EXTENSION)

/* Resolver. */
byte attempt_count;
byte attempt_age;
byte promised_duration; /* from the current attempt's acknowledgment; 0 before it arrives */
byte resolver_lost_ticks;

/* Network: the duration in each attempt's acknowledgment; 0 if none was sent. */
byte acknowledged_duration[2];

/* Leader. */
mtype = { IDLE, SENT, ACKNOWLEDGED };
mtype heartbeat = IDLE;
byte heartbeat_age;
byte longest_lease_remaining; /* with the whole EXTENSION */
byte proposed_extension, applied_extension;
byte pin_remaining[2];
byte leader_lost_ticks;
bool is_table_open = true;
bool has_edge = true;
bool is_handed_over;
bool is_suspended;

/* Voter. */
byte voter_remainder;
bool has_voted;
byte reported_remainder;
byte stored_extension;
byte logged_lease = LEASE;

/* Successor. Once its table is open, the edge is lost or can end at any time. */
bool is_successor_elected;
byte wait_remaining;
bool is_successor_open;

#define IS_PINNED (pin_remaining[0] > 0 || pin_remaining[1] > 0)
#define IS_SERVING (is_table_open && LEASE_REMAINING(USABLE_EXTENSION) > 0)
#ifdef BUG_CLOSE_WHILE_PINNED
#define CAN_CLOSE is_table_open
#else
#define CAN_CLOSE (is_table_open && !IS_PINNED)
#endif

inline advance_time(is_resolver_ticking, is_leader_ticking) {
	if
	:: is_resolver_ticking -> WHEN(attempt_count > 0, COUNT_UP(attempt_age))
	:: else -> resolver_lost_ticks++
	fi;
	if
	:: is_leader_ticking ->
		WHEN(heartbeat != IDLE, COUNT_UP(heartbeat_age));
		COUNT_DOWN(longest_lease_remaining);
		COUNT_DOWN(pin_remaining[0]);
		COUNT_DOWN(pin_remaining[1])
	:: else -> leader_lost_ticks++
	fi;
	COUNT_DOWN(voter_remainder);
	COUNT_DOWN(wait_remaining)
}

inline renew_lease() {
#ifdef BUG_LEASE_FROM_RECEIPT
	heartbeat_age = 0;
#endif
	WHEN(LEASE + EXTENSION - MARGIN - heartbeat_age > longest_lease_remaining,
		longest_lease_remaining = LEASE + EXTENSION - MARGIN - heartbeat_age;
		WHEN(is_successor_elected, REACH(lease_renewed_after_election)));
	heartbeat = IDLE;
	heartbeat_age = 0
}

#define CAN_PIN(attempt) (attempt_count > attempt && acknowledged_duration[attempt] == 0 && IS_SERVING && has_edge)

inline pin_edge(attempt) {
	pin_remaining[attempt] = PIN;
#ifndef BUG_PIN_BEYOND_LEASE
	WHEN(pin_remaining[attempt] > LEASE_REMAINING(USABLE_EXTENSION),
		pin_remaining[attempt] = LEASE_REMAINING(USABLE_EXTENSION); REACH(pin_shortened_by_lease));
#endif
	acknowledged_duration[attempt] = pin_remaining[attempt]
}

inline receive_acknowledgment() {
#ifdef BUG_PIN_FROM_RECEIPT
	attempt_age = 0;
#endif
	promised_duration = acknowledged_duration[attempt_count - 1]
}

active proctype run_clocks() {
	do
	:: ACTION(true, advance_time(true, true))
	:: ACTION(resolver_lost_ticks < DRIFT, advance_time(false, true))
	:: ACTION(leader_lost_ticks < DRIFT, advance_time(true, false))
	:: ACTION(resolver_lost_ticks < DRIFT && leader_lost_ticks < DRIFT, advance_time(false, false))
	od
}

active proctype run_resolver() {
	do
	:: ACTION(attempt_count < 2, attempt_count++; attempt_age = 0; promised_duration = 0)
	:: ACTION(attempt_count > 0 && promised_duration == 0 && acknowledged_duration[attempt_count - 1] > 0,
		receive_acknowledgment())
	/* The decision. */
	:: ACTION(attempt_age + MARGIN < promised_duration,
		REQUIRE(P1, has_edge && !is_successor_open);
		WHEN(is_successor_elected, REACH(abort_under_deposed_leader));
		WHEN(is_successor_elected && is_suspended, REACH(abort_during_suspension));
		WHEN(attempt_count == 2 && pin_remaining[0] == 0 && acknowledged_duration[0] > 0, REACH(abort_after_expired_pin)))
	od
}

active proctype run_leader() {
	do
	:: ACTION(heartbeat == IDLE && is_table_open && !is_suspended, heartbeat = SENT)
	:: ACTION(heartbeat == ACKNOWLEDGED, renew_lease())
	:: ACTION(CAN_PIN(0), pin_edge(0))
	:: ACTION(CAN_PIN(1), pin_edge(1))
#if EXTENSION > 0
	:: ACTION(is_table_open && proposed_extension == 0 && applied_extension == 0, proposed_extension = EXTENSION)
	:: ACTION(is_table_open && proposed_extension > 0 && applied_extension > 0 && CAN_SHORTEN,
		proposed_extension = 0; WHEN(IS_PINNED, REACH(lease_shortened_during_short_pin)))
	:: ACTION(applied_extension != stored_extension, applied_extension = stored_extension)
#endif
#ifdef SUSPENSION
	:: ACTION(is_table_open, is_suspended = !is_suspended)
	:: ACTION(heartbeat != IDLE, heartbeat = IDLE; heartbeat_age = 0)
#ifdef BUG_RENEW_WHILE_SUSPENDED
	:: ACTION(heartbeat == IDLE && is_suspended, renew_lease())
#endif
#endif
	/* A withdrawal or release; a step-down; a handover. */
	:: ACTION(is_table_open && !IS_PINNED, has_edge = false)
	:: ACTION(CAN_CLOSE, is_table_open = false; has_edge = false)
	:: ACTION(CAN_CLOSE && !is_successor_elected, is_table_open = false; is_handed_over = true)
	od
}

active proctype run_voter() {
end:
	do
	:: ACTION(heartbeat == SENT && CAN_ACKNOWLEDGE, heartbeat = ACKNOWLEDGED; voter_remainder = LEASE)
#if EXTENSION > 0
	:: ACTION(!has_voted && !is_suspended, stored_extension = proposed_extension)
#endif
#ifdef SUSPENSION
	/* The entry of a demotion counts as a renewal on the other voter. */
	:: ACTION(!has_voted && CAN_DEMOTE, voter_remainder = (is_suspended -> 0 : LEASE); WHEN(!is_suspended, stored_extension = proposed_extension))
#endif
	:: ACTION(!has_voted, voter_remainder = REMAINDER_AFTER_RESTART)
	:: ACTION(!has_voted, has_voted = true; reported_remainder = voter_remainder; voter_remainder = 0)
	od
}

#ifdef MIXED_TIMERS
active proctype run_second_successor() {
end:	ACTION(CAN_LOWER_LEASE, logged_lease = SHORT_LEASE; wait_remaining = AWAITED_LEASE; REACH(wait_for_lowered_lease))
}
#endif

active proctype run_successor() {
	ACTION(has_voted,
		is_successor_elected = true;
		wait_remaining = (is_handed_over -> 0 : LEASE_WAIT);
		reported_remainder = 0;
		WHEN(wait_remaining == 0 && is_table_open && acknowledged_duration[0] > 0, REACH(election_without_lease_wait)));
	ACTION(wait_remaining == 0,
		is_successor_open = true;
		WHEN(is_handed_over && longest_lease_remaining > 0, REACH(handover_without_lease_wait));
		WHEN(is_handed_over && is_suspended, REACH(handover_during_suspension)));
	ACTION(true, REQUIRE(P6, !IS_SERVING))
}
