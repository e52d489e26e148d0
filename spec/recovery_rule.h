/* Part of recovery.pml: the rule of internal/engine/replication/rejoin, recovery.go and peers.go. */

inline clear_reports(replica) {
	catch_up_target[replica] = 0;
	reported_losses[replica] = 0;
	reported_entries[2 * replica] = 0;
	reported_entries[2 * replica + 1] = 0
}

/* With a token, one peer may not have heard of the new incarnation. */
inline drop_old_messages() {
	WHEN(!has_token[self], broadcast_kind[self] = 0; CLEAR(broadcast[self]))
}

inline check_catch_up() {
	WHEN(memory[self].entries >= catch_up_target[self], clear_reports(self); memory[self].is_lost = false)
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
#define HAS_ALL_REPORTS(self) (witnesses[self] == 3 || has_token[self] && witnesses[self] != 0)
#endif

/* The registry is relied on only after two replicas were damaged at once, so it hides no other defect. */
#ifdef BUG_NO_REGISTRY
#define IS_REGISTERED false
#else
#define IS_REGISTERED (may_stop && committed_entries != 0)
#endif
#ifdef BUG_JOIN_LOST_QUORUM
#define IS_IN_LOST_QUORUM(self) false
#else
#define IS_IN_LOST_QUORUM(self) (memory[self].is_lost && reported_losses[self] != 0 && MAX(memory[self].term, reported_term[self]) != 0)
#endif
/* With WATERMARKS, an observer learns of each commit before the next fault. */
#ifdef WATERMARKS
#define IS_BEHIND_WATERMARK(self) (MAX(memory[self].entries, BEST_REPORT(self)) < committed_entries)
#else
#define IS_BEHIND_WATERMARK(self) false
#endif
#define IS_REFUSED(self) (IS_IN_LOST_QUORUM(self) || IS_BEHIND_WATERMARK(self) \
	|| memory[self].entries == 0 && BEST_REPORT(self) == 0 && IS_REGISTERED)

#define CAN_QUERY(self, index) (role[self] == QUERYING && !CONTAINS(witnesses[self], index) && CAN_ANSWER(self, index))
#define HAS_SURVEY(self) (role[self] == QUERYING && HAS_ALL_REPORTS(self) && IS_LAST_ROUND(self))
/* A peer that has not finished its first round may have led a term that no disk records. */
#define IS_REVOKING(self, index) (role[PEER(self, index)] == QUERYING && !is_second_round[PEER(self, index)] \
	&& !HAS_ALL_REPORTS(PEER(self, index)) && (memory[self].is_lost || memory[PEER(self, index)].is_lost))
#ifdef BUG_JOIN_BEFORE_REVOCATION
#define MAY_REPEAT_TERM(self) false
#else
#define MAY_REPEAT_TERM(self) (IS_REVOKING(self, 0) || IS_REVOKING(self, 1))
#endif
#define CAN_COLLECT(self) (role[self] == QUERYING && !IS_LAST_ROUND(self) && HAS_ALL_REPORTS(self) && !MAY_REPEAT_TERM(self))
#ifdef BUG_NO_RECOVERY_RULE
#define CAN_JOIN(self) (role[self] == QUERYING)
#else
#define CAN_JOIN(self) (HAS_SURVEY(self) && !IS_REFUSED(self))
#endif
#if defined(BUG_FIXED_TARGET)
#define CAN_LOWER_TARGET(self) false
#elif defined(BUG_LOWER_REFUSED_TARGET)
#define CAN_LOWER_TARGET(self) true
#else
#define CAN_LOWER_TARGET(self) (!IS_REFUSED(self))
#endif
#define HAS_NEW_REPORT(self, index) ((catch_up_target[self] != 0 || HAS_SURVEY(self) && IS_REFUSED(self)) \
	&& (reported_entries[2 * self + index] != REPORT(self, index) \
		|| CONTAINS(reported_losses[self], index) != memory[PEER(self, index)].is_lost))
#define IS_RECOVERY_IDLE(self) (!(CAN_QUERY(self, 0) || CAN_QUERY(self, 1) || CAN_COLLECT(self) || CAN_JOIN(self) \
	|| HAS_NEW_REPORT(self, 0) || HAS_NEW_REPORT(self, 1)))

inline record_report(index) {
	reported_entries[2 * self + index] = REPORT(self, index);
	REMOVE(reported_losses[self], index);
	WHEN(memory[PEER(self, index)].is_lost, INSERT(reported_losses[self], index))
}

inline start_collecting() {
	is_second_round[self] = true;
	witnesses[self] = 0
}

/* The peer replaces its cookie, forgets this replica's match index, and reports. */
inline query_peer(index) {
	INSERT(witnesses[self], index);
	claim_token(index);
	WHEN(role[PEER(self, index)] == LEADER, REMOVE(responders[PEER(self, index)], self));
	reported_term[self] = MAX(reported_term[self], memory[PEER(self, index)].term);
	if
	:: IS_LAST_ROUND(self) -> record_report(index)
	:: else -> WHEN(HAS_ALL_REPORTS(self), drop_old_messages()); WHEN(CAN_COLLECT(self), start_collecting())
	fi
}

inline repeat_query(index) {
	WHEN(role[self] == QUERYING, reported_term[self] = MAX(reported_term[self], memory[PEER(self, index)].term));
	record_report(index);
	WHEN(CAN_LOWER_TARGET(self) && BEST_REPORT(self) < catch_up_target[self],
		catch_up_target[self] = BEST_REPORT(self); REACH(target_lowered));
	WHEN(role[self] != QUERYING, check_catch_up())
}

inline join_group() {
	WHEN(has_token[self] && witnesses[self] != 3 && committed_entries != 0, REACH(join_with_one_witness));
	role[self] = FOLLOWER;
#ifndef BUG_KEEP_STORED_TERM
	raise_term(reported_term[self]);
#endif
#if defined(BUG_KEEP_STORED_VOTE)
	WHEN(memory[self].vote == NO_REPLICA, memory[self].vote = self);
#elif !defined(BUG_VOTE_IN_REPORTED_TERM)
	memory[self].vote = self;
#endif
#ifndef BUG_NO_TARGET
	catch_up_target[self] = BEST_REPORT(self);
#endif
	check_catch_up();
	witnesses[self] = 0;
	is_second_round[self] = false;
	reported_term[self] = 0;
	drop_old_messages();
	has_token[self] = false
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
	:: ACTION(CAN_COLLECT(self), start_collecting())
	:: ACTION(CAN_JOIN(self), join_group())
	:: ACTION(HAS_NEW_REPORT(self, 0), repeat_query(0))
	:: ACTION(HAS_NEW_REPORT(self, 1), repeat_query(1))
	od
}
