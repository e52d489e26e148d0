/*
 * A snapshot of one shard beside the resumes of a transaction that reads on a second shard and writes on the first.
 * Each resume repeats the commit or omits it, whatever the earlier owners have done, and those continue.
 * A snapshot without the transaction must not follow the release of its read, if it then commits (P5).
 */
#include "common.h"

#define MAX_GENERATION 3

/* These are all sets of generations. Generation 0 needs no claim. */
byte committing, read_claimed = 1, write_claimed = 1, reusing, finished = 1, ordered, held;
byte last_generation, read_owner, write_owner, asked_owner;
/* vote_generation is what the read shard remembers of voter, and min_generation what the write shard has replicated. */
byte voter, vote_generation, min_generation;
byte received_vote[MAX_GENERATION + 1], received_min[MAX_GENERATION + 1];
bool has_voted, is_committed, is_resume_excluded, follows_release;

mtype = { IDLE, ASKING, ANSWERED, CUT };
mtype phase = IDLE;

#define IS_HOLDING (phase == ASKING || phase == ANSWERED)
#ifdef BUG_OWNER_CHANGE_DURING_HOLD
#define MAY_CHANGE_OWNER true
#else
#define MAY_CHANGE_OWNER (!IS_HOLDING)
#endif
#ifdef BUG_REUSE_ANY_VOTE
#define MAY_FINISH(owner) true
#else
#define MAY_FINISH(owner) (!CONTAINS(reusing, owner) || received_vote[owner] >= received_min[owner])
#endif

inline claim_read(owner) {
	read_owner = owner;
	if
	:: !has_voted -> INSERT(read_claimed, owner)
	:: has_voted && CONTAINS(committing, owner) -> INSERT(read_claimed, owner); INSERT(reusing, owner); received_vote[owner] = vote_generation
	:: else
	fi
}

/* A repeated commit starts in the same step. No hold delays it, because its resume has refused them all. */
inline finish_resume(owner) {
	INSERT(finished, owner);
	WHEN(CONTAINS(committing, owner), INSERT(ordered, owner))
}

inline commit_writes(owner) {
	is_committed = true;
	WHEN(CONTAINS(reusing, owner) && min_generation > 0, REACH(vote_reused_after_exclusion));
	REQUIRE(P5, !follows_release)
}

#define OWNER_ACTIONS(owner) \
	:: ACTION(owner <= last_generation && owner > read_owner, claim_read(owner)) \
	:: ACTION(owner <= last_generation && owner > write_owner && MAY_CHANGE_OWNER && !is_committed, \
		write_owner = owner; received_min[owner] = min_generation; INSERT(write_claimed, owner)) \
	:: ACTION(CONTAINS(read_claimed & write_claimed, owner) && MAY_FINISH(owner), finish_resume(owner)) \
	:: ACTION(CONTAINS(finished & ~held, owner), INSERT(ordered, owner)) \
	:: ACTION(CONTAINS(ordered, owner) && read_owner == owner && !has_voted, has_voted = true; voter = owner; vote_generation = owner) \
	:: ACTION(CONTAINS(ordered, owner) && write_owner == owner && !IS_HOLDING && (CONTAINS(reusing, owner) || has_voted && voter == owner), \
		commit_writes(owner))

active proctype run_system() {
end:
	do
	OWNER_ACTIONS(0)
	OWNER_ACTIONS(1)
	OWNER_ACTIONS(2)
	OWNER_ACTIONS(3)
	:: ACTION(last_generation < MAX_GENERATION, last_generation++)
	:: ACTION(last_generation < MAX_GENERATION, last_generation++; INSERT(committing, last_generation))
	:: ACTION(vote_generation > 0, vote_generation = 0)
	:: ACTION(phase == IDLE && !is_committed, phase = ASKING; asked_owner = write_owner)
	/* An owner that is ordered, or resumes a commit, gives no answer that excludes the transaction. */
	:: ACTION(phase == ASKING && !CONTAINS(ordered | committing & ~finished, asked_owner), \
		phase = ANSWERED; INSERT(held, asked_owner); is_resume_excluded = !CONTAINS(finished, asked_owner))
	:: ACTION(phase == ANSWERED, phase = CUT; held = 0; follows_release = has_voted; \
		WHEN(is_resume_excluded, min_generation = asked_owner; REACH(excluded_resume)))
	:: ACTION(IS_HOLDING, phase = IDLE; held = 0)
	od
}
