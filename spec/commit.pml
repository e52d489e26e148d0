/*
 * The commit of one transaction: P5, and P1, P9 and liveness under late and repeated messages.
 *
 * The transaction writes on PRIMARY and WRITER, and only reads on READER. It starts with its locks on two
 * of them, and requests the third on LAST. A message stays in the network, to arrive at any leader,
 * any number of times. A step that would change nothing is disabled, so that final states exist.
 */
#include "common.h"

#define PRIMARY 0
#define WRITER 1
#define READER 2
#ifndef LAST
#define LAST READER
#endif
#ifndef FAULTS
#define FAULTS 3
#endif

/* The serials of the lock request, of its repetition, and of all later messages. */
#define FIRST_SERIAL 1
#define REPEATED_SERIAL 2
#define FINAL_SERIAL 3

mtype = {
	LOCKING, PREPARING, DECIDING, ENDED, CRASHED, /* the coordinator */
	ABSENT, IDLE, PROPOSED, PREPARED,             /* the transaction on a shard */
	RELEASED,                                     /* still in the table, without its locks */
	NONE, COMMIT, ABORT                           /* WRITER's unapplied command */
};

mtype coordinator = LOCKING;
byte presented_token = 1; /* in the commit request to LAST */

/* Lock tables. */
mtype phase[3] = IDLE;
byte last_token;      /* on LAST */
byte highest_serial;  /* on LAST */
byte revoked_token;   /* on READER */
byte new_epoch_shards;
mtype unapplied = NONE;

/* Replicated state. */
bool is_committed, has_decision, has_prepare, is_applied;

/* Messages that have been sent. */
byte lock_requests = BIT(FIRST_SERIAL); /* by serial */
byte grants;                            /* by token */
byte commit_requests, positive_replies, negative_replies; /* by shard */
bool is_release_sent, is_query_sent, is_abort_sent, is_acknowledged;

/* History variables. */
byte fault_count;
bool has_unplanned_fault;
bool is_abort_reported;
bool is_read_stale; /* another transaction could write a row between its read and this one's commit */

#define TOKEN(shard) ((shard) == LAST -> last_token : 1)
#define PRESENTED_TOKEN(shard) ((shard) == LAST -> presented_token : 1)
#define CAN_CONTINUE (phase[shard] == IDLE && TOKEN(shard) == PRESENTED_TOKEN(shard))
#define HAS_NO_PROPOSAL(shard) (phase[shard] == IDLE || phase[shard] == RELEASED)
#define HAS_NO_LOCKS(shard) (phase[shard] == ABSENT || phase[shard] == RELEASED)

#ifdef BUG_NO_SERIALS
#define IS_NEW(serial) true
#else
#define IS_NEW(serial) (serial > highest_serial)
#endif

/* READER has no record of its vote. It infers that only its coordinator can have ended the transaction. */
#if defined(BUG_NO_REPEATED_VOTE)
#define IS_TOKEN_INTACT false
#elif defined(BUG_VOTE_FOR_OLD_EPOCH)
#define IS_TOKEN_INTACT (PRESENTED_TOKEN(READER) > revoked_token)
#elif defined(BUG_VOTE_FOR_REVOKED)
#define IS_TOKEN_INTACT (!CONTAINS(new_epoch_shards, READER))
#else
#define IS_TOKEN_INTACT (!CONTAINS(new_epoch_shards, READER) && PRESENTED_TOKEN(READER) > revoked_token)
#endif
#define IS_REPLY_POSITIVE (shard == PRIMARY && is_committed || shard == WRITER && phase[WRITER] == PREPARED \
	|| shard == READER && phase[READER] == ABSENT && IS_TOKEN_INTACT)
#define CAN_REPLY (CONTAINS(commit_requests, shard) && !CAN_CONTINUE && phase[shard] != PROPOSED)

#ifdef BUG_ABORT_WHILE_LOCKED
#define CAN_PRESUME_ABORT true
#else
#define CAN_PRESUME_ABORT HAS_NO_LOCKS(PRIMARY)
#endif

#ifdef BUG_ACKNOWLEDGE_UNAPPLIED
#define CAN_ACKNOWLEDGE true
#else
#define CAN_ACKNOWLEDGE (unapplied != COMMIT)
#endif

#ifdef BUG_ANSWER_WHILE_PROPOSED
#define CAN_ANSWER_LOOKUP true
#else
#define CAN_ANSWER_LOOKUP (phase[PRIMARY] != PROPOSED)
#endif

/* A leader that was deposed during a hidden pause has never seen the transaction. No quorum confirms its leadership. */
#ifdef BUG_UNCONFIRMED_ACKNOWLEDGMENT
#define MAY_STALE_LEADER_ACKNOWLEDGE true
#else
#define MAY_STALE_LEADER_ACKNOWLEDGE false
#endif
#ifdef BUG_UNCONFIRMED_DENIAL
#define MAY_STALE_LEADER_DENY true
#else
#define MAY_STALE_LEADER_DENY false
#endif

