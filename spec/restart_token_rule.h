/* Part of restart_token.pml: the rule of internal/engine/replication/restart_token.go and token_issuer.go. */

#ifdef BUG_QUORUM_WITHOUT_HOLDER
#define NEEDS_HOLDER(membership, peer) CONTAINS(voters[membership], peer)
#else
#define NEEDS_HOLDER(membership, peer) (CONTAINS(voters[membership], peer) && !HAS_QUORUM(membership, ~(BIT(ISSUER) | BIT(peer))))
#endif
#define CAN_HOLD(peer, committed, logged) IS_SUBSET(BIT(MAX(committed, logged) + 1) - BIT(committed), eligible_memberships[peer])

#ifdef BUG_ISSUER_IGNORES_CHANGE
#define CAN_ISSUE(peer) (phase == RUNNING && CAN_HOLD(peer, known_membership, 0))
#else
#define CAN_ISSUE(peer) (phase == RUNNING && CAN_HOLD(peer, known_membership, logged_membership))
#endif

#ifdef BUG_TWO_HOLDERS
#define IS_HOLDER(peer) CONTAINS(voters[known_membership], peer)
#else
#define IS_HOLDER(peer) (holder == peer)
#endif
#define CAN_SEND(peer) (phase == STOPPED && IS_HOLDER(peer) && knows_incarnation[peer])

/* The code is stricter: it forgets earlier memberships, so it returns no token once it knows that a change is committed. */
#if defined(BUG_HOLDER_IGNORES_CHANGE)
#define CAN_RETURN(peer) (!is_recovering[peer])
#elif defined(BUG_RECOVERING_HOLDER)
#define CAN_RETURN(peer) (CAN_HOLD(peer, held[peer].membership, peer_membership[peer]))
#else
#define CAN_RETURN(peer) (!is_recovering[peer] && CAN_HOLD(peer, held[peer].membership, peer_membership[peer]))
#endif

inline clear_reports() {
	witnesses = 0;
	CLEAR(returned)
}

inline send_token() {
	in_flight[peer].is_set = true;
	in_flight[peer].entry_count = entry_count;
	in_flight[peer].logged_membership = logged_membership;
	in_flight[peer].membership = known_membership
}

/* A cookie is never reused, so the token in the network can no longer be delivered. */
inline replace_cookie() {
#ifndef BUG_TOKEN_WITHOUT_COOKIE
	CLEAR(in_flight[peer]);
#endif
	skip
}

inline drop_token() {
	CLEAR(held[peer]);
	is_claimed[peer] = false
}

/* The first other incarnation claims the token, and the second ends it. */
inline replace_incarnation() {
	replace_cookie();
#ifndef BUG_UNCONSUMED_TOKEN
	WHEN(is_claimed[peer], drop_token());
#endif
	is_claimed[peer] = held[peer].is_set
}

/* The issuer may act on the report at any later time, or never. */
inline answer_query() {
	WHEN(!knows_incarnation[peer], knows_incarnation[peer] = true; replace_incarnation());
	WHEN(phase == QUERYING,
		INSERT(witnesses, peer);
		WHEN(held[peer].is_set && CAN_RETURN(peer), COPY(returned, held[peer])))
}

/* Of all earlier logs, the rule accepts only the one that ends at the token's position. */
inline join_with_token() {
#ifdef BUG_TOKEN_WITHOUT_POSITION
	returned.entry_count = 0; /* an old log beside a file with the current token */
#endif
	REQUIRE(P5, returned.entry_count == entry_count && returned.logged_membership == logged_membership);
	WHEN(returned.membership > 0, REACH(token_after_membership_change));
	phase = RUNNING;
	clear_reports()
}
