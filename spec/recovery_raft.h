/* Part of recovery.pml: elections, appends, syncs and commits. Requests are sent before the sender's own sync. */

inline send_broadcast(kind) {
	broadcast_kind[self] = kind;
	COPY(broadcast[self], memory[self]);
	responders[self] = 0;
	held_response[self] = kind
}

inline start_campaign() {
	role[self] = CANDIDATE;
	memory[self].term++;
	memory[self].vote = self;
	send_broadcast(VOTE)
}

/*
 * Two lost disks can erase an election whose leader has committed nothing, and so has granted nothing.
 * Its term may then repeat, if nothing of that leader remains on a replica or in the network.
 */
#if defined(EARLY_WIPES) || defined(WATERMARKS)
#define MAY_FORGET_TERM may_stop
#else
#define MAY_FORGET_TERM false
#endif
#define HAS_TRACE(replica) (CONTAINS(memory[replica].entries | disk[replica].entries, memory[self].term) \
	|| broadcast_kind[replica] == APPEND && broadcast[replica].term == memory[self].term)
#define IS_TERM_FORGOTTEN (MAY_FORGET_TERM && !CONTAINS(committed_entries, memory[self].term) && !HAS_TRACE(0) && !HAS_TRACE(1) && !HAS_TRACE(2))
#define BINDING_TERMS (MAY_FORGET_TERM -> committed_entries : elected_terms)

inline start_leading() {
	REQUIRE(single_leader, !CONTAINS(elected_terms, memory[self].term) || IS_TERM_FORGOTTEN);
	REQUIRE(P5, committed_entries >= BIT(memory[self].term) || IS_SUBSET(committed_entries, memory[self].entries));
	INSERT(elected_terms, memory[self].term);
	role[self] = LEADER;
	INSERT(memory[self].entries, memory[self].term);
	send_broadcast(APPEND)
}

inline commit_log() {
	REQUIRE(P5, IS_SUBSET(committed_entries, memory[self].entries));
	WHEN(!CONTAINS(responders[self], self), REACH(commit_before_leader_sync));
	WHEN(committed_entries != 0, REACH(commits_in_two_terms));
	committed_entries = memory[self].entries
}

#define SEND_RESPONSE(receiver) WHEN(memory[receiver].term == memory[self].term \
	&& (held_response[self] == APPEND && role[receiver] == LEADER \
		|| held_response[self] == VOTE && role[receiver] == CANDIDATE && memory[self].vote == receiver), \
	INSERT(responders[receiver], self))

inline sync_disk() {
	WHEN(HAS_REMAINING_FAULTS, COPY(disk[self], memory[self]));
	SEND_RESPONSE(0);
	SEND_RESPONSE(1);
	SEND_RESPONSE(2);
	held_response[self] = 0;
	WHEN(!IS_RECOVERING(self), REMOVE(damaged_replicas, self); is_rolled_back = is_rolled_back && self != 0)
}

proctype run_replica(byte self) {
end:	do
	:: ACTION(!IS_RECOVERING(self) && memory[self].term < TERMS, start_campaign())
	:: ACTION(role[self] == CANDIDATE && HAS_QUORUM(responders[self]), start_leading())
	:: ACTION(role[self] == LEADER && HAS_QUORUM(responders[self]) && !IS_SUBSET(memory[self].entries, committed_entries),
		commit_log())
	:: ACTION(HAS_REMAINING_FAULTS && !IS_EQUAL(disk[self], memory[self]) || held_response[self] != 0
			|| CONTAINS(damaged_replicas, self) && !IS_RECOVERING(self),
		sync_disk())
	od
}

/* Appends the first missing entry, which truncates a conflicting suffix. */
inline append_entry() {
	missing_entries = broadcast[sender].entries & ~memory[self].entries;
	WHEN(missing_entries != 0, memory[self].entries = broadcast[sender].entries & (missing_entries ^ (missing_entries - 1)));
	missing_entries = 0;
	WHEN(memory[self].entries == broadcast[sender].entries, held_response[self] = APPEND);
	check_catch_up()
}

/* A replica that has answered a new incarnation drops the messages of the old one. */
#define IS_DELIVERABLE (role[self] != QUERYING && !CONTAINS(witnesses[sender], peer_index))
#define IS_CURRENT(kind) (IS_DELIVERABLE && broadcast_kind[sender] == kind && broadcast[sender].term == memory[self].term)
#define IS_AWAITED(sender_role) (role[sender] == sender_role && !CONTAINS(responders[sender], self) && held_response[self] == 0)

/* peer_index is the index of self among the peers of sender. */
proctype run_receiver(byte self; byte sender; byte peer_index) {
	byte missing_entries;
end:	do
	:: ACTION(IS_DELIVERABLE && broadcast[sender].term > memory[self].term, raise_term(broadcast[sender].term))
	:: ACTION(IS_CURRENT(VOTE) && ACCEPTS_LOG(self, broadcast[sender].entries)
			&& (memory[self].vote == NO_REPLICA || memory[self].vote == sender && IS_AWAITED(CANDIDATE)),
		WHEN(catch_up_target[self] != 0, REACH(vote_before_catch_up));
		memory[self].vote = sender; held_response[self] = VOTE)
	:: ACTION(IS_CURRENT(APPEND) && (!IS_SUBSET(broadcast[sender].entries, memory[self].entries) || IS_AWAITED(LEADER)),
		WHEN(role[sender] == QUERYING, REACH(append_from_old_incarnation));
		append_entry())
	/* leases.pml assumes that no quorum acknowledges a heartbeat sent after a later election. */
	:: ACTION(IS_CURRENT(APPEND) && role[sender] == LEADER && BINDING_TERMS >= BIT(memory[self].term + 1), REQUIRE(P6, false))
	od
}
