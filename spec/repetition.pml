/* Without a timer that repeats messages, every request is answered and no lock remains (liveness), and the commit is atomic (P5).
 *
 * One transaction is prepared on WRITTEN, and its first owner has sent the commit request to PRIMARY. A second owner may resume it.
 * Messages arrive in any order. Only link resets, dropped route queues, moves and failovers lose them, and only those cause repetitions.
 */
#include "common.h"

#ifndef MAX_FAULTS
#define MAX_FAULTS 2
#endif

#ifdef BUG_NO_AUDIT_AFTER_CLAIM
#define AUDITS_AFTER_CLAIM false
#else
#define AUDITS_AFTER_CLAIM true
#endif
#ifdef BUG_NO_AUDIT_AT_OPEN
#define AUDITS_AT_OPEN false
#else
#define AUDITS_AT_OPEN true
#endif
#ifdef BUG_NO_AUDIT_AFTER_RESET
#define AUDITS_AFTER_RESET false
#else
#define AUDITS_AFTER_RESET true
#endif
#ifdef BUG_NO_LOSS_NOTICE
#define REPORTS_DROPS false
#else
#define REPORTS_DROPS true
#endif
#ifdef BUG_DROP_EARLY_QUERY
#define HOLDS_QUERIES false
#else
#define HOLDS_QUERIES true
#endif
#ifdef BUG_NO_REPEATED_DECISION
#define REPEATS_DECISIONS false
#else
#define REPEATS_DECISIONS true
#endif
#ifdef BUG_NO_REPEATED_QUERY
#define REPEATS_QUERIES false
#else
#define REPEATS_QUERIES true
#endif
#define NOTICE_OF_DROP (REPORTS_DROPS -> BIT(LOSS_NOTICE) : 0)

#define PRIMARY 0
#define WRITTEN 1
#define LINK(owner, shard) ((owner) * 2 + (shard))

/* Messages from an owner to a shard. */
#define CLAIM 0
#define COMMIT 1
#define RELEASE 2
#define END_NOTICE 3
#define ENDED_REPLY 4
#define LOSS_NOTICE 5
/* Messages from a shard to an owner. */
#define AUDIT 0
#define ACCEPTED 1
#define COMMITTED 2
#define LOCK_LOST 3
#define NOT_OWNER 4
/* Messages between the shards, with LOSS_NOTICE. */
#define COMMIT_DECISION 0
#define ABORT_DECISION 1
#define DECISION_QUERY 2
#define DECISION_ACK 3

mtype = { absent, claiming_primary, claiming_written, deciding, ended, crashed };

mtype owner_state[2];
byte to_shard[4], to_owner[4], from_peer[2];
/* A link reset or a ready route that the owner, or the shard for its peer, has yet to handle. */
bool owner_must_repeat[4], shard_must_repeat[2];

bool has_locks[2], needs_audit[2], has_decision_query, is_proposed, is_committed, is_written, is_unacknowledged, is_claim_held, is_query_held;
bit shard_owner[2];
byte fault_count;

#define IS_PENDING(owner) (owner_state[owner] == claiming_primary || owner_state[owner] == claiming_written || owner_state[owner] == deciding)

inline send_request(owner, shard) {
	WHEN(owner_state[owner] == (shard == PRIMARY -> claiming_primary : claiming_written), INSERT(to_shard[LINK(owner, shard)], CLAIM));
	WHEN(owner_state[owner] == deciding && shard == PRIMARY, INSERT(to_shard[LINK(owner, shard)], COMMIT))
}

inline end_without_releases(owner) {
	owner_state[owner] = ended;
#ifndef BUG_NO_END_NOTICE
	INSERT(to_shard[LINK(owner, PRIMARY)], END_NOTICE);
	INSERT(to_shard[LINK(owner, WRITTEN)], END_NOTICE)
#endif
}

/* The held requests are delivered again. */
inline end_primary_locks() {
	has_locks[PRIMARY] = false;
	is_proposed = false;
	WHEN(is_claim_held, INSERT(to_shard[LINK(1, PRIMARY)], CLAIM); REACH(held_claim));
	WHEN(is_query_held, INSERT(from_peer[PRIMARY], DECISION_QUERY); REACH(held_decision_query));
	is_claim_held = false;
	is_query_held = false
}

/* The owner has ended the transaction, or is silent. */
inline end_orphan(shard) {
	if
	:: shard == WRITTEN -> WHEN(!has_decision_query, has_decision_query = true; INSERT(from_peer[PRIMARY], DECISION_QUERY))
	:: shard == PRIMARY && !is_proposed -> end_primary_locks()
	:: else
	fi
}

