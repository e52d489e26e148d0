/*
 * Runs of "edgechase recover" on one shard. Each run lists any nodes as lost, although they keep running, and stops at any step.
 * Runs overlap. A run sends its requests one at a time, and the shard elects, commits and changes its voters between them.
 *
 * P5: a plan without a loss continues every acknowledged entry; the newest generation keeps all that it has acknowledged;
 * a replica joins a generation only with committed entries of that generation; a route never returns to an earlier one.
 *
 * Each entry is a unique serial number, which the protocol cannot see; it compares only terms and indexes.
 * Elections and commits are atomic, because recovery.pml checks their interleavings with syncs and restarts.
 */
#include "common.h"

#ifndef ENTRIES
#define ENTRIES 3
#endif
#ifndef RUNS
#define RUNS 1
#endif
/* The number of demotions and promotions. */
#ifndef CHANGES
#define CHANGES 0
#endif
#define ALL_NODES 7
#ifndef VOTERS
#define VOTERS ALL_NODES
#endif
#define COUNT(set) (((set) & 1) + ((set) >> 1 & 1) + ((set) >> 2 & 1))
#define IS_QUORUM(set, voters) (2 * COUNT((set) & (voters)) > COUNT(voters))

/* A log is the chain of predecessors from its last entry. Entry 0 is the initial position. */
#define MAX_ENTRIES (ENTRIES + RUNS)
byte entry_term[MAX_ENTRIES + 1], entry_voters[MAX_ENTRIES + 1];
byte entry_log[MAX_ENTRIES + 1]; /* the set of the entries through it */
byte entry_count, append_count, change_count;

byte term[3], last[3], commit[3], generation[3], seal[3];
byte candidates[3]; /* the nodes that may begin a generation for one of the runs that have sealed the replica */
byte leaders;

/* By generation, which is 1 + the run. base is the first entry. */
byte parent[RUNS + 1], base[RUNS + 1];
byte surveyed[RUNS + 1], sealed[RUNS + 1], reported_last[3 * (RUNS + 1)], reported_commit[3 * (RUNS + 1)], reported_generation[3 * (RUNS + 1)];
byte reported_candidates[RUNS + 1];
byte started_count;
byte route_generation; /* of one coordinator */

/* History variables. */
byte acknowledged[RUNS + 1];
byte lossless; /* generations whose plan has claimed to lose nothing */
byte routed_generation;

hidden byte member, source, intact, at;

#define HOLDS(log, entry) CONTAINS(entry_log[log], entry)
/* Serial numbers grow with the index within a term. */
#define IS_BEHIND(left, right) (entry_term[left] < entry_term[right] || entry_term[left] == entry_term[right] && (left) < (right))
#define IN_GROUP(replica) (seal[replica] == 0)
#ifdef BUG_OBEY_OLD_GENERATION
#define IS_LINKED(left, right) IN_GROUP(right)
#else
#define IS_LINKED(left, right) (IN_GROUP(right) && generation[left] == generation[right])
#endif
/* While a membership is pending, a quorum is one of both. */
#define HAS_QUORUM(set) (IS_QUORUM(set, entry_voters[last[self]]) && IS_QUORUM(set, entry_voters[commit[self]]))

inline append_entry(replica, voters) {
	entry_count++;
	entry_term[entry_count] = term[replica];
	entry_voters[entry_count] = voters;
	entry_log[entry_count] = entry_log[last[replica]] | BIT(entry_count);
	last[replica] = entry_count
}

inline check_history() {
	for (member : 1 .. RUNS) {
		WHEN(CONTAINS(lossless, member), REQUIRE(P5, IS_SUBSET(acknowledged[parent[member]], entry_log[base[member]])))
	}
}

inline win_election() {
	term[self] = MAX(term[self], term[peer]) + 1;
	term[peer] = term[self];
	REMOVE(leaders, peer);
	INSERT(leaders, self);
	REQUIRE(P5, IS_SUBSET(acknowledged[generation[self]], entry_log[last[self]]));
	append_count++;
	append_entry(self, entry_voters[last[self]])
}

