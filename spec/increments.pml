/*
 * The increment mode on one row, whose minimum is 0. Each transaction withdraws 1, deposits 1 or reads. One that does not
 * fit returns its lock and asks for the exclusive mode, which may be downgraded.
 * A call may fail a condition on another row. Its vote then ends its lock without a log entry, and a resume may pass that condition.
 * This shard is its primary, or prepares and learns of the decision.
 * When all have ended, the committed ones are executed in the order of their order points, and compared with what they
 * read, with the stored row and with a snapshot.
 */
#include "common.h"

#define TXNS 3
#define NOBODY TXNS
#define INITIAL_VALUE 1
#ifndef FAULTS
#define FAULTS 3 /* leader losses, moves, resumes, victims, failed conditions and snapshots together */
#endif

#define SHARED 1
#define EXCLUSIVE 2
#define INCREMENT 3
#define CONFLICTS(left, right) (left != 0 && right != 0 && (left != right || left == EXCLUSIVE))

/* Phases. */
#define ASKING 0
#define GRANTED 1
#define VOTING 2 /* The call has failed on another row. */
#define ORDERED 3
#define STAGED 4
#define PROPOSED 5
#define PREPARED 6
#define COMMITTED 7
#define ABORTED 8
#define HAS_ENDED(txn) (phase[txn] >= COMMITTED)

/* Commands. */
#define COMMIT 1
#define PREPARE 2
#define COMMIT_PREPARED 3

/* The transactions, as their coordinators know them. dependency is the writer of a value that was not applied. */
short delta[TXNS], seen[TXNS];
byte refused, mode[TXNS], phase[TXNS], dependency[TXNS] = NOBODY;
byte serial_order[TXNS], ordered_count;

/* The leader. logged_value follows the proposals. A reservation is pending until its command is applied. */
byte held[TXNS], granted_mode, reserved, claimable, fenced, staged_txn = NOBODY, last_writer = NOBODY, base_writer = NOBODY;
short logged_value = INITIAL_VALUE, base_value = INITIAL_VALUE;
byte log_txn[4], log_kind[4], log_length;
short log_value[4];

/* Every replica. */
short stored_value = INITIAL_VALUE, view_value;
byte prepared, included, snapshot_count, fault_count;
bool has_view, is_cut_pending;
byte cut_index;

hidden byte other, slot;
hidden short sum;

#define ANY(test) (test(0) || test(1) || test(2))
#define WITHDRAWAL(txn) (CONTAINS(reserved, txn) && delta[txn] < 0 -> 1 : 0)
#define WITHDRAWALS (WITHDRAWAL(0) + WITHDRAWAL(1) + WITHDRAWAL(2))
#define FENCED_WITHDRAWAL(txn) (CONTAINS(fenced, txn) && held[txn] == INCREMENT && delta[txn] < 0 -> 1 : 0)
#define IS_BLOCKED(txn) (CONFLICTS(held[(txn + 1) % TXNS], mode[txn]) || CONFLICTS(held[(txn + 2) % TXNS], mode[txn]))
#define HAS_CALLED(txn) (txn == 0 || delta[txn] != delta[(txn + 2) % TXNS] || phase[(txn + 2) % TXNS] != ASKING || mode[(txn + 2) % TXNS] == EXCLUSIVE)
#define IS_OPEN(txn) (!HAS_ENDED(txn))
#define IS_INCLUDED_AND_OPEN(txn) (CONTAINS(included, txn) && !HAS_ENDED(txn))
#define IS_LOST(writer) (writer != NOBODY && phase[writer] != COMMITTED)
#define AWAITS_STAGED(txn) (staged_txn != NOBODY && dependency[txn] == staged_txn)

#ifdef BUG_RESERVE_ON_STAGED_VALUE
#define IS_VALUE_KNOWN true
#define TESTED_VALUE (staged_txn == NOBODY -> base_value : seen[staged_txn % TXNS] + delta[staged_txn % TXNS])
#else
#define IS_VALUE_KNOWN (staged_txn == NOBODY)
#ifdef BUG_RELY_ON_PROPOSED_DEPOSIT
#define TESTED_VALUE logged_value
#else
#define TESTED_VALUE base_value
#endif
#endif

#ifdef BUG_IGNORE_PENDING
#define FITS(txn) (delta[txn] > 0 || TESTED_VALUE >= 1)
#else
#define FITS(txn) (delta[txn] > 0 || TESTED_VALUE - WITHDRAWALS >= 1)
#endif

#ifdef BUG_RECLAIM_AFTER_INCREMENT
#define IS_TAKEN(txn) CONFLICTS(granted_mode, mode[txn])
#else
#define IS_TAKEN(txn) (granted_mode != 0 && (granted_mode != SHARED || mode[txn] != SHARED))
#endif