inline observe_final_serial(shard) { WHEN(shard == LAST, highest_serial = FINAL_SERIAL) }

/* Ends the locks without a commit. READER's have served their purpose once the commit has begun. */
inline lose_locks(shard, next_phase) {
	WHEN(!HAS_NO_LOCKS(shard) && (shard != LAST || coordinator != LOCKING && last_token == presented_token)
			&& (shard != READER || coordinator == LOCKING),
		is_read_stale = true);
	phase[shard] = next_phase
}

inline revoke(shard) {
	WHEN(shard == READER, revoked_token = TOKEN(READER));
	lose_locks(shard, ABSENT)
}

inline abort_prepared() {
	has_prepare = true; /* a proposed prepare precedes the abort in the log */
	unapplied = ABORT;
	lose_locks(WRITER, ABSENT)
}

inline fail_transaction() {
	coordinator = ENDED;
	is_release_sent = true;
	is_abort_reported = true
}

inline start_commit(token) {
	WHEN(token != last_token || HAS_NO_LOCKS(LAST), is_read_stale = true);
	presented_token = token;
	coordinator = PREPARING;
	commit_requests = BIT(WRITER) | BIT(READER)
}

proctype run_coordinator() {
end:	do
	:: ACTION(coordinator == LOCKING && !CONTAINS(lock_requests, REPEATED_SERIAL), INSERT(lock_requests, REPEATED_SERIAL))
	:: ACTION(coordinator == LOCKING && CONTAINS(grants, 1), start_commit(1))
	:: ACTION(coordinator == LOCKING && CONTAINS(grants, 2), start_commit(2))
	:: ACTION(coordinator == LOCKING && CONTAINS(new_epoch_shards, LAST), fail_transaction())
	:: ACTION(coordinator == PREPARING && IS_SUBSET(commit_requests, positive_replies),
		coordinator = DECIDING; INSERT(commit_requests, PRIMARY))
	:: ACTION(coordinator == PREPARING && negative_replies != 0, fail_transaction())
	:: ACTION(coordinator == DECIDING && CONTAINS(negative_replies, PRIMARY), fail_transaction())
	:: ACTION(coordinator == DECIDING && CONTAINS(positive_replies, PRIMARY), REQUIRE(P5, is_committed); coordinator = ENDED)
	od
}

proctype run_lock_request(byte serial) {
end:	do
	:: ACTION(CONTAINS(lock_requests, serial) && !CONTAINS(new_epoch_shards, LAST) && phase[LAST] == ABSENT
			&& IS_NEW(serial) && last_token < 2,
		/* The request could be queued, and close a cycle through a transaction that waits for nothing. */
		REQUIRE(P1, !CONTAINS(positive_replies, LAST));
		highest_serial = MAX(highest_serial, serial);
		last_token++;
		phase[LAST] = IDLE;
		INSERT(grants, last_token))
#ifdef BUG_RELEASE_COMMITTING_VICTIM
	:: ACTION(last_token > presented_token && phase[PRIMARY] == PROPOSED && !is_read_stale, lose_locks(PRIMARY, PROPOSED))
#endif
	od
}

proctype run_shard(byte shard) {
end:	do
	:: ACTION(CONTAINS(commit_requests, shard) && CAN_CONTINUE,
		observe_final_serial(shard);
		phase[shard] = (shard == READER -> ABSENT : PROPOSED);
		WHEN(shard == READER, INSERT(positive_replies, READER)))
	:: ACTION(CAN_REPLY && IS_REPLY_POSITIVE && !CONTAINS(positive_replies, shard),
		observe_final_serial(shard); INSERT(positive_replies, shard))
	:: ACTION(CAN_REPLY && !IS_REPLY_POSITIVE && !CONTAINS(negative_replies, shard),
		WHEN(shard == READER && CONTAINS(positive_replies, READER), REACH(read_only_vote_lost_with_its_epoch));
		observe_final_serial(shard); INSERT(negative_replies, shard))
	/* A release, or the answer to a liveness query. */
	:: ACTION(coordinator == ENDED && HAS_NO_PROPOSAL(shard), observe_final_serial(shard); lose_locks(shard, ABSENT))
	:: ACTION(coordinator == CRASHED && HAS_NO_PROPOSAL(shard), revoke(shard))
	/* The retention of an expired transaction ends. */
	:: ACTION(phase[shard] == RELEASED, revoke(shard))
	od
}

proctype run_primary() {
end:	do
	:: ACTION(phase[PRIMARY] == PROPOSED,
		WHEN(coordinator == CRASHED, REACH(commit_without_coordinator));
		REQUIRE(P5, !is_committed);
		is_committed = true; has_decision = true; phase[PRIMARY] = ABSENT)
	:: ACTION(has_decision && is_acknowledged, has_decision = false)
	:: ACTION(is_query_sent && !has_decision && CAN_PRESUME_ABORT && !is_abort_sent,
		WHEN(is_committed, REACH(late_query_after_forgotten_decision));
		is_abort_sent = true)
	od
}