/* The peer may be the leader itself. */
inline replicate_log(is_commit_received) {
	REQUIRE(P5, HOLDS(last[self], commit[peer]));
	WHEN(peer != self, REMOVE(leaders, peer));
	term[peer] = term[self];
	last[peer] = last[self];
	WHEN(HAS_QUORUM(BIT(self) | BIT(peer)),
		commit[self] = last[self];
		acknowledged[generation[self]] = acknowledged[generation[self]] | entry_log[last[self]];
		WHEN(is_commit_received, commit[peer] = commit[self]));
	check_history()
}

/* slot.adoptGeneration, for a claim of peer. */
inline adopt_generation() {
	REMOVE(leaders, self);
	if
#ifdef BUG_KEEP_UNDONE_LOG
	:: true
#else
	:: generation[self] == parent[generation[peer]] && HOLDS(base[generation[peer]], commit[self]) -> REACH(copy_is_kept)
#endif
	:: else -> last[self] = 0; commit[self] = 0; REACH(copy_is_replaced)
	fi;
	generation[self] = generation[peer];
	WHEN(seal[self] <= generation[self], seal[self] = 0; candidates[self] = 0);
	term[self] = MAX(term[self], entry_term[base[generation[self]]])
}

/* A replica that has adopted a generation is a learner until it holds its first entry. */
#define IS_CURRENT(replica) HOLDS(last[replica], base[generation[replica]])
#define CAN_LEAD (IN_GROUP(self) && IS_LINKED(self, peer) && IS_CURRENT(self) && CONTAINS(entry_voters[last[self]], self))
#define CAN_REPLICATE (CONTAINS(leaders, self) && IS_LINKED(self, peer) && term[peer] <= term[self])

proctype run_pair(byte self; byte peer) {
end:	do
	:: ACTION(append_count < ENTRIES && CAN_LEAD && HAS_QUORUM(BIT(self) | BIT(peer)) && !IS_BEHIND(last[self], last[peer]), win_election())
	:: ACTION(CAN_REPLICATE, replicate_log(false))
	:: ACTION(CAN_REPLICATE && self != peer, replicate_log(true))
#ifndef BUG_OBEY_OLD_GENERATION
	:: ACTION(generation[self] < generation[peer], adopt_generation())
#endif
	/* A demotion, never below two voters; or a promotion of a learner that has caught up. */
	:: ACTION(change_count < CHANGES && append_count < ENTRIES && CONTAINS(leaders, self) && self != peer && commit[self] == last[self]
			&& (entry_voters[last[self]] == ALL_NODES || !CONTAINS(entry_voters[last[self]], peer) && last[peer] == last[self]),
		change_count++; append_count++; append_entry(self, entry_voters[last[self]] ^ BIT(peer)))
	od
}

proctype run_replica(byte self) {
end:	do
	:: ACTION(append_count < ENTRIES && CONTAINS(leaders, self), append_count++; append_entry(self, entry_voters[last[self]]))
#ifdef COORDINATOR
	/* route.filterGeneration, for a view of this leader. */
#ifdef BUG_ROUTE_TO_OLD_GENERATION
	:: ACTION(CONTAINS(leaders, self),
#else
	:: ACTION(CONTAINS(leaders, self) && generation[self] >= route_generation,
#endif
		route_generation = generation[self];
		REQUIRE(P5, route_generation >= routed_generation);
		routed_generation = route_generation)
#endif
	od
}

#define REPORT(array, replica) array[3 * number + (replica)]
#define IS_BETTER(left, right) (REPORT(reported_generation, left) > REPORT(reported_generation, right) \
	|| REPORT(reported_generation, left) == REPORT(reported_generation, right) && IS_BEHIND(REPORT(reported_last, right), REPORT(reported_last, left)))

inline read_replica(replica) {
	REPORT(reported_last, replica) = last[replica];
	REPORT(reported_commit, replica) = commit[replica];
	REPORT(reported_generation, replica) = generation[replica];
	INSERT(sealed[number], replica)
}

inline seal_replica(replica) {
	seal[replica] = number;
	candidates[replica] = candidates[replica] | surveyed[number];
	reported_candidates[number] = reported_candidates[number] | candidates[replica];
	REMOVE(leaders, replica);
	read_replica(replica)
}

inline select_source() {
	source = 3;
	for (member : 0 .. 2) {
		WHEN(CONTAINS(surveyed[number], member) && REPORT(reported_last, member) != 0 && (source == 3 || IS_BETTER(member, source)), source = member)
	}
}

