/*
 * A transaction that survives the loss of leaders and of its coordinator.
 *
 * It holds one row on its primary and one on another written shard. Owner 0 began it, and owner 1 is the coordinator
 * where the client resumes it. Owner 0 never learns of that, and may act at any later time. Each action of an owner
 * is the arrival of one of its messages, which may be late or repeated. The reply may be lost.
 */
#include "common.h"

#ifndef FAILOVERS
#define FAILOVERS 3
#endif

#define PRIMARY 0
#define OTHER 1
#define ABSENT 0
#define HELD 1
#define PREPARED 2

typedef Shard {
	/* Replicated. */
	byte epoch;
	bool is_revoked;
	bool may_lack_intent;
	byte min_owner;
	byte restored_epoch;
	/* In the leader's memory, unless the entry is PREPARED. */
	byte entry = HELD;
	byte owner;
	bool is_row_granted; /* to another transaction, in this epoch */
	bool is_claim_closed
}

typedef Owner {
	byte held_epoch[2];
	bool is_confirmed[2];
	bool has_vote;
	bool has_failed
}

Shard shards[2];
Owner owners[2];
byte failover_count;
/* The next leader of OTHER keeps an intent only in memory. */
bool has_witnessed_intent, has_witness_restarted;
/* So does another replica, which reports to that leader. */
bool has_peer_intent, has_peer_restarted;
bool has_lock_call; /* unanswered, on OTHER */
bool is_resumed, is_commit_called, has_old_owner_commit;

/* For the properties only. */
bool was_row_taken[2], is_victim, is_reported_aborted, is_committed, is_applied, was_aborted_with_vote;

#define IS_ACTIVE(o) (o == 0 || is_resumed)
#define MAY_COMMIT(o) (is_commit_called && (o == 0 && has_old_owner_commit || \
	o == 1 && owners[1].is_confirmed[PRIMARY] && owners[1].is_confirmed[OTHER]))
#ifdef BUG_OBEY_OLD_OWNER
#define IS_OWNER(o, s) true
#else
#define IS_OWNER(o, s) (shards[s].owner == o)
#endif

inline fail_over(s) {
	failover_count++;
	shards[s].epoch++;
	WHEN(s == OTHER && has_witnessed_intent, shards[s].is_revoked = true);
#ifndef BUG_TRUST_RESTARTED_WITNESS
	WHEN(s == OTHER && has_witness_restarted, shards[s].may_lack_intent = true);
#endif
	WHEN(shards[s].entry == HELD, shards[s].entry = ABSENT);
	shards[s].is_row_granted = false;
	shards[s].is_claim_closed = false
}

inline revoke(s) {
	shards[s].entry = ABSENT;
#ifndef BUG_UNREPLICATED_REVOCATION
	shards[s].is_revoked = true
#endif
}

inline abort_as_victim() {
	is_victim = true;
	shards[OTHER].entry = ABSENT;
	shards[OTHER].is_claim_closed = true;
#ifndef BUG_NO_INTENT
	has_witnessed_intent = true;
	has_peer_intent = true
#endif
}

/* The primary answers a lookup or a participant with "not committed". */
inline report_abort() {
	is_reported_aborted = true;
#ifndef BUG_RECLAIM_AFTER_LOOKUP
	shards[PRIMARY].is_claim_closed = true
#endif
}

inline restore_locks(o, s, is_reply_delivered) {
	if
	:: shards[s].entry == ABSENT && !shards[s].is_revoked && !shards[s].is_claim_closed &&
		!(shards[s].may_lack_intent && has_lock_call) &&
#ifdef BUG_RECLAIM_FROM_ANY_EPOCH
		owners[o].held_epoch[s] < shards[s].epoch &&
#else
		MAX(owners[o].held_epoch[s], shards[s].restored_epoch) + 1 == shards[s].epoch &&
#endif
#ifndef BUG_RECLAIM_GRANTED_ROW
		!shards[s].is_row_granted &&
#endif
#ifndef BUG_RECLAIM_AFTER_COMMIT
		!(s == PRIMARY && is_committed) &&
#endif
		true -> shards[s].entry = HELD; shards[s].owner = o; shards[s].is_claim_closed = true;
		WHEN(is_reply_delivered, shards[s].restored_epoch = shards[s].epoch)
	:: else
	fi
}

inline claim(o, s, is_reply_delivered) {
#ifndef BUG_UNREPLICATED_OWNER
	shards[s].min_owner = o;
#endif
	restore_locks(o, s, is_reply_delivered);
	WHEN(shards[s].entry != ABSENT && shards[s].owner < o, shards[s].owner = o);
	WHEN(is_reply_delivered && shards[s].entry != ABSENT && shards[s].owner == o,
		owners[o].held_epoch[s] = shards[s].epoch; owners[o].is_confirmed[s] = true)
}

