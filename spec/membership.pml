/*
 * Restarts with a current, old or empty disk while voters are demoted and promoted: P5 and one leader per term.
 * recovery.pml has the unsynced state, leases and lost quorums of three fixed voters. Here syncs are atomic.
 *
 * A membership takes effect at its commit, and nothing is proposed while one is pending. An entry is
 * 32 * term + the voters after it. A response is counted when it is sent; the step that acts on the count can be delayed.
 * Replica 0 can be rolled back to any earlier disk, and with TOKENS stop cleanly. Sets of replicas are bit masks.
 */
#include "common.h"

#ifndef NODES
#define NODES 3
#endif
#define ALL_NODES (BIT(NODES) - 1)
#ifndef INITIAL_VOTERS
#define INITIAL_VOTERS ALL_NODES
#endif
/* The replicas that can be demoted and promoted, campaign, lead term 1, and restart. */
#ifndef CHANGED
#define CHANGED ALL_NODES
#endif
#ifndef CANDIDATES
#define CANDIDATES ALL_NODES
#endif
#ifndef FIRST_LEADERS
#define FIRST_LEADERS 3
#endif
#ifndef RESTARTED
#define RESTARTED ALL_NODES
#endif
#ifndef MIN_VOTERS
#define MIN_VOTERS (NODES - 1)
#endif
/* The number of disks that can be old or empty at one time. */
#ifndef BAD_DISKS
#define BAD_DISKS 1
#endif
#ifndef RESTARTS
#define RESTARTS 1
#endif
#ifndef TERMS
#define TERMS 2
#endif
#ifndef LENGTH
#define LENGTH 3
#endif

/* Large groups without changes fit in memory only without round 1, commit indexes of followers, and each witness's log. That adds behaviors. */
#define IS_REDUCED (NODES > 3 && CHANGED == 0)

#define NO_REPLICA NODES
#define COUNT(set) (((set) & 1) + ((set) >> 1 & 1) + ((set) >> 2 & 1) + ((set) >> 3 & 1) + ((set) >> 4 & 1))
#define IS_MAJORITY(set, voters) (2 * COUNT((set) & (voters)) > COUNT(voters))
#define INITIAL_POSITION 32

mtype = { QUERYING, FOLLOWER, CANDIDATE, LEADER };

/* The newest committed membership that a replica knows may be beyond its log. is_settled: no quorum of one voter fewer has committed it. */
typedef Disk { byte term; byte vote; byte last; byte commit; byte entries[LENGTH + 1]; byte newest_position; byte newest_voters; bool is_settled };
typedef Memory {
	mtype role; byte votes; byte match[NODES]; byte target;
	bool is_second_round; bool has_token;
	byte heard; byte witnesses; byte recovered_witnesses;
	byte declared; /* the voters that the queries of round 2 name, if they have not answered */
	byte reported[NODES]; byte pending_position[NODES]; byte pending_voters[NODES];
	byte relays[NODES]; /* by receiver: the replicas whose incarnations it must learn before it gets a response */
	byte unaware        /* the replicas that may still count the responses of an earlier incarnation */
};
Disk disk[NODES];
Disk backup;
Memory memory[NODES];
bool has_backup;
byte restart_count, damaged_replicas;
byte token_holder = NO_REPLICA, token_term, token_last, token_membership;
bool is_token_claimed;

/* History variables. */
byte committed[LENGTH + 1], committed_index, committed_term, elected_terms;

hidden byte log_index, member, other, replica_set, missing;
hidden byte is_sufficient;

#define VOTERS_AT(self, at) (disk[self].entries[at] & 31)
#define VOTERS(self) VOTERS_AT(self, disk[self].commit)
#define LAST_VOTERS(self) VOTERS_AT(self, disk[self].last)
#define POSITION(self, at) ((disk[self].entries[at] & 224) + (at))
#define LAST(self) POSITION(self, disk[self].last)
#ifdef REPEATED_MEMBERSHIP /* Each entry repeats the membership, which settles four voters. */
#define IS_CHANGE(self, at) true
#else
#define IS_CHANGE(self, at) (VOTERS_AT(self, at) != VOTERS_AT(self, (at) - 1))
#endif
#define IS_RECOVERED(self) (memory[self].role != QUERYING && memory[self].target == 0)

#include "membership_rule.h"

