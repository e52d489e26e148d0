/*
 * Early lock release on one row of one shard. Each transaction locks the row, and then overwrites it or only
 * confirms its read. A value is its writer's number plus one. A leader change loses any suffix of the unapplied log.
 * A writer may first stage its commit, which releases the row. Another shard can then still vote against it.
 */
#include "common.h"

#define TXNS 3
#define EPOCHS 3
#define NOBODY TXNS
/* A commit's number: its epoch, then its position in the log. */
#define NUMBER(position) (epoch * 8 + (position))

mtype = { is_new, is_holding, is_staged, is_proposed, is_confirming, is_committed, is_lost };
mtype phase[TXNS] = is_new;
byte read_value[TXNS], dependency[TXNS], held_epoch[TXNS];
/* The writer whose staged value a transaction has read, until that is proposed. Only the leader knows it. */
byte predecessor[TXNS] = NOBODY;
/* The readable staged commits, and the transactions whose grants say that they have read one. */
byte staged_set, staged_reader_set;

byte commit_log[TXNS], log_length, applied_length;
byte epoch = 1, previous_last_commit, holder = NOBODY;
/* The row has been granted or reclaimed in this epoch. */
bool was_granted;
/* The exposed write, and its position in the log or 0. */
byte exposed_value, exposed_position;

#define APPLIED_VALUE (applied_length == 0 -> 0 : commit_log[applied_length - 1])
#define IS_APPLIED_AT(index, value) (index < applied_length && commit_log[index] == (value))
#define IS_DURABLE(value) ((value) == 0 || IS_APPLIED_AT(0, value) || IS_APPLIED_AT(1, value) || IS_APPLIED_AT(2, value))

#define FOR_EACH_TXN(step) step(0); step(1); step(2)
#define HAS_LOST_PREDECESSOR(u) (predecessor[u] != NOBODY && !CONTAINS(staged_set, predecessor[u]))
#define IS_STAGED_AFTER(u, v) (CONTAINS(staged_set, u) && predecessor[u] == v)
#define READ_IF_LAST_STAGED(u) \
	WHEN(CONTAINS(staged_set, u) && !IS_STAGED_AFTER(0, u) && !IS_STAGED_AFTER(1, u) && !IS_STAGED_AFTER(2, u), \
		read_value[t] = u + 1; predecessor[t] = u; INSERT(staged_reader_set, t))
#define NUMBER_DEPENDENCY(u) WHEN(predecessor[u] == t, predecessor[u] = NOBODY; dependency[u] = NUMBER(log_length))
#define FORGET_PREDECESSOR(u) predecessor[u] = NOBODY
#define DROP_IF_DEPENDENT(u) WHEN(HAS_LOST_PREDECESSOR(u) && CONTAINS(staged_set, u), REACH(staged_dependent_lost); REMOVE(staged_set, u))

#ifdef BUG_COMMIT_BEFORE_PREDECESSOR
#define IS_UNBLOCKED true
#else
#define IS_UNBLOCKED (predecessor[t] == NOBODY)
#endif
#ifdef BUG_RECLAIM_STAGED_READ
#define HAS_READ_STAGED false
#else
#define HAS_READ_STAGED CONTAINS(staged_reader_set, t)
#endif
#ifdef BUG_MOVE_LOST_READ
#define INVALIDATE_TOKEN(u) skip
#else
#define INVALIDATE_TOKEN(u) WHEN(HAS_LOST_PREDECESSOR(u), phase[u] = is_lost; WHEN(holder == u, holder = NOBODY))
#endif
#ifdef BUG_EARLY_READ_ONLY_VOTE
#define MAY_CONFIRM true
#else
#define MAY_CONFIRM (dependency[t] <= NUMBER(applied_length))
#endif
#ifdef BUG_RECLAIM_LOST_READ
#define HAS_DEPENDENCY_SURVIVED true
#else
#define HAS_DEPENDENCY_SURVIVED (dependency[t] <= previous_last_commit)
#endif
#ifdef BUG_REMOVE_LATER_WRITE
#define IS_EXPOSED_APPLIED true
#else
#define IS_EXPOSED_APPLIED (exposed_position == applied_length)
#endif