#ifdef BUG_TRUST_HALF_OF_THE_VOTERS
#define MAY_LOSE(voters) IS_QUORUM(~intact, voters)
#else
#define MAY_LOSE(voters) (IS_QUORUM(~intact, voters) || !IS_QUORUM(intact, voters) && !IS_QUORUM(surveyed[number], ALL_NODES))
#endif

/* shardSurvey.assessLoss: the survivors meet every quorum of each membership from the last committed one. */
inline assess_loss() {
	intact = 0;
	for (member : 0 .. 2) {
		WHEN(CONTAINS(surveyed[number], member) && REPORT(reported_generation, member) == REPORT(reported_generation, source), INSERT(intact, member))
	}
	INSERT(lossless, number);
	for (member : 0 .. 2) { WHEN(REPORT(reported_generation, member) > REPORT(reported_generation, source), REMOVE(lossless, number)) }
#ifndef BUG_IGNORE_EARLIER_RUN
	WHEN(!IS_SUBSET(reported_candidates[number], surveyed[number]), REMOVE(lossless, number));
#endif
	WHEN(!HOLDS(REPORT(reported_last, source), base[REPORT(reported_generation, source)]), REMOVE(lossless, number));
	/* With three nodes, the committed membership alone would suffice, so this model does not show that the pending ones are needed. */
	for (at : 0 .. MAX_ENTRIES) {
		WHEN(at >= REPORT(reported_commit, source) && HOLDS(REPORT(reported_last, source), at) && MAY_LOSE(entry_voters[at]), REMOVE(lossless, number))
	}
}

/* slot.beginGeneration. */
inline begin_generation() {
	select_source();
#ifdef BUG_ORDER_WITHOUT_SEAL
	WHEN(source != 3 && generation[source] < number,
#else
	WHEN(source != 3 && seal[source] == number,
#endif
		assess_loss();
		WHEN(CONTAINS(lossless, number), REACH(plan_without_loss));
		WHEN(!CONTAINS(lossless, number), REACH(plan_with_loss));
		parent[number] = REPORT(reported_generation, source);
		generation[source] = number;
		seal[source] = 0;
		candidates[source] = 0;
		last[source] = REPORT(reported_last, source);
		term[source] = MAX(MAX(term[0], term[1]), term[2]) + 1;
		append_entry(source, BIT(source));
		commit[source] = last[source];
		base[number] = last[source];
		INSERT(leaders, source);
		/* An earlier run whose source was sealed by this one must have been found, or must never begin. */
		for (member : 1 .. RUNS) {
			WHEN(member != number && base[member] != 0 && CONTAINS(lossless, number) && CONTAINS(lossless, member), REQUIRE(P5, parent[member] != parent[number]))
		}
		check_history())
}

#define CAN_SEAL(replica) (CONTAINS(surveyed[number] & ~sealed[number], replica) && seal[replica] < number && generation[replica] < number)

proctype run_command(byte number) {
end_start:
	atomic {
		started_count == number - 1;
		started_count++;
		if
		:: surveyed[number] = 1
		:: surveyed[number] = 3
		:: surveyed[number] = 6
#if RUNS > 1
		:: surveyed[number] = 4
		:: surveyed[number] = 5
		:: surveyed[number] = 7
#endif
		fi
	}
end:	do
	:: ACTION(CAN_SEAL(0), seal_replica(0))
#ifdef BUG_SEAL_ONLY_SOURCE
	:: ACTION(CAN_SEAL(1), read_replica(1))
#else
	:: ACTION(CAN_SEAL(1), seal_replica(1))
#endif
	:: ACTION(CAN_SEAL(2), seal_replica(2))
	:: ACTION(sealed[number] == surveyed[number], begin_generation()); break
	od
}

init {
	byte self;
	atomic {
		entry_voters[0] = VOTERS;
		entry_log[0] = 1;
		for (self : 0 .. 2) {
			run run_replica(self);
			run run_pair(self, self);
			run run_pair(self, (self + 1) % 3);
			run run_pair(self, (self + 2) % 3)
		}
		for (self : 1 .. RUNS) { run run_command(self) }
	}
}
