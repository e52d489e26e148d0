/*
 * A resume whose call may differ in any way from the interrupted one. The client holds a row on each of shards 0 and 1.
 * A call has a set of written shards and a primary. Shard 2 is locked only by a pipelined call, so a resume need not claim it.
 * The resume state may lack the reply with the row of shard 1. Owner 0 may roll back instead of making its call.
 * Owner 0 may act at any time. A call without writes also stands for a lock call. Commands are applied atomically.
 */
#include "common.h"

#define NONE 3
mtype = { absent, holding, prepared };
mtype = { open, committed, not_committed, unknown };
mtype lock[3] = holding, answer = open;
byte owner[3], prepared_primary[3], prepared_call[3];
/* Replicated. A lazy end is not, until a later write. is_end_known is what the previous epoch has logged. */
bool is_revoked[3], is_replaced[3], has_kept_vote[3], has_lazy_end[3], is_end_logged[3], is_end_known[3], is_new_epoch[3];
byte decided_call[3] = NONE;

/* Call 0 is the interrupted one, and call 1 the resumed one unless they are the same. */
byte primary[2], writes[2], votes[2];
bool is_same_call, has_failed[2];
/* state_shards are those of the resume state. */
byte state_shards = 3, answered_shards;
bool is_rolled_back, is_rollback_reported;
bool is_refused, is_running;
byte leader_losses, chosen_shards;
/* For the properties only. */
bool is_overwritten[3];
byte commit_count, committed_writes, aborted_shards;

#define CALL(o) (is_same_call -> 0 : o)
#define MAY_RUN(o) (!has_failed[o] && (o == 0 || is_running))
#define OWNS(o, s) (lock[s] != absent && owner[s] == o)
#define END_LOCK(s) lock[s] = absent; has_lazy_end[s] = true
#define HAS_ENDED(s) (is_end_known[s] || lock[s] == absent && !is_new_epoch[s])
#define HELD_SHARDS(o) (o == 0 -> 3 : state_shards)
#define MUST_CLAIM (state_shards | (primary[1] == 2 -> 4 : 0))
#define IS_CLAIM_DUE(s) (answer == open && CONTAINS(MUST_CLAIM & ~answered_shards, s) && \
	(primary[1] == NONE || primary[1] == s || CONTAINS(answered_shards, primary[1])))

#ifdef BUG_CLAIM_FOR_OTHER_PRIMARY
#define IS_BOUND_ELSEWHERE(s) false
#else
#define IS_BOUND_ELSEWHERE(s) (lock[s] == prepared && prepared_primary[s] != primary[1])
#endif
#ifdef BUG_RESTORE_ENDED_TOKEN
#define MAY_RESTORE(s) (is_new_epoch[s] && !is_revoked[s])
#else
#define MAY_RESTORE(s) (is_new_epoch[s] && !is_revoked[s] && !is_end_known[s])
#endif
#ifdef BUG_DENY_AFTER_VOTE
#define MAY_HAVE_VOTED(s) false
#else
#define MAY_HAVE_VOTED(s) (has_kept_vote[s] || HAS_ENDED(s) && !is_revoked[s])
#endif
#ifdef BUG_CONFIRM_OTHER_CALL
#define HAS_SAME_DIGEST true
#else
#define HAS_SAME_DIGEST is_same_call
#endif
#ifdef BUG_FAIL_AT_FIRST_REFUSAL
#define MAY_FAIL true
#else
#define MAY_FAIL IS_SUBSET(state_shards, answered_shards)
#endif
#ifdef BUG_UNREPLICATED_PIPELINED_VOTE
#define KEEPS_VOTE(o) false
#else
#define KEEPS_VOTE(o) (primary[o] == 2)
#endif
#ifdef BUG_UNLOGGED_VOTE
#define LOGS_VOTE(o, s) false
#else
#define LOGS_VOTE(o, s) (s == 0 && primary[o] == 1)
#endif
#ifdef BUG_RESTORE_RECOVERED_PREPARE
#define MAY_RECLAIM_PREPARE true
#else
#define MAY_RECLAIM_PREPARE false
#endif
#ifdef BUG_UNCONFIRMED_ROLLBACK
#define IS_ROLLBACK_FINAL true
#else
#define IS_ROLLBACK_FINAL (is_revoked[0] && !is_replaced[0])
#endif
#ifdef BUG_FAIL_BEFORE_ANSWERS
#define EARLY_ANSWER not_committed
#else
#define EARLY_ANSWER unknown
#endif
#ifdef BUG_VOTE_FOR_REPLACED_OWNER
#define MAY_REPEAT_VOTE(o, s) true
#else
#define MAY_REPEAT_VOTE(o, s) (o == 1 || !is_replaced[s])
#endif