/* A voter whose pending demotion leaves the quorum size unchanged counts for nothing. */
#define REMAINING(self, set) (COUNT(LAST_VOTERS(self)) % 2 == 0 -> (set) & LAST_VOTERS(self) : (set))
#ifdef BUG_DEMOTED_VOTE
#define HAS_WON(self) IS_MAJORITY(memory[self].votes, VOTERS(self))
#else
#define HAS_WON(self) IS_MAJORITY(REMAINING(self, memory[self].votes), VOTERS(self))
#endif
#ifdef BUG_DEMOTED_ACKNOWLEDGMENT
#define IS_COMMIT_QUORUM(self, set) IS_MAJORITY(set, VOTERS(self))
#else
#define IS_COMMIT_QUORUM(self, set) IS_MAJORITY(REMAINING(self, set), VOTERS(self))
#endif

/* A restarted replica does not ask a former voter, which may still hold its vote. */
#ifdef BUG_VOTE_FOR_FORMER_VOTER
#define IS_ELIGIBLE true
#else
#define IS_ELIGIBLE CONTAINS(disk[peer].newest_voters, self)
#endif

inline copy_disk(target_disk, source) {
	target_disk.term = source.term; target_disk.vote = source.vote; target_disk.last = source.last; target_disk.commit = source.commit;
	target_disk.newest_position = source.newest_position; target_disk.newest_voters = source.newest_voters; target_disk.is_settled = source.is_settled;
	for (log_index : 0 .. LENGTH) { target_disk.entries[log_index] = source.entries[log_index] }
}

inline clear_disk(cleared) {
	cleared.term = 0; cleared.vote = NO_REPLICA; cleared.last = 0; cleared.commit = 0;
	cleared.newest_position = INITIAL_POSITION; cleared.newest_voters = INITIAL_VOTERS; cleared.is_settled = true;
	for (log_index : 0 .. LENGTH) { cleared.entries[log_index] = 0 };
	cleared.entries[0] = INITIAL_POSITION + INITIAL_VOTERS
}

inline stop_counting(replica, new_role) {
	memory[replica].role = new_role;
	memory[replica].votes = 0;
	for (other : 0 .. NODES - 1) { memory[replica].match[other] = 0 }
}

inline raise_peer_term() {
	WHEN(disk[self].term > disk[peer].term, disk[peer].term = disk[self].term; disk[peer].vote = NO_REPLICA; stop_counting(peer, FOLLOWER))
}

inline apply_memberships(replica) {
	for (log_index : 1 .. disk[replica].commit) {
		WHEN(IS_CHANGE(replica, log_index) && POSITION(replica, log_index) > disk[replica].newest_position,
			disk[replica].newest_position = POSITION(replica, log_index);
			disk[replica].newest_voters = VOTERS_AT(replica, log_index);
			disk[replica].is_settled = COUNT(VOTERS_AT(replica, log_index - 1)) >= 4)
	}
}

inline append_entry(voters) {
	disk[self].entries[disk[self].last + 1] = 32 * disk[self].term + (voters);
	disk[self].last++
}

inline start_leading() {
	REQUIRE(single_leader, !CONTAINS(elected_terms, disk[self].term));
	INSERT(elected_terms, disk[self].term);
	for (log_index : 1 .. committed_index) { REQUIRE(P5, committed_term > disk[self].term || committed[log_index] == disk[self].entries[log_index]) };
	stop_counting(self, LEADER);
	WHEN(disk[self].last < LENGTH, append_entry(LAST_VOTERS(self)))
}

/* Commits the last entry of this term that a quorum holds, if there is one. */
inline commit_log() {
	for (member : disk[self].commit + 1 .. disk[self].last) {
		replica_set = BIT(self);
		for (other : 0 .. NODES - 1) { WHEN(memory[self].match[other] >= member, INSERT(replica_set, other)) };
		WHEN(disk[self].entries[member] / 32 == disk[self].term && IS_COMMIT_QUORUM(self, replica_set), disk[self].commit = member)
	};
	apply_memberships(self);
	for (log_index : 1 .. disk[self].commit) {
		REQUIRE(P5, log_index > committed_index || committed[log_index] == disk[self].entries[log_index]);
		committed[log_index] = disk[self].entries[log_index]
	};
	WHEN(disk[self].commit > committed_index, committed_index = disk[self].commit; committed_term = disk[self].term);
	WHEN(!CONTAINS(VOTERS(self), self), stop_counting(self, FOLLOWER))
}

inline receive_append() {
	raise_peer_term();
	WHEN(memory[peer].role == CANDIDATE, stop_counting(peer, FOLLOWER));
	for (log_index : 0 .. LENGTH) { disk[peer].entries[log_index] = disk[self].entries[log_index] };
	disk[peer].last = disk[self].last;
	WHEN(!IS_REDUCED, disk[peer].commit = MIN(MAX(disk[peer].commit, disk[self].commit), disk[self].last));
	apply_memberships(peer);
	check_catch_up(peer);
	WHEN(CAN_RESPOND, memory[self].match[peer] = disk[self].last)
}

