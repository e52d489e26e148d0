/* Part of membership.pml: the rules of internal/engine/replication/rejoin, relays.go and restart_token.go. */

#ifdef BUG_NO_RELAY
#define CAN_RESPOND true
#else
#define CAN_RESPOND (memory[peer].relays[self] == 0)
#endif

#define NEEDS_HOLDER(voters, holder) (CONTAINS(voters, holder) && COUNT(voters) <= 3)
#define CAN_HOLD_TOKEN(replica, holder) (NEEDS_HOLDER(disk[replica].newest_voters, holder) && NEEDS_HOLDER(LAST_VOTERS(replica), holder))

#ifdef BUG_IGNORE_PENDING
#define IS_PENDING(replica, source) false
#else
#define IS_PENDING(replica, source) (memory[replica].pending_position[source] > disk[replica].newest_position)
#endif
#ifdef BUG_UNRECOVERED_WITNESS
#define RECOVERED_WITNESSES memory[self].witnesses
#else
#define RECOVERED_WITNESSES memory[self].recovered_witnesses
#endif
#ifdef BUG_UNSETTLED_MEMBERSHIP
#define IS_SETTLED true
#else
#define IS_SETTLED disk[self].is_settled
#endif

inline drop_token() {
	token_holder = NO_REPLICA; token_term = 0; token_last = 0; token_membership = 0; is_token_claimed = false
}

inline issue_token() {
	token_holder = peer; token_term = disk[0].term; token_last = LAST(0); token_membership = disk[0].newest_position; is_token_claimed = false
}

inline clear_round() {
	memory[self].witnesses = 0;
	memory[self].recovered_witnesses = 0;
	memory[self].has_token = false
}

inline clear_reports() {
	clear_round();
	memory[self].heard = 0;
	memory[self].is_second_round = false;
	for (other : 0 .. NODES - 1) { memory[self].reported[other] = 0; memory[self].pending_position[other] = 0; memory[self].pending_voters[other] = 0 }
}

inline record_pending(source) {
	memory[self].pending_position[source] = 0;
	memory[self].pending_voters[source] = 0;
	for (log_index : disk[source].commit + 1 .. disk[source].last) {
		WHEN(IS_CHANGE(source, log_index),
			memory[self].pending_position[source] = POSITION(source, log_index); memory[self].pending_voters[source] = VOTERS_AT(source, log_index))
	}
}

inline restart_replica() {
	restart_count++;
	stop_counting(self, QUERYING);
	clear_reports();
	record_pending(self);
	memory[self].target = 0;
	memory[self].is_second_round = IS_REDUCED;
	memory[self].declared = (IS_REDUCED -> ALL_NODES : 0);
	memory[self].unaware = ALL_NODES & ~BIT(self);
	for (other : 0 .. NODES - 1) { memory[self].relays[other] = 0; memory[other].relays[self] = 0; REMOVE(memory[other].unaware, self) };
	WHEN(token_holder == self || self == 0 && is_token_claimed, drop_token());
	WHEN(restart_count == RESTARTS, has_backup = false; clear_disk(backup))
}

inline check_catch_up(replica) {
	WHEN(LAST(replica) >= memory[replica].target, memory[replica].target = 0; REMOVE(damaged_replicas, replica))
}

/* The peer discards the votes and acknowledgments of the earlier incarnations of self. */
inline replace_incarnation() {
	REMOVE(memory[self].unaware, peer);
#ifndef BUG_KEEP_OLD_VOTE
	REMOVE(memory[peer].votes, self);
#endif
	memory[peer].match[self] = 0;
	for (other : 0 .. NODES - 1) { REMOVE(memory[other].relays[peer], self) }
}

/* Sets replica_set to the voters of all memberships that replica considers possible. */
inline find_possible_voters(replica) {
	replica_set = disk[replica].newest_voters;
	for (other : 0 .. NODES - 1) { WHEN(IS_PENDING(replica, other), replica_set = replica_set | memory[replica].pending_voters[other]) }
}