inline handle_claim(shard) {
	if
	:: shard == PRIMARY && is_committed -> INSERT(to_owner[LINK(1, shard)], COMMITTED)
	:: shard == PRIMARY && is_proposed ->
#ifndef BUG_DROP_BUSY_CLAIM
		is_claim_held = true;
#endif
		skip
	:: else ->
		WHEN(has_locks[shard] && shard_owner[shard] == 0,
			shard_owner[shard] = 1;
			has_decision_query = has_decision_query && shard == PRIMARY;
			needs_audit[shard] = needs_audit[shard] || AUDITS_AFTER_CLAIM);
		INSERT(to_owner[LINK(1, shard)], (has_locks[shard] -> ACCEPTED : LOCK_LOST))
	fi
}

inline handle_commit(owner) {
	if
	:: shard_owner[PRIMARY] != owner -> INSERT(to_owner[LINK(owner, PRIMARY)], NOT_OWNER)
	:: shard_owner[PRIMARY] == owner && has_locks[PRIMARY] -> is_proposed = true
	:: else -> INSERT(to_owner[LINK(owner, PRIMARY)], (is_committed -> COMMITTED : LOCK_LOST))
	fi
}

/* Messages to the old table are lost. The senders learn of the new one. */
inline open_table(shard) {
	fault_count++;
	to_shard[LINK(0, shard)] = 0;
	to_shard[LINK(1, shard)] = 0;
	from_peer[shard] = 0;
	owner_must_repeat[LINK(0, shard)] = true;
	owner_must_repeat[LINK(1, shard)] = true;
	shard_must_repeat[1 - shard] = true;
	needs_audit[shard] = AUDITS_AT_OPEN;
	if
	:: shard == PRIMARY -> is_claim_held = false; is_query_held = false; WHEN(is_unacknowledged, INSERT(from_peer[WRITTEN], COMMIT_DECISION))
	:: else -> has_decision_query = false
	fi
}

#define RECEIVE(messages, kind, statements) ACTION(CONTAINS(messages, kind), REMOVE(messages, kind); statements)
#define FAULT(guard, statements) ACTION(fault_count < MAX_FAULTS && (guard), statements)

#define LINK_ACTIONS(owner, shard) \
	:: ACTION(owner_must_repeat[LINK(owner, shard)], owner_must_repeat[LINK(owner, shard)] = false; send_request(owner, shard)) \
	:: RECEIVE(to_shard[LINK(owner, shard)], RELEASE, WHEN(shard_owner[shard] == owner && shard == WRITTEN, has_locks[shard] = false)) \
	:: RECEIVE(to_shard[LINK(owner, shard)], END_NOTICE, needs_audit[shard] = needs_audit[shard] || shard_owner[shard] == owner) \
	:: RECEIVE(to_shard[LINK(owner, shard)], LOSS_NOTICE, needs_audit[shard] = needs_audit[shard] || shard_owner[shard] == owner) \
	:: RECEIVE(to_shard[LINK(owner, shard)], ENDED_REPLY, WHEN(has_locks[shard] && shard_owner[shard] == owner, end_orphan(shard))) \
	:: RECEIVE(to_owner[LINK(owner, shard)], AUDIT, WHEN(owner_state[owner] == ended, INSERT(to_shard[LINK(owner, shard)], ENDED_REPLY))) \
	:: RECEIVE(to_owner[LINK(owner, shard)], NOT_OWNER, WHEN(IS_PENDING(owner), end_without_releases(owner))) \
	:: RECEIVE(to_owner[LINK(owner, shard)], COMMITTED, WHEN(IS_PENDING(owner), owner_state[owner] = ended)) \
	:: RECEIVE(to_owner[LINK(owner, shard)], LOCK_LOST, if \
		:: IS_PENDING(owner) && owner == 0 -> owner_state[owner] = ended; INSERT(to_shard[LINK(owner, WRITTEN)], RELEASE) \
		:: IS_PENDING(owner) && owner == 1 -> end_without_releases(owner) \
		:: else fi) \
	:: ACTION(has_locks[shard] && shard_owner[shard] == owner && needs_audit[shard], \
		needs_audit[shard] = false; INSERT(to_owner[LINK(owner, shard)], AUDIT)) \
	:: ACTION(has_locks[shard] && shard_owner[shard] == owner && owner_state[owner] == crashed && \
		(shard == PRIMARY -> !is_proposed : !has_decision_query), end_orphan(shard)) \
	:: FAULT(to_shard[LINK(owner, shard)] + to_owner[LINK(owner, shard)] > 0, /* a link reset */ \
		fault_count++; to_shard[LINK(owner, shard)] = 0; to_owner[LINK(owner, shard)] = 0; owner_must_repeat[LINK(owner, shard)] = true; \
		needs_audit[shard] = needs_audit[shard] || AUDITS_AFTER_RESET && shard_owner[shard] == owner) \
	:: FAULT(to_shard[LINK(owner, shard)] > 0, /* a dropped route queue */ \
		fault_count++; to_shard[LINK(owner, shard)] = NOTICE_OF_DROP; owner_must_repeat[LINK(owner, shard)] = true)