inline receive_vote_request() {
	raise_peer_term();
	learn_membership(peer, self);
	WHEN(IS_ELIGIBLE && (disk[peer].vote == NO_REPLICA || disk[peer].vote == self) && LAST(self) >= MAX(LAST(peer), memory[peer].target),
		disk[peer].vote = self; WHEN(CAN_RESPOND, INSERT(memory[self].votes, peer)))
}

inline restart_with_damage() {
	INSERT(damaged_replicas, self);
	restart_replica()
}

#define CAN_PROPOSE (memory[self].role == LEADER && disk[self].last < LENGTH && VOTERS(self) == LAST_VOTERS(self))
#define CAN_CHANGE (CAN_PROPOSE && CONTAINS(CHANGED, peer) && disk[self].entries[disk[self].commit] / 32 == disk[self].term)
#define CAN_RECEIVE (memory[peer].role != QUERYING && disk[peer].term <= disk[self].term)
#define CAN_RESTART (restart_count < RESTARTS && CONTAINS(RESTARTED, self))
#define CAN_DAMAGE (CAN_RESTART && COUNT(damaged_replicas | BIT(self)) <= BAD_DISKS)

proctype run_link(byte self; byte peer) {
end:	do
	:: ACTION(memory[self].role == CANDIDATE && CAN_RECEIVE && CONTAINS(VOTERS(self), peer), receive_vote_request())
	:: ACTION(memory[self].role == LEADER && CAN_RECEIVE, receive_append())
	:: ACTION(CAN_CHANGE && CONTAINS(VOTERS(self), peer) && COUNT(VOTERS(self)) > MIN_VOTERS, append_entry(VOTERS(self) & ~BIT(peer)))
	:: ACTION(CAN_CHANGE && !CONTAINS(VOTERS(self), peer) && (COUNT(VOTERS(self)) % 2 == 0 || memory[self].match[peer] >= disk[self].commit),
		append_entry(VOTERS(self) | BIT(peer)))
	:: ACTION(memory[self].role == QUERYING && !CONTAINS(memory[self].witnesses, peer), query_peer())
	/* A later query, or a relay. */
	:: ACTION((memory[self].role != QUERYING || IS_REDUCED) && CONTAINS(memory[self].unaware, peer), replace_incarnation())
#ifdef TOKENS
	:: ACTION(self == 0 && CAN_RESTART && IS_RECOVERED(0) && CAN_HOLD_TOKEN(0, peer), issue_token(); restart_replica())
	:: ACTION(self == 0 && CAN_DAMAGE && IS_RECOVERED(0) && CAN_HOLD_TOKEN(0, peer) && has_backup,
		issue_token(); copy_disk(disk[0], backup); restart_with_damage())
#endif
	od
}

proctype run_replica(byte self) {
end:	do
	:: ACTION(CONTAINS(CANDIDATES & VOTERS(self) & disk[self].newest_voters, self) && IS_RECOVERED(self) && disk[self].term < TERMS,
		stop_counting(self, CANDIDATE); disk[self].term++; disk[self].vote = self; memory[self].votes = BIT(self))
	:: ACTION(memory[self].role == CANDIDATE && HAS_WON(self), start_leading())
	:: ACTION(CAN_PROPOSE, append_entry(VOTERS(self)))
	:: ACTION(memory[self].role == LEADER, commit_log())
	:: ACTION(memory[self].role == QUERYING, finish_round())
	:: ACTION(CAN_RESTART, restart_replica())
	:: ACTION(CAN_DAMAGE, clear_disk(disk[self]); restart_with_damage())
#ifndef NO_BACKUP
	:: ACTION(self == 0 && CAN_RESTART && !has_backup, has_backup = true; copy_disk(backup, disk[0]))
	:: ACTION(self == 0 && CAN_DAMAGE && has_backup, copy_disk(disk[0], backup); restart_with_damage())
#endif
	od
}

init {
	byte self, peer, leader;
	atomic {
		select(leader : 0 .. NODES - 1);
end:		CONTAINS(FIRST_LEADERS, leader);
		clear_disk(backup);
		for (self : 0 .. NODES - 1) {
			clear_disk(disk[self]);
			disk[self].term = 1;
			disk[self].vote = leader;
			memory[self].role = (self == leader -> LEADER : FOLLOWER);
			run run_replica(self);
			for (peer : 0 .. NODES - 1) { WHEN(peer != self, run run_link(self, peer)) }
		};
		elected_terms = BIT(1)
	}
}
