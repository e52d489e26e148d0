/*
 * A pipelined call that is repeated on another coordinator. Its client has read one row on a read-only shard. The call
 * locks a last row on the primary, has the read-only shard vote, and commits. Owner 0 may act at any time, and needs no
 * token of the primary. Owner 1 claims the primary, then the read-only shard, and then runs the call from its start.
 */
#include "common.h"

mtype = { absent, holding, proposed };
mtype primary = absent, reader = holding;
byte primary_owner, reader_owner;
/* Replicated. */
bool is_old_owner_refused, is_reader_revoked;
bool is_refusal_proposed;

bool has_lock[2], has_vote[2];
bool is_resumed, has_searched, is_primary_claimed, is_reader_claimed;
byte leader_losses, commit_count;
/* For the properties only: another transaction has held the row that the client read, before the owner's last lock. */
bool was_row_taken, is_read_stale[2];

#define MAY_RUN(o) (o == 0 || is_reader_claimed)
#ifdef BUG_ADMIT_OLD_OWNER
#define IS_REFUSED(o) false
#else
#define IS_REFUSED(o) (o == 0 && is_old_owner_refused)
#endif
#ifdef BUG_SEARCH_ONCE
#define FINDS_NO_COMMIT true
#else
#define FINDS_NO_COMMIT (commit_count == 0)
#endif
#ifdef BUG_RELEASE_BEFORE_REVOCATION
#define MAY_RELEASE (has_vote[0] || has_vote[1])
#else
#define MAY_RELEASE is_reader_revoked
#endif

#define OWNER_ACTIONS(o) \
	:: ACTION(MAY_RUN(o) && !has_lock[o] && (primary == absent || primary == holding && primary_owner == o), \
		primary = holding; primary_owner = o; has_lock[o] = true; is_read_stale[o] = was_row_taken) \
	:: ACTION(has_lock[o] && reader == holding && reader_owner == o, has_vote[o] = true) \
	:: ACTION(has_vote[o] && primary == holding && primary_owner == o && !IS_REFUSED(o), primary = proposed)

active proctype run_transaction() {
end:	do
	OWNER_ACTIONS(0)
	OWNER_ACTIONS(1)
	:: ACTION(primary == proposed,
		REQUIRE(P5, commit_count == 0 && !is_read_stale[primary_owner] && (primary_owner == 1 || !is_primary_claimed));
		WHEN(primary_owner == 1 && has_vote[0], REACH(repeated_after_vote));
		commit_count++; primary = absent)
	:: ACTION(has_vote[0] || has_vote[1], is_reader_revoked = true)
	:: ACTION(reader == holding && MAY_RELEASE, reader = absent; was_row_taken = true)

	:: ACTION(!is_resumed, is_resumed = true)
	:: ACTION(is_resumed && commit_count == 0, has_searched = true)
	:: ACTION(has_searched && !is_old_owner_refused, is_refusal_proposed = true)
	:: ACTION(is_refusal_proposed, is_refusal_proposed = false; is_old_owner_refused = true)
	:: ACTION(is_old_owner_refused && !is_primary_claimed && primary != proposed && FINDS_NO_COMMIT,
		primary_owner = 1; is_primary_claimed = true)
	:: ACTION(is_old_owner_refused && !is_primary_claimed && commit_count > 0, REACH(commit_found_by_second_search))
	:: ACTION(is_primary_claimed && reader == holding, reader_owner = 1; is_reader_claimed = true)

	:: ACTION(leader_losses < 2, leader_losses++; is_refusal_proposed = false; primary = absent)
	/* The read-only shard's next leader knows nothing of a release, and restores the lock for either owner. */
	:: ACTION(leader_losses < 2 && !is_reader_revoked, leader_losses++; reader = holding)
	od
}