proctype run_writer() {
end:	do
	:: ACTION(phase[WRITER] == PROPOSED, has_prepare = true; phase[WRITER] = PREPARED)
	:: ACTION(phase[WRITER] == PREPARED && !is_query_sent, is_query_sent = true)
	:: ACTION(phase[WRITER] == PREPARED && is_committed, unapplied = COMMIT; phase[WRITER] = ABSENT)
	:: ACTION(phase[WRITER] == PREPARED && is_abort_sent, abort_prepared())
	:: ACTION((phase[WRITER] == PROPOSED || phase[WRITER] == PREPARED) && is_release_sent,
		observe_final_serial(WRITER); abort_prepared())
	:: ACTION(unapplied != NONE, is_applied = (unapplied == COMMIT); has_prepare = false; unapplied = NONE)
	:: ACTION(is_committed && phase[WRITER] != PREPARED && CAN_ACKNOWLEDGE && !is_acknowledged, is_acknowledged = true)
	od
}

#define FAULT(guard, statements) ACTION(fault_count < FAULTS && (guard), fault_count++; has_unplanned_fault = true; statements)

inline clear_watermarks(shard) {
	WHEN(shard == LAST, highest_serial = 0);
	WHEN(shard == READER, revoked_token = 0)
}

/* Unapplied commands are lost. One that survives has the effect of being applied before the loss. */
inline lose_leader(shard) {
	INSERT(new_epoch_shards, shard);
	clear_watermarks(shard);
	if
	:: shard == WRITER && has_prepare ->
		WHEN(unapplied == COMMIT, REACH(released_commit_is_prepared_again));
		unapplied = NONE; phase[WRITER] = PREPARED
	:: else -> lose_locks(shard, ABSENT)
	fi
}

proctype run_shard_faults(byte shard) {
end:	do
	:: FAULT(true, lose_leader(shard))
	/* The coordinator timeout. */
	:: FAULT(phase[shard] == IDLE, lose_locks(shard, RELEASED))
	/* A stale participant may always vote no. */
	:: FAULT(CONTAINS(commit_requests & ~negative_replies, shard) && (shard != PRIMARY || MAY_STALE_LEADER_DENY), INSERT(negative_replies, shard))
	:: FAULT(shard == WRITER && is_committed && !is_acknowledged && MAY_STALE_LEADER_ACKNOWLEDGE, is_acknowledged = true)
	/* A handover waits for unapplied commands, and moves the whole table. */
	:: ACTION(fault_count < FAULTS && phase[shard] != PROPOSED && (shard != WRITER || unapplied == NONE),
#ifdef BUG_HANDOVER_WITHOUT_WATERMARKS
		clear_watermarks(shard);
#endif
		fault_count++)
	od
}

proctype run_coordinator_faults() {
end:	do
	:: FAULT(coordinator != ENDED && coordinator != CRASHED, coordinator = CRASHED)
	/* A shard is unreachable. Once the primary may have the request, the outcome is unknown. */
	:: FAULT(coordinator == LOCKING || coordinator == PREPARING, fail_transaction())
#ifdef BUG_RELEASE_WHILE_DECIDING
	:: FAULT(coordinator == DECIDING, coordinator = ENDED; is_release_sent = true)
#else
	:: FAULT(coordinator == DECIDING, coordinator = ENDED)
#endif
	/* The client loses its connection, and asks the primary for the outcome. */
	:: FAULT(commit_requests != 0 && CAN_ANSWER_LOOKUP && !is_committed,
#ifndef BUG_LOOKUP_KEEPS_LOCKS
		WHEN(HAS_NO_PROPOSAL(PRIMARY), REACH(lookup_overtakes_commit); revoke(PRIMARY));
#endif
		is_abort_reported = true)
	/* No further fault occurs, so that liveness cannot depend on one. */
	:: ACTION(fault_count < FAULTS, fault_count = FAULTS)
	od
}

#define IS_WRITE_LOST (!has_prepare && !is_applied)
#define IS_CLEAN (phase[PRIMARY] == ABSENT && phase[WRITER] == ABSENT && phase[READER] == ABSENT && !has_prepare && !has_decision)

init {
	byte index;
	atomic {
		phase[LAST] = ABSENT;
		run run_coordinator(); run run_coordinator_faults(); run run_primary(); run run_writer();
		run run_lock_request(FIRST_SERIAL); run run_lock_request(REPEATED_SERIAL);
		for (index : 0 .. 2) { run run_shard(index); run run_shard_faults(index) }
	}
	if
	:: ACTION(is_committed && (is_abort_reported || is_read_stale || IS_WRITE_LOST), REQUIRE(P5, false))
	:: ACTION(is_abort_reported && !has_unplanned_fault, REQUIRE(P9, false))
	:: ACTION(timeout, REQUIRE(P5, is_applied == is_committed);
		REQUIRE(liveness, IS_CLEAN && (coordinator == ENDED || coordinator == CRASHED)))
	fi
}