inline release(txn) { held[txn] = 0; REMOVE(reserved, txn); REMOVE(claimable, txn) }

inline propose(txn, kind) {
	log_txn[log_length] = txn; log_kind[log_length] = kind;
	if
	:: kind != PREPARE && mode[txn] == INCREMENT ->
#ifdef BUG_SUM_FROM_APPLIED_VALUE
		logged_value = stored_value + delta[txn]
#else
		logged_value = logged_value + delta[txn]
#endif
	:: kind != PREPARE && mode[txn] == EXCLUSIVE -> /* It replaces the account, with all that is pending. */
		logged_value = seen[txn] + delta[txn]; base_value = logged_value; reserved = 0; WHEN(kind == COMMIT, base_writer = txn)
	:: else
	fi;
	WHEN(kind == COMMIT, last_writer = txn);
	log_value[log_length] = logged_value; log_length++
}

inline abort(txn) {
	phase[txn] = ABORTED; release(txn); REMOVE(prepared, txn); WHEN(staged_txn == txn, staged_txn = NOBODY)
}

inline apply_entry() {
	other = log_txn[0];
	if
	:: log_kind[0] == PREPARE -> phase[other] = PREPARED; INSERT(prepared, other)
	:: else ->
		stored_value = log_value[0]; phase[other] = COMMITTED; REMOVE(prepared, other);
		WHEN(CONTAINS(reserved, other), base_value = base_value + delta[other]);
		release(other); WHEN(last_writer == other, last_writer = NOBODY); WHEN(base_writer == other, base_writer = NOBODY);
		if
		:: has_view && !is_cut_pending && CONTAINS(included, other) ->
#ifdef BUG_VIEW_TAKES_SUM
			view_value = stored_value
#else
			view_value = (mode[other] == INCREMENT -> view_value + delta[other] : stored_value)
#endif
		:: else
		fi
	fi;
	for (slot : 0 .. 2) { log_txn[slot] = log_txn[slot + 1]; log_kind[slot] = log_kind[slot + 1]; log_value[slot] = log_value[slot + 1] }
	log_length--; log_txn[3] = 0; log_kind[3] = 0; log_value[3] = 0;
	WHEN(is_cut_pending, cut_index--)
}

/* Only the next epoch accepts a claim, and only before its first move or snapshot. */
inline refuse_claims() {
	for (other : 0 .. TXNS - 1) { WHEN(CONTAINS(claimable, other), abort(other)) }
}

inline lose_leader() {
	refuse_claims();
	for (slot : 0 .. 3) { log_txn[slot] = 0; log_kind[slot] = 0; log_value[slot] = 0 }
	log_length = 0; logged_value = stored_value; base_value = stored_value;
	granted_mode = 0; reserved = 0; claimable = 0; staged_txn = NOBODY; last_writer = NOBODY; base_writer = NOBODY;
	WHEN(is_cut_pending || ANY(IS_INCLUDED_AND_OPEN) || (included & prepared) != 0, has_view = false; is_cut_pending = false; cut_index = 0);
	for (other : 0 .. TXNS - 1) {
		if
		:: CONTAINS(prepared, other) ->
			held[other] = mode[other];
#ifndef BUG_PREPARE_WITHOUT_RESERVATION
			WHEN(mode[other] == INCREMENT, INSERT(reserved, other))
#endif
		:: CONTAINS(fenced, other) -> WHEN(held[other] == INCREMENT, INSERT(reserved, other))
		:: !CONTAINS(prepared | fenced, other) ->
			held[other] = 0;
			WHEN(phase[other] != ASKING && !HAS_ENDED(other), phase[other] = MIN(phase[other], ORDERED); INSERT(claimable, other))
		fi
	}
	for (other : 0 .. TXNS - 1) {
#ifndef BUG_RECLAIM_LOST_BASE
		WHEN(CONTAINS(claimable, other) && IS_LOST(dependency[other]), abort(other));
#endif
		dependency[other] = NOBODY
	}
}

inline check_history() {
	sum = INITIAL_VALUE;
	for (slot : 0 .. TXNS - 1) {
		WHEN(has_view && slot == snapshot_count, REQUIRE(P5, view_value == sum));
		other = serial_order[slot];
		if
		:: slot < ordered_count && phase[other] == COMMITTED ->
			REQUIRE(P5, mode[other] == INCREMENT || seen[other] == sum); sum = sum + delta[other]; REQUIRE(P5, sum >= 0)
		:: else
		fi
	}
	WHEN(has_view && snapshot_count == TXNS, REQUIRE(P5, view_value == sum));
	REQUIRE(P5, stored_value == sum)
}

#ifdef BUG_READ_APPLIED_VALUE
#define READ_VALUE base_value
#else
#define READ_VALUE logged_value
#endif

