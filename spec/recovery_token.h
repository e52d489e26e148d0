/* Part of recovery.pml: restart tokens, as in internal/engine/replication/restart_token.go. */

#ifdef ISSUERS
inline issue_token() {
	token[self].term = memory[self].term;
	token[self].entries = memory[self].entries;
	token_holders[self] = holders
}

inline drop_token(issuer, holder_index) {
	REMOVE(token_holders[issuer], holder_index);
	WHEN(token_holders[issuer] == 0, CLEAR(token[issuer]))
}

/* A holder keeps tokens in memory only. */
inline forget_tokens(replica) {
	has_token[replica] = false;
	drop_token(PEER(replica, 0), 1);
	drop_token(PEER(replica, 1), 0)
}

#ifdef BUG_TOKEN_WITHOUT_POSITION
#define MATCHES_TOKEN(self) (!memory[self].is_lost)
#else
#define MATCHES_TOKEN(self) (!memory[self].is_lost && memory[self].entries == token[self].entries)
#endif

inline claim_token(index) {
	if
	:: CONTAINS(token_holders[self], index) ->
		has_token[self] = MATCHES_TOKEN(self);
#ifndef BUG_TOKEN_WITHOUT_TERM
		reported_term[self] = MAX(reported_term[self], token[self].term);
#endif
#ifndef BUG_UNCONSUMED_TOKEN
		drop_token(self, index);
#endif
		WHEN(!has_token[self], REACH(token_with_old_disk))
	:: else
	fi
}
#else
#define forget_tokens(replica) skip
#define claim_token(index) skip
#endif
