/*
 * A replica that joins with a restart token holds all that it has ever acknowledged.
 * recovery.pml checks with ISSUERS that Raft is then safe without the other voters' reports.
 *
 * The issuer stops or crashes any number of times, and starts with any earlier log. Peers 0 and 1 can hold
 * a token, and restart at any time with any earlier log. Peers 2 and 3 answer and acknowledge everything.
 * A token stays in the network, and a query of an earlier incarnation can arrive at any time.
 */
#include "common.h"

#ifndef VOTERS
#define VOTERS 3
#endif
/* Each adds or removes one peer. */
#ifndef CHANGES
#define CHANGES 1
#endif
#ifndef ENTRIES
#define ENTRIES 1
#endif

#define ISSUER 4
#define NO_PEER 5
#define COUNT(set) (CONTAINS(set, 0) + CONTAINS(set, 1) + CONTAINS(set, 2) + CONTAINS(set, 3) + CONTAINS(set, 4))
#define HAS_QUORUM(membership, set) (2 * COUNT(voters[membership] & (set)) > COUNT(voters[membership]))

mtype = { QUERYING, RUNNING, STOPPED };

/* A membership is identified by the number of changes before it. */
byte voters[CHANGES + 1];
byte proposed_membership;
byte committed_membership;
byte acknowledgers;           /* of proposed_membership */
byte eligible_memberships[2]; /* by peer: those that satisfy NEEDS_HOLDER */

/* A log position is a number of ordinary entries and the last membership in the log. */
typedef Token { bool is_set; byte entry_count; byte logged_membership; byte membership };
#define COPY(target, source) target.is_set = source.is_set; target.entry_count = source.entry_count; \
	target.logged_membership = source.logged_membership; target.membership = source.membership
#define CLEAR(target) target.is_set = false; target.entry_count = 0; target.logged_membership = 0; target.membership = 0

/* The issuer. While it is QUERYING, the log and the membership are those of its last incarnation that ran Raft. */
mtype phase = RUNNING;
byte entry_count;
byte logged_membership;
byte known_membership; /* the newest that is known to be committed */
byte holder = NO_PEER;
byte witnesses;
Token returned;

/* Peers 0 and 1. */
byte peer_membership[2];   /* the newest in its log or known to be committed */
bool is_recovering[2];
bool knows_incarnation[2]; /* its cookie belongs to the issuer's current incarnation */
Token in_flight[2];
Token held[2];
bool is_claimed[2];

#include "restart_token_rule.h"

/* The disk is chosen in join_with_token, the only step that reads it. */
inline restart_issuer() {
	phase = QUERYING;
	holder = NO_PEER;
	knows_incarnation[0] = false;
	knows_incarnation[1] = false;
	clear_reports()
}

inline restart_peer(stored_membership) {
	WHEN(held[peer].is_set, REACH(holder_restarts_with_token));
	peer_membership[peer] = stored_membership;
	is_recovering[peer] = true;
	knows_incarnation[peer] = false;
	replace_cookie();
	drop_token()
}

/* recovery.pml shows that a recovered replica holds all committed entries, and that its earlier acknowledgments are revoked. */
inline recover_peer() {
	is_recovering[peer] = false;
	REMOVE(acknowledgers, peer);
	peer_membership[peer] = MAX(peer_membership[peer], committed_membership)
}

#define IS_CHANGE_PENDING (proposed_membership > committed_membership)

proctype run_peer(byte peer) {
end:	do
	:: ACTION(CAN_ISSUE(peer), phase = STOPPED; holder = peer)
	:: ACTION(CAN_SEND(peer), send_token())
	:: ACTION(in_flight[peer].is_set, COPY(held[peer], in_flight[peer]); is_claimed[peer] = false)
	:: ACTION(true, answer_query())
	:: ACTION(true, knows_incarnation[peer] = false; replace_incarnation()) /* a late query */
	:: ACTION(true, restart_peer(peer_membership[peer]))
	:: ACTION(peer_membership[peer] > 0, restart_peer(peer_membership[peer] - 1))
	:: ACTION(is_recovering[peer], recover_peer())
	:: ACTION(!is_recovering[peer], peer_membership[peer] = proposed_membership; WHEN(IS_CHANGE_PENDING, INSERT(acknowledgers, peer)))
	od
}

proctype run_issuer() {
end:	do
	:: ACTION(true, restart_issuer())
	:: ACTION(phase == RUNNING && entry_count < ENTRIES, entry_count++)
	:: ACTION(phase == RUNNING, logged_membership = proposed_membership; WHEN(IS_CHANGE_PENDING, INSERT(acknowledgers, ISSUER)))
	:: ACTION(phase == RUNNING, known_membership = committed_membership)
	/* The ordinary rule, after which the issuer catches up. */
	:: ACTION(phase == QUERYING && IS_SUBSET(voters[committed_membership] & (BIT(0) | BIT(1)), witnesses), phase = RUNNING; clear_reports())
	:: ACTION(phase == QUERYING && returned.is_set, join_with_token())
	od
}

inline add_membership(new_voters) {
	voters[proposed_membership] = new_voters;
	WHEN(NEEDS_HOLDER(proposed_membership, 0), INSERT(eligible_memberships[0], proposed_membership));
	WHEN(NEEDS_HOLDER(proposed_membership, 1), INSERT(eligible_memberships[1], proposed_membership))
}

inline propose_change(node) {
	proposed_membership++;
	add_membership(voters[committed_membership] ^ BIT(node))
}

#define CAN_PROPOSE (!IS_CHANGE_PENDING && proposed_membership < CHANGES)

init {
	atomic {
		add_membership(BIT(ISSUER) | (BIT(VOTERS - 1) - 1));
		run run_issuer();
		run run_peer(0);
		run run_peer(1)
	}
end:	do
	:: ACTION(CAN_PROPOSE, propose_change(0))
	:: ACTION(CAN_PROPOSE && proposed_membership > 0, propose_change(1)) /* as a first change, symmetric to peer 0 */
	:: ACTION(CAN_PROPOSE, propose_change(2))
	:: ACTION(CAN_PROPOSE && CONTAINS(voters[committed_membership], 2), propose_change(3))
	:: ACTION(IS_CHANGE_PENDING && HAS_QUORUM(committed_membership, acknowledgers | BIT(2) | BIT(3)),
		committed_membership++; acknowledgers = 0)
	od
}