#define VOTE_ACTIONS(o, s) \
	:: ACTION(MAY_RUN(o) && OWNS(o, s) && lock[s] == holding && primary[o] != s && !CONTAINS(votes[o], s), \
		INSERT(votes[o], s); \
		if \
		:: CONTAINS(writes[o], s) -> lock[s] = prepared; prepared_primary[s] = primary[o]; prepared_call[s] = CALL(o) \
		:: else -> END_LOCK(s); WHEN(LOGS_VOTE(o, s), is_end_logged[s] = true); \
			WHEN(KEEPS_VOTE(o), is_revoked[s] = true; has_kept_vote[s] = true) \
		fi) \
	:: ACTION(MAY_RUN(o) && OWNS(o, s) && lock[s] == prepared && prepared_call[s] == CALL(o), INSERT(votes[o], s)) \
	/* A request without writes counts as repeated if the lock has ended without a revocation. */ \
	:: ACTION(MAY_RUN(o) && lock[s] == absent && !is_new_epoch[s] && !is_revoked[s] && !CONTAINS(writes[o], s) && MAY_REPEAT_VOTE(o, s), \
		INSERT(votes[o], s)) \
	:: ACTION(has_failed[o] && OWNS(o, s), WHEN(lock[s] == prepared, INSERT(aborted_shards, s)); is_revoked[s] = true; END_LOCK(s))

#define OWNER_ACTIONS(o) \
	VOTE_ACTIONS(o, 0) \
	VOTE_ACTIONS(o, 1) \
	:: ACTION(MAY_RUN(o) && primary[o] != NONE && IS_SUBSET(HELD_SHARDS(o), votes[o] | BIT(primary[o])) && \
			OWNS(o, primary[o]) && lock[primary[o]] == holding && (o == 1 || !is_replaced[primary[o]]), \
		REQUIRE(P5, commit_count == 0 && !(CONTAINS(writes[o], 0) && is_overwritten[0]) && !(CONTAINS(writes[o], 1) && is_overwritten[1])); \
		commit_count++; committed_writes = writes[o]; decided_call[primary[o]] = CALL(o); lock[primary[o]] = absent; \
		WHEN(o == 1, answer = committed; WHEN(!is_same_call, REACH(different_call_committed)))) \
	:: ACTION(MAY_RUN(o) && (primary[o] == NONE || decided_call[primary[o]] == NONE) && (o == 0 && !is_replaced[0] && !is_replaced[1] || o == 1 && answer == open), \
		has_failed[o] = true; WHEN(o == 1, answer = not_committed))

#define CLAIM_ACTION(s) \
	:: ACTION(IS_CLAIM_DUE(s), \
		if \
		:: decided_call[s] != NONE -> answer = (primary[1] == s && HAS_SAME_DIGEST -> committed : unknown); \
			REQUIRE(P5, answer == unknown || decided_call[s] == CALL(1)) \
		:: decided_call[s] == NONE && IS_BOUND_ELSEWHERE(s) -> answer = unknown \
		:: else -> is_replaced[s] = true; INSERT(answered_shards, s); \
			WHEN(lock[s] == absent && MAY_RESTORE(s), lock[s] = holding; is_new_epoch[s] = false); \
			if \
			:: lock[s] != absent -> owner[s] = 1 \
			:: lock[s] == absent && MAY_HAVE_VOTED(s) -> answer = unknown; has_failed[1] = true; REACH(vote_found_by_resume) \
			:: else -> is_refused = true \
			fi \
		fi)