#ifdef BUG_FENCE_WITHOUT_RESERVATION
#define FENCE(txn) INSERT(fenced, txn); REMOVE(reserved, txn)
#else
#define FENCE(txn) INSERT(fenced, txn)
#endif

#ifdef BUG_CLAIM_WITHOUT_RESERVATION
#define RESTORE(txn) held[txn] = mode[txn]
#elif defined(BUG_VOTER_RECLAIMS_RESERVATION)
#define RESTORE(txn) held[txn] = mode[txn]; WHEN(mode[txn] == INCREMENT, INSERT(reserved, txn))
#else
#define RESTORE(txn) held[txn] = mode[txn]; WHEN(mode[txn] == INCREMENT && phase[txn] != VOTING, INSERT(reserved, txn))
#endif

#define OBSERVE_GRANT(txn) granted_mode = (granted_mode == 0 || granted_mode == mode[txn] -> mode[txn] : EXCLUSIVE)
#ifdef BUG_RESUME_IS_NO_GRANT
#define OBSERVE_RESUME(txn) skip
#else
#define OBSERVE_RESUME(txn) OBSERVE_GRANT(txn)
#endif

#ifdef BUG_REPEAT_DECISION
#define MAY_DECIDE(txn) (CONTAINS(prepared, txn) && log_length < 3)
#else
#define MAY_DECIDE(txn) (CONTAINS(prepared, txn) && held[txn] != 0)
#endif

#ifdef BUG_RESUME_DROPS_RESERVATION
#define REPEAT_REQUEST(txn) REMOVE(reserved, txn)
#else
#define REPEAT_REQUEST(txn) skip
#endif

#ifdef BUG_DOWNGRADE_WITHOUT_DEPENDENCY
#define INCLUDE_PROPOSED_WRITER skip
#else
#define INCLUDE_PROPOSED_WRITER base_writer = last_writer
#endif

#define HAS_LOST_READ(txn) (dependency[txn] != NOBODY && phase[dependency[txn] % TXNS] == ABORTED)
#define MAY_FINISH(txn) (held[txn] != 0 && !AWAITS_STAGED(txn) && !HAS_LOST_READ(txn))

