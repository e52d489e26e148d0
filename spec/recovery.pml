/*
 * Raft with three voters that restart with a current, old or empty disk: P5, P6 and liveness.
 * After the first commit, any number of disks may be empty at once; the group must then stop rather than lose a commit.
 *
 * Each leader appends one entry, so a log is a set of terms, and the larger of two
 * bit masks is the more up-to-date log. A replica's last broadcast stays in the network,
 * also after its crash. A response is counted as soon as it is sent; the step that acts
 * on the count can be delayed.
 *
 * Each of the first ISSUERS replicas may give a restart token to a peer before it restarts with any disk.
 * restart_token.pml adds late messages and membership changes.
 */
#include "common.h"

#ifndef TERMS
#define TERMS 2
#endif
/* Restarts of one replica, each with any disk. */
#ifndef RESTARTS
#define RESTARTS 2
#endif
/* Restarts of all replicas at once. */
#ifndef POWER_LOSSES
#define POWER_LOSSES 0
#endif

#define NO_REPLICA 3
#define PEER(self, index) (((self) + 1 + (index)) % 3)
#define HAS_QUORUM(set) (((set) & ((set) - 1)) != 0)

mtype = { QUERYING, FOLLOWER, CANDIDATE, LEADER, VOTE, APPEND };

typedef RaftState { byte term; byte vote = NO_REPLICA; byte entries; bool is_lost };
#define COPY(target, source) target.term = source.term; target.vote = source.vote; target.entries = source.entries; \
	target.is_lost = source.is_lost
#define CLEAR(target) target.term = 0; target.vote = NO_REPLICA; target.entries = 0; target.is_lost = false
#define IS_EQUAL(left, right) (left.term == right.term && left.vote == right.vote && left.entries == right.entries \
	&& left.is_lost == right.is_lost)

RaftState memory[3];
RaftState disk[3];
RaftState backup; /* an earlier disk[0] */
mtype role[3] = FOLLOWER;
byte responders[3];     /* a candidate's votes, or the replicas that hold a leader's entry */
mtype held_response[3]; /* waits for the next sync */

mtype broadcast_kind[3];
RaftState broadcast[3];

byte witnesses[3];        /* indexes of the peers that have answered this round */
bool is_second_round[3];
byte reported_term[3];
byte reported_entries[6]; /* by 2 * replica + peer index */
byte reported_losses[3];  /* indexes of the peers that reported is_lost */
byte catch_up_target[3];

RaftState token[3];    /* by issuer; vote and is_lost are unused */
byte token_holders[3]; /* indexes of the peers that hold the token */
bool has_token[3];     /* a peer has returned a token that matches the log */

byte restart_count;
byte power_loss_count;
byte damaged_replicas; /* have lost durable state and have not durably caught up */
bool is_rolled_back;   /* replica 0 is damaged, and cannot tell */
bool may_stop;         /* two replicas have been damaged at once */

/* History variables. */
byte elected_terms;
byte committed_entries;

#define HAS_REMAINING_FAULTS (restart_count < RESTARTS || power_loss_count < POWER_LOSSES)
#define BEST_REPORT(self) MAX(reported_entries[2 * self], reported_entries[2 * self + 1])
#define IS_RECOVERING(self) (role[self] == QUERYING || catch_up_target[self] != 0)
#define ACCEPTS_LOG(self, candidate_entries) (candidate_entries >= MAX(memory[self].entries, catch_up_target[self]))
#define IS_ELECTABLE(self) (!IS_RECOVERING(self) && (ACCEPTS_LOG(PEER(self, 0), memory[self].entries) || ACCEPTS_LOG(PEER(self, 1), memory[self].entries)))
#define IS_AVAILABLE (role[0] != QUERYING && role[1] != QUERYING && role[2] != QUERYING \
	&& (IS_ELECTABLE(0) || IS_ELECTABLE(1) || IS_ELECTABLE(2)))

#include "recovery_token.h"
#include "recovery_rule.h"
#include "recovery_raft.h"

/* Merges states that differ only in variables that no later step reads. */
inline clear_fault_state() {
	WHEN(restart_count == RESTARTS, CLEAR(backup); damaged_replicas = 0; is_rolled_back = false);
	WHEN(!HAS_REMAINING_FAULTS, CLEAR(disk[0]); CLEAR(disk[1]); CLEAR(disk[2]))
}

