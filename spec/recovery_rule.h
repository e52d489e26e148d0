/* Part of recovery.pml: the rule of internal/engine/replication/recovery.go and session.go. */

inline clear_floor(replica) {
	log_floor[replica] = 0;
	reported_entries[2 * replica] = 0;
	reported_entries[2 * replica + 1] = 0
}

inline drop_old_messages() {
	broadcast_kind[self] = 0;
	CLEAR(broadcast[self])
}

inline check_catch_up() {
	WHEN(memory[self].entries >= log_floor[self], clear_floor(self))
}

#ifdef BUG_REPORT_DURABLE_LOG
#define REPORT(self, index) disk[PEER(self, index)].entries
#else
#define REPORT(self, index) memory[PEER(self, index)].entries
#endif

#ifdef BUG_NO_ANSWER_WHILE_QUERYING
#define CAN_ANSWER(self, index) (role[PEER(self, index)] != QUERYING)
#else
#define CAN_ANSWER(self, index) true
#endif

#ifdef BUG_ONE_QUERY_ROUND
#define IS_LAST_ROUND(self) true
#else
#define IS_LAST_ROUND(self) is_second_round[self]
#endif

#ifdef BUG_COUNT_SELF_AS_WITNESS
#define HAS_ALL_REPORTS(self) (witnesses[self] != 0)
#else
#define HAS_ALL_REPORTS(self) (witnesses[self] == 3)
#endif

#define CAN_QUERY(self, index) (role[self] == QUERYING && !CONTAINS(witnesses[self], index) && CAN_ANSWER(self, index))
#ifdef BUG_NO_RECOVERY_RULE
#define CAN_JOIN(self) (role[self] == QUERYING)
#else
#define CAN_JOIN(self) (role[self] == QUERYING && HAS_ALL_REPORTS(self) && IS_LAST_ROUND(self))
#endif
#ifdef BUG_FIXED_FLOOR
#define HAS_NEW_REPORT(self, index) false
#else
#define HAS_NEW_REPORT(self, index) (log_floor[self] != 0 && reported_entries[2 * self + index] != REPORT(self, index))
#endif
#define IS_RECOVERY_IDLE(self) (!(CAN_QUERY(self, 0) || CAN_QUERY(self, 1) || CAN_JOIN(self) \
	|| HAS_NEW_REPORT(self, 0) || HAS_NEW_REPORT(self, 1)))

/* The peer resets its session, forgets this replica's match index, and reports. */
inline query_peer(index) {
	INSERT(witnesses[self], index);
	WHEN(role[PEER(self, index)] == LEADER, REMOVE(responders[PEER(self, index)], self));
	reported_term[self] = MAX(reported_term[self], memory[PEER(self, index)].term);
	if
	:: IS_LAST_ROUND(self) -> reported_entries[2 * self + index] = REPORT(self, index)
	:: else -> WHEN(HAS_ALL_REPORTS(self), is_second_round[self] = true; witnesses[self] = 0; drop_old_messages())
	fi
}

inline repeat_query(index) {
	reported_entries[2 * self + index] = REPORT(self, index);
	WHEN(BEST_REPORT(self) < log_floor[self], log_floor[self] = BEST_REPORT(self); REACH(floor_lowered));
	check_catch_up()
}

inline join_group() {
	role[self] = FOLLOWER;
#ifndef BUG_KEEP_STORED_TERM
	raise_term(reported_term[self]);
#endif
#if defined(BUG_KEEP_STORED_VOTE)
	WHEN(memory[self].vote == NO_REPLICA, memory[self].vote = self);
#elif !defined(BUG_VOTE_IN_REPORTED_TERM)
	memory[self].vote = self;
#endif
#ifndef BUG_NO_FLOOR
	log_floor[self] = BEST_REPORT(self);
#endif
	check_catch_up();
	witnesses[self] = 0;
	is_second_round[self] = false;
	reported_term[self] = 0;
	drop_old_messages()
}

inline raise_term(new_term) {
	WHEN(new_term > memory[self].term,
		memory[self].term = new_term;
		memory[self].vote = NO_REPLICA;
		role[self] = FOLLOWER;
		responders[self] = 0;
		held_response[self] = 0)
}

proctype run_recovery(byte self) {
end:	do
	:: ACTION(CAN_QUERY(self, 0), query_peer(0))
	:: ACTION(CAN_QUERY(self, 1), query_peer(1))
	:: ACTION(CAN_JOIN(self), join_group())
	:: ACTION(HAS_NEW_REPORT(self, 0), repeat_query(0))
	:: ACTION(HAS_NEW_REPORT(self, 1), repeat_query(1))
	od
}