inline commit() {
	REQUIRE(P1, !is_victim);
	REQUIRE(P5, !is_committed && !is_reported_aborted && !was_aborted_with_vote);
	REQUIRE(P6, !was_row_taken[PRIMARY] && !was_row_taken[OTHER]);
	is_committed = true;
	shards[PRIMARY].entry = ABSENT;
	WHEN(shards[PRIMARY].owner == 1 && shards[PRIMARY].epoch > 0 && shards[OTHER].epoch > 1, REACH(commit_after_resume_and_reclaims));
	WHEN(shards[PRIMARY].owner == 1 && has_old_owner_commit, REACH(resumed_commit))
}

#ifdef BUG_TRUST_UNLISTED_REPORT
#define IS_PEER_LISTED true
#else
#define IS_PEER_LISTED (!has_peer_restarted)
#endif
#ifdef BUG_CLAIM_PRIMARY_LAST
#define MAY_CLAIM_OTHER(o) true
#else
#define MAY_CLAIM_OTHER(o) (o == 0 || !has_old_owner_commit || owners[o].is_confirmed[PRIMARY])
#endif
#define MAY_CLAIM(o, s) (IS_ACTIVE(o) && o >= shards[s].min_owner && (s == PRIMARY || !owners[o].has_vote && MAY_CLAIM_OTHER(o)))

#define SHARD_ACTIONS(s) \
	:: ACTION(failover_count < FAILOVERS, fail_over(s)) \
	:: ACTION(shards[s].entry == HELD, revoke(s)) \
	:: ACTION(shards[s].entry == ABSENT, shards[s].is_row_granted = true; was_row_taken[s] = true)

#define CLAIM_ACTIONS(o, s) \
	:: ACTION(MAY_CLAIM(o, s), claim(o, s, true)) \
	:: ACTION(MAY_CLAIM(o, s), claim(o, s, false)) \
	:: ACTION(owners[o].has_failed && shards[s].entry == HELD && IS_OWNER(o, s), revoke(s))

#define OWNER_ACTIONS(o) \
	CLAIM_ACTIONS(o, PRIMARY) \
	CLAIM_ACTIONS(o, OTHER) \
	:: ACTION(IS_ACTIVE(o) && !owners[o].has_vote, owners[o].has_failed = true) \
	:: ACTION(MAY_COMMIT(o) && shards[OTHER].entry == HELD && IS_OWNER(o, OTHER), shards[OTHER].entry = PREPARED) \
	:: ACTION(MAY_COMMIT(o) && !owners[o].has_failed && shards[OTHER].entry == PREPARED && IS_OWNER(o, OTHER), \
		owners[o].has_vote = true) \
	:: ACTION(owners[o].has_failed && shards[OTHER].entry == PREPARED && IS_OWNER(o, OTHER), \
		revoke(OTHER); was_aborted_with_vote = owners[1 - o].has_vote) \
	:: ACTION(owners[o].has_vote && shards[PRIMARY].entry == HELD && IS_OWNER(o, PRIMARY), commit())

active proctype run_cluster() {
end:
	do
	SHARD_ACTIONS(PRIMARY)
	SHARD_ACTIONS(OTHER)
	OWNER_ACTIONS(0)
	OWNER_ACTIONS(1)
	:: ACTION(has_witnessed_intent, has_witnessed_intent = false; has_witness_restarted = true)
	:: ACTION(has_peer_intent, has_peer_intent = false; has_peer_restarted = true)
	:: ACTION(shards[OTHER].may_lack_intent && IS_PEER_LISTED,
		REACH(intents_reported); shards[OTHER].may_lack_intent = false; WHEN(has_peer_intent, shards[OTHER].is_revoked = true))
	:: ACTION(!is_resumed, is_resumed = true)
	:: ACTION(!is_commit_called && shards[OTHER].entry == HELD, has_lock_call = !has_lock_call)
	:: ACTION(!is_commit_called && !has_lock_call, is_commit_called = true; has_old_owner_commit = !is_resumed)
	:: ACTION(has_lock_call && shards[OTHER].entry == HELD, abort_as_victim())
	:: ACTION(shards[PRIMARY].entry == ABSENT && !is_committed, report_abort())
	:: ACTION(shards[OTHER].entry == PREPARED && is_reported_aborted, revoke(OTHER))
	:: ACTION(shards[OTHER].entry == PREPARED && is_committed, is_applied = true; shards[OTHER].entry = ABSENT)
	/* A committed transaction that held a row again would displace the claim of the next holder. */
	:: ACTION(is_applied, REQUIRE(P9, shards[OTHER].entry == ABSENT))
	od
}