inline restart_replica(replica) {
	COPY(memory[replica], disk[replica]);
	role[replica] = QUERYING;
	responders[replica] = 0;
	held_response[replica] = 0;
	witnesses[replica] = 0;
	is_second_round[replica] = false;
	reported_term[replica] = 0;
	forget_tokens(replica);
	clear_reports(replica)
}

inline restart_alone(replica) {
	restart_count++;
	restart_replica(replica);
	clear_fault_state()
}

inline restart_with_damage(replica) {
	WHEN(!IS_SUBSET(committed_entries & memory[replica].entries, disk[replica].entries), REACH(disk_loses_committed_entry));
	WHEN(role[1] == LEADER && responders[1] == BIT(replica) && replica != 1 && disk[replica].entries < memory[1].entries,
		REACH(rollback_before_leader_sync));
	INSERT(damaged_replicas, replica);
	WHEN(HAS_QUORUM(damaged_replicas), may_stop = true);
	restart_alone(replica)
}

inline restart_empty() {
	CLEAR(disk[self]);
	disk[self].is_lost = true;
	restart_with_damage(self)
}

inline restart_from_backup() {
	COPY(disk[0], backup);
	is_rolled_back = true;
	restart_with_damage(0)
}

/* By symmetry, the first replica to restart is replica 0. */
#define CAN_RESTART (restart_count < RESTARTS && (restart_count > 0 || self == 0))
#if defined(BUG_OLD_AND_EMPTY_DISK) || defined(EARLY_WIPES)
#define CAN_EMPTY CAN_RESTART
#elif defined(WATERMARKS)
#define CAN_EMPTY (CAN_RESTART && (IS_SUBSET(damaged_replicas, BIT(self)) || committed_entries != 0))
#else
#define CAN_EMPTY (CAN_RESTART && (IS_SUBSET(damaged_replicas, BIT(self)) || committed_entries != 0 && !is_rolled_back))
#endif
#define CAN_ROLL_BACK (CAN_RESTART && self == 0 && IS_SUBSET(damaged_replicas, BIT(0)))

#ifdef ISSUERS
/* The replica takes no step between issuing its token and its restart. */
proctype run_clean_stops(byte self; byte holders) {
end:	do
	:: ACTION(CAN_RESTART && !IS_RECOVERING(self), issue_token(); restart_alone(self))
	:: ACTION(CAN_EMPTY && !IS_RECOVERING(self), issue_token(); restart_empty())
	:: ACTION(CAN_ROLL_BACK && !IS_RECOVERING(self), issue_token(); restart_from_backup())
	od
}
#endif

proctype run_faults(byte self) {
end:	do
	:: ACTION(CAN_RESTART, restart_alone(self))
	:: ACTION(CAN_EMPTY, restart_empty())
#ifndef NO_BACKUP
	:: ACTION(CAN_ROLL_BACK, restart_from_backup())
	:: ACTION(CAN_RESTART && self == 0 && !IS_EQUAL(backup, disk[0]), COPY(backup, disk[0]))
#endif
	:: ACTION(power_loss_count < POWER_LOSSES && self == 0,
		WHEN(committed_entries != 0, REACH(power_loss_after_commit));
		power_loss_count++; restart_replica(0); restart_replica(1); restart_replica(2); clear_fault_state())
	od
}

init {
	byte self;
	atomic {
		for (self : 0 .. 2) {
			run run_replica(self);
			run run_receiver(self, PEER(self, 0), 1);
			run run_receiver(self, PEER(self, 1), 0);
			run run_recovery(self);
#if defined(BUG_TWO_HOLDERS)
			WHEN(self < ISSUERS, run run_clean_stops(self, BIT(0) | BIT(1)));
#elif defined(ISSUERS)
			WHEN(self < ISSUERS, run run_clean_stops(self, BIT(0)); run run_clean_stops(self, BIT(1)));
#endif
			run run_faults(self)
		}
	}
end:	/* Once no query can change anything, every replica has joined and one can win an election. */
	ACTION(IS_RECOVERY_IDLE(0) && IS_RECOVERY_IDLE(1) && IS_RECOVERY_IDLE(2) && !IS_AVAILABLE,
		REQUIRE(liveness, may_stop); REACH(group_stops_after_data_loss))
}
