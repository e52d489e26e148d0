/*
 * Resume states with a common prefix. The first owner has locked shards 0 and 1. Each of two later owners resumes with both
 * replies, or with only the first. It may then lock shard 2, and commits with any of its shards as the primary.
 * A commit that is resumed at once may reuse votes. The transaction commits once (P5).
 */
#include "common.h"

#define NONE 3
mtype = { unlocked, holding, voted, decided };
mtype lock[3] = holding;
/* A state is the set of its shards. last_state is that of the last resume that has reached a shard. */
byte owner[3], last_state[3], state[3], primary[3] = NONE, claimed[3], votes[3];
byte commit_count;

#ifdef BUG_ACCEPT_FORKED_STATE
#define CONTINUES_STATE(o, s) true
#else
/* Only the first owner has a reply from shard 1. */
#define CONTINUES_STATE(o, s) (last_state[s] == 0 || last_state[s] == (state[o] & 3))
#endif
#define IS_RUNNING(o) (state[o] != 0 && claimed[o] == state[o])
#define OWNS(o, s) (CONTAINS(state[o], s) && lock[s] == holding && owner[s] == o)
#define MAY_CLAIM(o, s) (CONTAINS(state[o] & ~claimed[o], s) && owner[s] < o && CONTINUES_STATE(o, s))
#define ACCEPT_CLAIM(o, s) owner[s] = o; last_state[s] = state[o] & 3; INSERT(claimed[o], s)

#define SHARD_ACTIONS(o, s) \
	:: ACTION(MAY_CLAIM(o, s) && lock[s] == holding, ACCEPT_CLAIM(o, s)) \
	:: ACTION(MAY_CLAIM(o, s) && lock[s] == voted && primary[o] != NONE && primary[o] != s, \
		ACCEPT_CLAIM(o, s); INSERT(votes[o], s); WHEN(CONTAINS(state[o], 2), REACH(vote_of_resumed_owner_reused))) \
	/* A primary that is chosen before the claims is that of a resumed commit. */ \
	:: ACTION(CONTAINS(state[o], s) && primary[o] == NONE && (claimed[o] == 0 || IS_RUNNING(o)), primary[o] = s) \
	:: ACTION(IS_RUNNING(o) && OWNS(o, s) && primary[o] != NONE && primary[o] != s, \
		lock[s] = voted; INSERT(votes[o], s)) \
	:: ACTION(IS_RUNNING(o) && OWNS(o, s) && primary[o] == s && (votes[o] | BIT(s)) == state[o], \
		lock[s] = decided; commit_count++; REQUIRE(P5, commit_count == 1))

#define RESUME_ACTIONS(o) SHARD_ACTIONS(o, 0) SHARD_ACTIONS(o, 1) SHARD_ACTIONS(o, 2) \
	:: ACTION(state[o] == 0, state[o] = 1) \
	:: ACTION(state[o] == 0, state[o] = 3) \
	:: ACTION(state[o] == 0 && o == 2, state[o] = state[1]) \
	:: ACTION(IS_RUNNING(o) && primary[o] == NONE && lock[2] == unlocked, \
		lock[2] = holding; owner[2] = o; INSERT(state[o], 2); INSERT(claimed[o], 2))

active proctype run_owners() {
	atomic { lock[2] = unlocked; state[0] = 3; claimed[0] = 3 }
end:	do
	SHARD_ACTIONS(0, 0)
	SHARD_ACTIONS(0, 1)
	RESUME_ACTIONS(1)
	RESUME_ACTIONS(2)
	od
}