/* No voter of three can be skipped, so such a group needs no relays. */
inline add_relays(holder, restarted, receivers) {
	for (other : 0 .. NODES - 1) {
		WHEN(NODES > 3 && other != holder && CONTAINS((receivers) & memory[restarted].unaware, other), INSERT(memory[holder].relays[other], restarted))
	}
}

inline learn_membership(receiver, sender) {
	WHEN(disk[sender].newest_position > disk[receiver].newest_position,
		disk[receiver].newest_position = disk[sender].newest_position;
		disk[receiver].newest_voters = disk[sender].newest_voters;
		disk[receiver].is_settled = disk[sender].is_settled)
}

inline query_peer() {
	learn_membership(peer, self);
	learn_membership(self, peer);
	WHEN(CONTAINS(memory[self].unaware, peer), replace_incarnation());
	WHEN(memory[self].is_second_round, add_relays(peer, self, memory[self].declared);
		memory[self].reported[(IS_REDUCED -> 0 : peer)] = MAX(memory[self].reported[(IS_REDUCED -> 0 : peer)], LAST(peer)));
#ifndef BUG_RESTART_DROPS_RELAYS
	find_possible_voters(peer);
	WHEN(memory[peer].role != QUERYING, replica_set = memory[peer].declared);
	add_relays(self, peer, replica_set);
#endif
	INSERT(memory[self].heard, peer);
	INSERT(memory[self].witnesses, peer);
	WHEN(IS_RECOVERED(peer), INSERT(memory[self].recovered_witnesses, peer));
	disk[self].term = MAX(disk[self].term, disk[peer].term);
	record_pending(peer);
	WHEN(self == 0 && token_holder == peer,
		is_token_claimed = true;
		WHEN(IS_RECOVERED(peer) && token_membership == disk[peer].newest_position && CAN_HOLD_TOKEN(peer, peer) && token_last == LAST(0) && disk[0].term > 0,
			memory[0].has_token = true; disk[0].term = MAX(disk[0].term, token_term)))
}

/* All other voters have reported, or all but one of at least min_count, and those have recovered. */
inline check_voters(voters, min_count) {
	missing = (voters) & ~BIT(self) & ~RECOVERED_WITNESSES;
	is_sufficient = is_sufficient && (IS_SUBSET((voters) & ~BIT(self), memory[self].witnesses)
		|| COUNT(voters) >= (min_count) && COUNT(missing) == 1 && (!memory[self].is_second_round || IS_SUBSET(missing, memory[self].declared | memory[self].heard)))
}

inline join_group() {
	WHEN(!IS_SUBSET(replica_set & ~BIT(self), memory[self].heard) && CONTAINS(damaged_replicas & replica_set, self) && !memory[self].has_token,
		REACH(bad_disk_skips_voter));
	WHEN(COUNT(replica_set) == 2 && CONTAINS(damaged_replicas & replica_set, self), REACH(bad_disk_joins_two_voters));
	for (member : 0 .. NODES - 1) {
		WHEN(CONTAINS(disk[self].newest_voters, member), memory[self].target = MAX(memory[self].target, memory[self].reported[member]));
#ifndef BUG_RESTART_DROPS_RELAYS
		WHEN(member != self && CONTAINS(replica_set & ~memory[self].heard, member), add_relays(self, member, replica_set))
#endif
	};
	memory[self].declared = (NODES > 3 -> replica_set & ~memory[self].heard : 0);
	memory[self].role = FOLLOWER;
	disk[self].vote = self;
	clear_reports();
	check_catch_up(self)
}

inline finish_round() {
	is_sufficient = true;
	check_voters(disk[self].newest_voters, 5 - IS_SETTLED);
	for (member : 0 .. NODES - 1) { WHEN(IS_PENDING(self, member), check_voters(memory[self].pending_voters[member], 4)) };
	find_possible_voters(self);
	if
	:: is_sufficient || memory[self].has_token || !CONTAINS(replica_set, self) && IS_MAJORITY(RECOVERED_WITNESSES, disk[self].newest_voters) ->
		if
		:: memory[self].is_second_round -> join_group()
		:: else -> clear_round(); memory[self].is_second_round = true; memory[self].declared = replica_set & ~memory[self].heard
		fi
	:: else
	fi
}