#define HELD_SHARD_ACTIONS(s) \
	:: ACTION(lock[s] == prepared && decided_call[prepared_primary[s]] != NONE && CONTAINS(committed_writes, s), END_LOCK(s)) \
	:: ACTION(lock[s] == holding, is_revoked[s] = true; END_LOCK(s)) \
	/* Another transaction commits a write of the row. In a new epoch, its grant also ends the right to reclaim. */ \
	:: ACTION(lock[s] == absent && !is_overwritten[s] && !is_new_epoch[s], is_overwritten[s] = true; is_end_logged[s] = has_lazy_end[s]) \
	:: ACTION(lock[s] == absent && is_new_epoch[s] && !is_end_known[s], is_revoked[s] = true) \
	:: ACTION(leader_losses < 2 && lock[s] == prepared, leader_losses++; is_new_epoch[s] = MAY_RECLAIM_PREPARE) \
	/* A lazy end of a prepare is lost together with the command that ends the prepare. */ \
	:: ACTION(leader_losses < 2 && !is_new_epoch[s] && !is_end_known[s] && !is_replaced[s] && lock[s] != prepared, leader_losses++; \
		is_end_known[s] = is_end_logged[s] || has_lazy_end[s] && CONTAINS(votes[0] & writes[0], s); lock[s] = absent; is_new_epoch[s] = true)

inline choose_call(o) {
	select(chosen_shards : 0 .. 7);
	writes[o] = chosen_shards;
	if
	:: CONTAINS(writes[o], 0) -> primary[o] = 0
	:: CONTAINS(writes[o], 1) -> primary[o] = 1
	:: CONTAINS(writes[o], 2) -> primary[o] = 2
	:: writes[o] == 0 -> primary[o] = NONE
	fi
}

active proctype run_transaction() {
	atomic {
		choose_call(0);
		if
		:: is_same_call = true; writes[1] = writes[0]; primary[1] = primary[0]
		:: choose_call(1)
		:: choose_call(1); state_shards = 1; writes[1] = writes[1] & 5; WHEN(primary[1] == 1, writes[1] = 1; primary[1] = 0)
#ifdef BUG_UNCHECKED_STATE
		:: state_shards = 2; writes[1] = 2; primary[1] = 1
#endif
		:: choose_call(1); writes[0] = 0; primary[0] = NONE; has_failed[0] = true; is_rolled_back = true
		fi
	}
end:	do
	OWNER_ACTIONS(0)
	OWNER_ACTIONS(1)
	CLAIM_ACTION(0)
	CLAIM_ACTION(1)
	CLAIM_ACTION(2)
	HELD_SHARD_ACTIONS(0)
	HELD_SHARD_ACTIONS(1)
	:: ACTION(answer == open && !is_refused && answered_shards == MUST_CLAIM, is_running = true)
	:: ACTION(answer == open && is_refused && MAY_FAIL, answer = not_committed; has_failed[1] = true; REACH(resume_refused))
	/* A cancel, a limit or a silent shard ends the resume. */
	:: ACTION(answer == open && !IS_SUBSET(state_shards, answered_shards), answer = EARLY_ANSWER; has_failed[1] = true)
	:: ACTION(is_rolled_back && IS_ROLLBACK_FINAL, is_rollback_reported = true)
	:: ACTION(commit_count > 0, REQUIRE(P5, answer != not_committed && !is_rollback_reported && (aborted_shards & committed_writes) == 0))
	od
}