#define TXN_ACTIONS(txn) \
	/* The lock is granted by its mode. Its reply waits for the test. */ \
	:: ACTION(phase[txn] == ASKING && held[txn] == 0 && HAS_CALLED(txn) && !IS_BLOCKED(txn), \
		held[txn] = mode[txn]; OBSERVE_GRANT(txn); \
		if \
		:: mode[txn] != INCREMENT && staged_txn != NOBODY -> seen[txn] = seen[staged_txn] + delta[staged_txn]; dependency[txn] = staged_txn \
		:: mode[txn] != INCREMENT && staged_txn == NOBODY -> seen[txn] = READ_VALUE; dependency[txn] = last_writer \
		:: else \
		fi; \
		WHEN(mode[txn] != INCREMENT, phase[txn] = GRANTED; WHEN(seen[txn] + delta[txn] < 0, REACH(condition_failed); delta[txn] = 0))) \
	:: ACTION(phase[txn] == ASKING && held[txn] == INCREMENT && IS_VALUE_KNOWN, \
		if \
		:: FITS(txn) -> \
			REQUIRE(P7, delta[txn] > 0 || base_value - FENCED_WITHDRAWAL(0) - FENCED_WITHDRAWAL(1) - FENCED_WITHDRAWAL(2) >= 1); \
			INSERT(reserved, txn); dependency[txn] = base_writer; phase[txn] = GRANTED \
		:: else -> REACH(increment_refused); held[txn] = 0; mode[txn] = EXCLUSIVE; INSERT(refused, txn) \
		fi) \
	/* A refused increment finds the row free, and is downgraded. Others that fit may join it. */ \
	:: ACTION(phase[txn] == ASKING && CONTAINS(refused, txn) && held[0] + held[1] + held[2] == 0 && staged_txn == NOBODY, \
		REACH(increment_downgraded); base_value = logged_value; reserved = 0; INCLUDE_PROPOSED_WRITER; phase[txn] = GRANTED; \
		if \
		:: base_value + delta[txn] >= 0 -> mode[txn] = INCREMENT; INSERT(reserved, txn); dependency[txn] = base_writer \
		:: else -> mode[txn] = SHARED; seen[txn] = logged_value; dependency[txn] = last_writer; delta[txn] = 0 \
		fi; \
		held[txn] = mode[txn]; OBSERVE_GRANT(txn)) \
	:: ACTION(phase[txn] == GRANTED, phase[txn] = ORDERED; serial_order[ordered_count] = txn; ordered_count++) \
	:: ACTION((phase[txn] == GRANTED || phase[txn] == VOTING || phase[txn] == ORDERED || phase[txn] == STAGED || phase[txn] == PREPARED), abort(txn)) \
	:: ACTION(phase[txn] == ORDERED && MAY_FINISH(txn) && delta[txn] == 0 && (dependency[txn] == NOBODY || phase[dependency[txn] % TXNS] == COMMITTED), \
		phase[txn] = COMMITTED; release(txn)) \
	:: ACTION(phase[txn] == ORDERED && MAY_FINISH(txn) && delta[txn] != 0 && mode[txn] == EXCLUSIVE && staged_txn == NOBODY, \
		phase[txn] = STAGED; staged_txn = txn; held[txn] = 0) \
	/* The primary releases at its proposal, which includes every later release. */ \
	:: ACTION(phase[txn] == STAGED || phase[txn] == ORDERED && MAY_FINISH(txn) && delta[txn] != 0, \
		propose(txn, COMMIT); phase[txn] = PROPOSED; held[txn] = 0; WHEN(staged_txn == txn, staged_txn = NOBODY)) \
	:: ACTION(phase[txn] == ORDERED && MAY_FINISH(txn) && delta[txn] != 0, propose(txn, PREPARE); phase[txn] = PROPOSED) \
	:: ACTION(MAY_DECIDE(txn), WHEN(phase[txn] == COMMITTED, REACH(decision_repeated)); \
		phase[txn] = COMMITTED; propose(txn, COMMIT_PREPARED); held[txn] = 0) \
	:: ACTION(CONTAINS(claimable, txn) && !IS_TAKEN(txn) && !IS_BLOCKED(txn), REACH(lock_reclaimed); REMOVE(claimable, txn); RESTORE(txn)) \
	:: ACTION(fault_count < FAULTS && phase[txn] == GRANTED && held[txn] != 0, fault_count++; phase[txn] = ABORTED; FENCE(txn)) \
	:: ACTION(CONTAINS(fenced, txn), REMOVE(fenced, txn); release(txn)) \
	:: ACTION(fault_count < FAULTS && phase[txn] == GRANTED && mode[txn] == INCREMENT, fault_count++; phase[txn] = VOTING) \
	:: ACTION(phase[txn] == VOTING && held[txn] != 0, REACH(vote_ended_reservation); release(txn)) \
	/* The resume runs the steps again. A lock without a reservation is tested. */ \
	:: ACTION(phase[txn] == VOTING && held[txn] != 0, OBSERVE_RESUME(txn); \
		if :: CONTAINS(reserved, txn) -> phase[txn] = GRANTED :: else -> REACH(resume_tested_again); phase[txn] = ASKING fi) \
	/* A new owner finds the lock and the reservation of the old one. */ \
	:: ACTION(fault_count < FAULTS && phase[txn] == GRANTED && held[txn] == INCREMENT, fault_count++; REPEAT_REQUEST(txn))

#define IS_ORDERED_WRITER(txn) (phase[txn] >= ORDERED && !HAS_ENDED(txn))

active proctype run_shard() {
	/* Each combination of a withdrawal with two other transactions. */
	atomic {
		delta[0] = -1;
		if :: delta[1] = -1; delta[2] = -1 :: delta[1] = -1; delta[2] = 1 :: delta[1] = -1 :: delta[1] = 1 fi;
		for (other : 0 .. TXNS - 1) { mode[other] = (delta[other] == 0 -> SHARED : INCREMENT) }
		if :: delta[2] == 1 -> mode[2] = EXCLUSIVE :: skip fi
	}
	do
	TXN_ACTIONS(0)
	TXN_ACTIONS(1)
	TXN_ACTIONS(2)
	:: ACTION(log_length > 0 && !(is_cut_pending && cut_index == 0), apply_entry())
	:: ACTION(fault_count < FAULTS, fault_count++; lose_leader())
	/* A planned move follows the last entry. The image has the reservations, and the next leader reads the row. */
	:: ACTION(fault_count < FAULTS && log_length == 0 && staged_txn == NOBODY,
		fault_count++; logged_value = stored_value; base_value = stored_value;
#ifdef BUG_MOVE_WITHOUT_RESERVATIONS
		reserved = 0;
#endif
		refuse_claims())
	/* The cut includes the ordered holders, and ends the reclaim period. */
	:: ACTION(fault_count < FAULTS && !has_view,
		fault_count++; has_view = true; is_cut_pending = true; cut_index = log_length; snapshot_count = ordered_count; included = 0;
		refuse_claims();
		for (other : 0 .. TXNS - 1) {
			WHEN(IS_ORDERED_WRITER(other) || CONTAINS(prepared, other), INSERT(included, other))
		})
	:: ACTION(is_cut_pending && cut_index == 0, REACH(view_opened); is_cut_pending = false; view_value = stored_value)
	:: d_step { !ANY(IS_OPEN) && log_length == 0 && prepared == 0 && !is_cut_pending -> check_history(); skip }; break
	od
}