#define SHARD_ACTIONS(shard) \
	:: RECEIVE(to_shard[LINK(1, shard)], CLAIM, handle_claim(shard)) \
	:: RECEIVE(from_peer[shard], LOSS_NOTICE, shard_must_repeat[shard] = true) \
	:: FAULT(from_peer[shard] > 0, /* a dropped route queue */ fault_count++; from_peer[shard] = NOTICE_OF_DROP; shard_must_repeat[1 - shard] = true) \
	:: FAULT(shard == WRITTEN || !is_proposed, /* a move, or a failover of the prepare */ open_table(shard))

#define OWNER_ACTIONS(owner) \
	:: RECEIVE(to_shard[LINK(owner, PRIMARY)], COMMIT, handle_commit(owner)) \
	:: FAULT(IS_PENDING(owner), /* its limit has passed */ fault_count++; end_without_releases(owner)) \
	:: FAULT(IS_PENDING(owner), fault_count++; owner_state[owner] = crashed)

active proctype model() {
	d_step { has_locks[PRIMARY] = true; has_locks[WRITTEN] = true; owner_state[0] = deciding; owner_state[1] = absent; send_request(0, PRIMARY) }
	do
	LINK_ACTIONS(0, PRIMARY)
	LINK_ACTIONS(0, WRITTEN)
	LINK_ACTIONS(1, PRIMARY)
	LINK_ACTIONS(1, WRITTEN)
	SHARD_ACTIONS(PRIMARY)
	SHARD_ACTIONS(WRITTEN)
	OWNER_ACTIONS(0)
	OWNER_ACTIONS(1)
	:: FAULT(owner_state[1] == absent, /* a resume */ fault_count++; owner_state[1] = claiming_primary; send_request(1, PRIMARY))
	:: RECEIVE(to_owner[LINK(1, PRIMARY)], ACCEPTED, WHEN(owner_state[1] == claiming_primary, owner_state[1] = claiming_written; send_request(1, WRITTEN)))
	:: RECEIVE(to_owner[LINK(1, WRITTEN)], ACCEPTED, WHEN(owner_state[1] == claiming_written, owner_state[1] = deciding; send_request(1, PRIMARY)))

	:: ACTION(is_proposed, is_committed = true; is_unacknowledged = true; end_primary_locks();
		INSERT(from_peer[WRITTEN], COMMIT_DECISION); INSERT(to_owner[LINK(shard_owner[PRIMARY], PRIMARY)], COMMITTED))
	:: RECEIVE(from_peer[PRIMARY], DECISION_ACK, is_unacknowledged = false)
	:: RECEIVE(from_peer[PRIMARY], DECISION_QUERY,
		if
		:: !has_locks[PRIMARY] -> INSERT(from_peer[WRITTEN], (is_unacknowledged -> COMMIT_DECISION : ABORT_DECISION))
		:: else -> is_query_held = HOLDS_QUERIES
		fi)
	:: RECEIVE(from_peer[WRITTEN], COMMIT_DECISION, is_written = is_written || has_locks[WRITTEN]; has_locks[WRITTEN] = false; INSERT(from_peer[PRIMARY], DECISION_ACK))
	:: RECEIVE(from_peer[WRITTEN], ABORT_DECISION, has_locks[WRITTEN] = false)
	:: ACTION(shard_must_repeat[PRIMARY], shard_must_repeat[PRIMARY] = false; WHEN(is_unacknowledged && REPEATS_DECISIONS, INSERT(from_peer[WRITTEN], COMMIT_DECISION)))
	:: ACTION(shard_must_repeat[WRITTEN], shard_must_repeat[WRITTEN] = false; WHEN(has_decision_query && REPEATS_QUERIES, has_decision_query = false; needs_audit[WRITTEN] = true))
	:: FAULT(from_peer[PRIMARY] + from_peer[WRITTEN] > 0, /* a link reset */
		fault_count++; from_peer[PRIMARY] = 0; from_peer[WRITTEN] = 0; shard_must_repeat[PRIMARY] = true; shard_must_repeat[WRITTEN] = true)
	:: FAULT(has_locks[PRIMARY], /* a failover that loses the locks */ has_locks[PRIMARY] = false; is_proposed = false; open_table(PRIMARY))
	:: ACTION(fault_count < MAX_FAULTS, fault_count = MAX_FAULTS)
	:: timeout -> break
	od;
	REQUIRE(liveness, !IS_PENDING(0) && !IS_PENDING(1) && !has_locks[PRIMARY] && !has_locks[WRITTEN] && !is_unacknowledged);
	REQUIRE(P5, is_written == is_committed)
}