active [TXNS] proctype run_transaction() {
	byte t = _pid;
end:	do
	:: ACTION(phase[t] == is_new && holder == NOBODY,
		holder = t; was_granted = true; held_epoch[t] = epoch; phase[t] = is_holding; read_value[t] = APPLIED_VALUE;
		WHEN(exposed_position != 0, read_value[t] = exposed_value; dependency[t] = NUMBER(exposed_position));
		FOR_EACH_TXN(READ_IF_LAST_STAGED))
	:: ACTION(phase[t] == is_holding && holder == t && !HAS_LOST_PREDECESSOR(t),
		phase[t] = is_staged; INSERT(staged_set, t); holder = NOBODY)
	:: ACTION(CONTAINS(staged_set, t),
		phase[t] = is_lost; REMOVE(staged_set, t); FOR_EACH_TXN(DROP_IF_DEPENDENT); FOR_EACH_TXN(DROP_IF_DEPENDENT))
	:: ACTION(CONTAINS(staged_set, t) && IS_UNBLOCKED,
		commit_log[log_length] = t + 1; log_length++; phase[t] = is_proposed;
		exposed_value = t + 1; exposed_position = log_length; REMOVE(staged_set, t); FOR_EACH_TXN(NUMBER_DEPENDENCY))
	:: ACTION(phase[t] == is_holding && holder == t && HAS_LOST_PREDECESSOR(t), phase[t] = is_lost; holder = NOBODY)
	:: ACTION(phase[t] == is_holding && holder == t && IS_UNBLOCKED,
		commit_log[log_length] = t + 1; log_length++; phase[t] = is_proposed)
	:: ACTION(phase[t] == is_proposed && holder == t,
		exposed_value = t + 1; exposed_position = log_length; holder = NOBODY)
	:: ACTION(phase[t] == is_holding && holder == t && IS_UNBLOCKED, phase[t] = is_confirming; holder = NOBODY)
	:: ACTION(phase[t] == is_confirming && held_epoch[t] == epoch && MAY_CONFIRM,
		REQUIRE(P5, IS_DURABLE(read_value[t])); phase[t] = is_committed)
	:: ACTION(phase[t] != is_new && phase[t] != is_committed && phase[t] != is_lost && held_epoch[t] < epoch,
		if
		:: held_epoch[t] == epoch - 1 && !was_granted && HAS_DEPENDENCY_SURVIVED && !HAS_READ_STAGED ->
			WHEN(dependency[t] != 0, REACH(dependent_reclaimed));
			WHEN(phase[t] == is_proposed, REACH(lost_proposal_reclaimed); phase[t] = is_holding);
			WHEN(phase[t] == is_staged, REACH(staged_commit_reclaimed); phase[t] = is_holding);
			holder = t; was_granted = true; held_epoch[t] = epoch
		:: else -> phase[t] = is_lost
		fi)
	od
}

active proctype run_shard() {
	byte writer;
end:	do
	:: ACTION(applied_length < log_length,
		writer = commit_log[applied_length] - 1;
		REQUIRE(P5, read_value[writer] == APPLIED_VALUE);
		applied_length++; phase[writer] = is_committed;
		WHEN(holder == writer, holder = NOBODY);
		WHEN(IS_EXPOSED_APPLIED, exposed_position = 0; exposed_value = 0);
		writer = 0)
	:: ACTION(staged_set == 0 && applied_length == log_length, /* a planned move */
		FOR_EACH_TXN(INVALIDATE_TOKEN); FOR_EACH_TXN(FORGET_PREDECESSOR))
	:: ACTION(epoch < EPOCHS,
		staged_set = 0; FOR_EACH_TXN(FORGET_PREDECESSOR);
		previous_last_commit = NUMBER(applied_length); log_length = applied_length;
		epoch++; holder = NOBODY; was_granted = false; exposed_position = 0; exposed_value = 0)
	od
}
