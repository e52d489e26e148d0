/*
 * One pipelined call writes on shards 0 and 1. The row on shard 0 is contended, and the last write is on shard 1.
 * A current client names either shard, and may learn of the contention at any time. A released one names none.
 * The reply is lost. The client resumes the call under a second owner, or looks it up on one shard and repeats it
 * unless that has committed. Both owners run at once. A primary may stage the commit, a victim may be aborted, and
 * either shard may lose its leader. Moves and snapshot holds only delay these steps.
 */
#include "common.h"

#define LAST_WRITE 1
#define CONTENDED 0
#define NONE 2

mtype = { absent, holding, staged, prepared, committed };
mtype phase[2] = absent;
/* By shard. bound_primary is that of a prepare, and min_owner excludes earlier owners. */
byte owner[2], bound_primary[2] = NONE, min_owner[2];
bool is_refused[2];
/* By owner: the primary of its commit, and the shards that have answered its claim. */
byte primary[2] = NONE, claimed_shards;
byte client_choice, client_hint = LAST_WRITE, leader_losses;
bool is_repeated;

#ifdef BUG_NODE_CHANGES_PRIMARY
#define SELECT_PRIMARY(named) CONTENDED
#else
#define SELECT_PRIMARY(named) named
#endif
#ifdef BUG_RESUME_CHOOSES_AGAIN
#define RESUMED_CHOICE client_hint
#else
#define RESUMED_CHOICE client_choice
#endif
#if defined(BUG_LOOK_UP_LAST_WRITE)
#define LOOKUP_SHARD LAST_WRITE
#elif defined(BUG_LOOKUP_CHOOSES_AGAIN)
#define LOOKUP_SHARD client_hint
#else
#define LOOKUP_SHARD client_choice
#endif
#define HAS_COMMITTED (phase[0] == committed || phase[1] == committed)
#define IS_RUNNING(o) (primary[o] != NONE && (o == 0 || claimed_shards == 3))
#define OBEYS(shard, o) (IS_RUNNING(o) && o >= min_owner[shard] && owner[shard] == o)

#define OWNER_ACTIONS(o, shard) \
	:: ACTION(IS_RUNNING(o) && o >= min_owner[shard] && phase[shard] == absent, phase[shard] = holding; owner[shard] = o) \
	:: ACTION(OBEYS(shard, o) && shard != primary[o] && phase[shard] == holding, phase[shard] = prepared; bound_primary[shard] = primary[o]) \
	:: ACTION(o == 0 && OBEYS(shard, o) && shard == primary[o] && phase[shard] == holding && phase[1 - shard] != absent && !is_refused[shard], \
		phase[shard] = staged) \
	:: ACTION(IS_RUNNING(o) && owner[shard] == o && shard == primary[o] && phase[1 - shard] == prepared && bound_primary[1 - shard] == shard && \
			(phase[shard] == staged || phase[shard] == holding && o >= min_owner[shard] && !is_refused[shard]), \
		REQUIRE(P5, !is_repeated && !HAS_COMMITTED); WHEN(shard == CONTENDED && o == 1, REACH(named_primary_resumed)); phase[shard] = committed)

#define SHARD_ACTIONS(shard) \
	OWNER_ACTIONS(0, shard) \
	OWNER_ACTIONS(1, shard) \
	/* The primary is claimed first. A staged commit stays with its owner, and a prepare with its primary. */ \
	:: ACTION(primary[1] != NONE && !CONTAINS(claimed_shards, shard) && (shard == primary[1] || CONTAINS(claimed_shards, primary[1])) && \
			phase[shard] != staged && phase[shard] != committed, \
		REQUIRE(P9, phase[shard] != prepared || bound_primary[shard] == primary[1]); \
		INSERT(claimed_shards, shard); min_owner[shard] = 1; owner[shard] = 1) \
	/* A lookup, or a participant's query, ends the locks and replicates a refusal. It waits for a prepare. */ \
	:: ACTION(phase[shard] == absent || phase[shard] == holding, phase[shard] = absent; is_refused[shard] = true) \
	:: ACTION(phase[shard] == prepared && phase[bound_primary[shard]] == committed, phase[shard] = absent; min_owner[shard] = 2) \
	:: ACTION(phase[shard] == prepared && phase[bound_primary[shard]] == absent && is_refused[bound_primary[shard]], phase[shard] = absent) \
	/* A victim, or a lost leader. */ \
	:: ACTION((phase[shard] == holding || phase[shard] == staged) && leader_losses < 2, leader_losses++; phase[shard] = absent)

active proctype run_call() {
	if :: client_choice = LAST_WRITE :: client_choice = CONTENDED; client_hint = CONTENDED fi;
	primary[0] = SELECT_PRIMARY(client_choice);
end:	do
	SHARD_ACTIONS(0)
	SHARD_ACTIONS(1)
	:: ACTION(true, client_hint = 1 - client_hint)
	:: ACTION(primary[1] == NONE && !is_repeated, primary[1] = SELECT_PRIMARY(RESUMED_CHOICE))
	:: ACTION(!is_repeated && phase[LOOKUP_SHARD] == absent && is_refused[LOOKUP_SHARD],
		REACH(lost_call_repeated); REQUIRE(P5, !HAS_COMMITTED); is_repeated = true)
	od
}
