/*
 * A chain of waits. Member m holds row m, on its primary, and waits for row m - 1, on another shard or the same one. It writes both.
 * A member may stage its commit while that of its predecessor is only staged too. A fault aborts any commit that is not proposed.
 * The log after a proposal is in early_release.pml.
 */
#include "common.h"

#define MEMBERS 6
#define MAX_DEPTH 2

mtype = { is_waiting, is_holding, is_staged, is_proposed, is_lost };
mtype phase[MEMBERS] = is_waiting;
/* The members that have read a staged value, those whose two rows share a shard, and those whose other shard has voted. */
byte staged_reader_set, local_set, voted_set;
byte depth[MEMBERS];
byte fault_count;
/* For the property only: the changes of shard between a fault's own victim and each member that was lost with it. */
byte loss_distance[MEMBERS];

#define HAS_READ_STAGED(m) CONTAINS(staged_reader_set, m)
#define IS_LOCAL(m) CONTAINS(local_set, m)
#define HAS_PREDECESSOR_IN(m, state) (HAS_READ_STAGED(m) && phase[m - 1] == state)
#define IS_OPEN(m) (phase[m] == is_holding || phase[m] == is_staged)

#ifdef BUG_VOTE_BEFORE_PREDECESSOR
#define MAY_VOTE(m) (!HAS_PREDECESSOR_IN(m, is_lost))
#else
#define MAY_VOTE(m) (!HAS_READ_STAGED(m) || phase[m - 1] == is_proposed)
#endif
/* The coordinator does not know whether a predecessor on another shard is still staged. */
#ifdef BUG_LOCAL_READER_RESETS_DEPTH
#define LOCAL_DEPTH(m) 0
#else
#define LOCAL_DEPTH(m) (phase[m - 1] == is_staged && depth[m - 1] > 0 -> depth[m - 1] + 1 : 0)
#endif
#define NEW_DEPTH(m) (!HAS_READ_STAGED(m) -> 0 : (IS_LOCAL(m) -> LOCAL_DEPTH(m) : depth[m - 1] + 1))
#ifdef BUG_UNBOUNDED_DEPTH
#define MAY_STAGE(m) true
#else
#define MAY_STAGE(m) (NEW_DEPTH(m) <= MAX_DEPTH)
#endif

active [MEMBERS] proctype run_member() {
	byte m = _pid;
	do
	:: ACTION(phase[m] == is_waiting && (m == 0 || phase[m - 1] != is_waiting && phase[m - 1] != is_holding),
		phase[m] = is_holding; WHEN(m > 0 && phase[m - 1] == is_staged, INSERT(staged_reader_set, m)))
	:: ACTION(phase[m] == is_waiting && m > 0 && phase[m - 1] == is_staged,
		phase[m] = is_holding; INSERT(staged_reader_set, m); INSERT(local_set, m))
	:: ACTION(phase[m] == is_holding && MAY_STAGE(m) && !(IS_LOCAL(m) && HAS_PREDECESSOR_IN(m, is_lost)),
		depth[m] = NEW_DEPTH(m); phase[m] = is_staged; WHEN(depth[m] == MAX_DEPTH, REACH(deepest_commit_staged)))
	:: ACTION(IS_OPEN(m) && !CONTAINS(voted_set, m) && MAY_VOTE(m), INSERT(voted_set, m))
	:: ACTION(IS_OPEN(m) && CONTAINS(voted_set, m),
		REQUIRE(P5, !HAS_READ_STAGED(m) || phase[m - 1] == is_proposed); phase[m] = is_proposed)
	:: ACTION(IS_OPEN(m) && HAS_PREDECESSOR_IN(m, is_lost),
		loss_distance[m] = loss_distance[m - 1] + (phase[m] == is_staged && !IS_LOCAL(m));
		REQUIRE(P9, fault_count > 0 && loss_distance[m] <= MAX_DEPTH); phase[m] = is_lost)
	:: ACTION(IS_OPEN(m) && fault_count < 2, fault_count++; phase[m] = is_lost)
	:: phase[m] == is_proposed || phase[m] == is_lost -> break /* Every member ends, or the search reports an invalid end state. */
	od
}
