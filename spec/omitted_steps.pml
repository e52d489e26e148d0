/*
 * Two owners run pipelined calls at once, because a resume has claimed only shard 0, which has the earlier lock, and omitted its call.
 * Each call writes any of three shards, and prepares ahead. A decision names only the transaction and its participants.
 * A prepare commits only by its own owner's decision (P5), and none remains once both owners have ended (liveness).
 */
#include "common.h"

#define NONE 3
byte primary[2], writes[2], votes[2];
bool has_ended[2];
/* By shard: the owner of its prepare, the earliest owner that may lock, and whether it has refused the transaction. */
byte prepared_by[3] = NONE, min_owner[3];
bool is_refused[3];
byte decided_by = NONE, chosen_shards;

#ifdef BUG_PREPARE_WITHOUT_OWNER
#define RECORD_OWNER(o, s) skip
#else
#define RECORD_OWNER(o, s) min_owner[s] = o
#endif
#ifdef BUG_PREPARED_PRIMARY_IS_SILENT
#define MAY_DENY(p) (prepared_by[p] == NONE)
#else
#define MAY_DENY(p) true
#endif
#define MAY_LOCK(o, s) (!has_ended[o] && prepared_by[s] == NONE && o >= min_owner[s])
#define PRIMARY_OF(s) primary[prepared_by[s]]
#define IS_COMMITTED_ON(s) (decided_by != NONE && primary[decided_by] == PRIMARY_OF(s) && CONTAINS(writes[decided_by], s))

#define PREPARE_ACTION(o, s) \
	:: ACTION(MAY_LOCK(o, s) && CONTAINS(writes[o] & ~votes[o], s) && primary[o] != s, \
		prepared_by[s] = o; INSERT(votes[o], s); RECORD_OWNER(o, s))

#define OWNER_ACTIONS(o) PREPARE_ACTION(o, 0) PREPARE_ACTION(o, 1) PREPARE_ACTION(o, 2) \
	/* Every commit needs shard 0. */ \
	:: ACTION(MAY_LOCK(o, primary[o]) && o >= min_owner[0] && !is_refused[primary[o]] && (votes[o] | BIT(primary[o])) == writes[o], \
		decided_by = o; has_ended[o] = true) \
	/* An owner that meets the other releases nothing. */ \
	:: ACTION(!has_ended[o], has_ended[o] = true)

#define DECISION_ACTIONS(s) \
	:: ACTION(prepared_by[s] != NONE && IS_COMMITTED_ON(s), REQUIRE(P5, prepared_by[s] == decided_by); prepared_by[s] = NONE) \
	:: ACTION(prepared_by[s] != NONE && !IS_COMMITTED_ON(s) && has_ended[prepared_by[s]] && MAY_DENY(PRIMARY_OF(s)), \
		WHEN(prepared_by[PRIMARY_OF(s)] != NONE, REACH(denial_by_prepared_shard)); is_refused[PRIMARY_OF(s)] = true; prepared_by[s] = NONE)

inline choose_call(o) {
	select(chosen_shards : 0 .. 2);
	primary[o] = chosen_shards;
	select(chosen_shards : 0 .. 7);
	writes[o] = chosen_shards | BIT(primary[o])
}

active proctype run_owners() {
	atomic { choose_call(0); choose_call(1); chosen_shards = 0; min_owner[0] = 1 }
	do
	OWNER_ACTIONS(0)
	OWNER_ACTIONS(1)
	DECISION_ACTIONS(0)
	DECISION_ACTIONS(1)
	DECISION_ACTIONS(2)
	:: timeout -> break
	od;
	REQUIRE(liveness, prepared_by[0] == NONE && prepared_by[1] == NONE && prepared_by[2] == NONE)
}
