/*
 * Three voters, of which 0 and 1 are created again from empty disks. Replica 2 returns at any time. P5: commits
 * since then are never lost, and replicas that accept each other have equal entries. Liveness: only lost disks cause a conflict.
 *
 * Each entry is a unique serial number, which the protocol cannot see; it compares only terms and indexes.
 * Elections and appends are atomic, because recovery.pml checks their interleavings with syncs and restarts.
 */
#include "common.h"

#ifndef ENTRIES
#define ENTRIES 3
#endif
#ifndef CREATIONS
#define CREATIONS 1
#endif

/* entries[0] is the initial position. */
typedef Replica { byte term; byte history; byte length; byte commit; byte entries[ENTRIES + 1] };
Replica replicas[3];
byte leaders;
byte links; /* pairs that hold each other's cookies, by the third replica */
byte entry_term[ENTRIES + 1];
byte entry_count, creation_count;

/* History variables. */
byte acknowledged; /* entries that were committed since the last creation */
bool has_lost_disks;

hidden byte log_index, match, held;
hidden byte is_conflict;

#define LINK(left, right) (3 - (left) - (right))
#define TERM_AT(replica, at) entry_term[replicas[replica].entries[at]]
#define LAST_TERM(replica) TERM_AT(replica, replicas[replica].length)
#define COMMIT_TERM(replica) TERM_AT(replica, replicas[replica].commit)
#define IS_BEHIND(left, right) (LAST_TERM(left) < LAST_TERM(right) \
	|| LAST_TERM(left) == LAST_TERM(right) && replicas[left].length < replicas[right].length)
#define IS_BINDING(replica) (replicas[replica].length != 0)
/* An empty replica that has joined a new group has forgotten the loss of its disk. */
#ifdef BUG_ADOPT_AFTER_CREATION
#define REFUSES_HISTORY(replica, other) (IS_BINDING(replica) && IS_BINDING(other))
#else
#define REFUSES_HISTORY(replica, other) ((IS_BINDING(replica) || replicas[replica].history != 0) && IS_BINDING(other))
#endif

inline revoke_cookies(replica) { links = links & BIT(replica) }

/* The stored commit index may lag by any amount. */
inline restart_replica(replica) { REMOVE(leaders, replica); revoke_cookies(replica); replicas[replica].commit = 0 }

inline list_entries(replica) {
	held = 0;
	for (log_index : 1 .. replicas[replica].length) { INSERT(held, replicas[replica].entries[log_index]) }
}

inline append_entry() {
	entry_count++;
	entry_term[entry_count] = replicas[self].term;
	replicas[self].length++;
	replicas[self].entries[replicas[self].length] = entry_count
}

/* replicaLog.contradictsCommit. */
inline check_divergence(checker, remote) {
	WHEN(replicas[remote].commit > replicas[checker].commit && COMMIT_TERM(remote) < COMMIT_TERM(checker)
			|| replicas[remote].commit <= replicas[checker].commit && TERM_AT(checker, replicas[remote].commit) != COMMIT_TERM(remote),
		is_conflict = true)
}

inline adopt_history(target, source) {
	replicas[target].history = replicas[source].history;
	revoke_cookies(target)
}

/* A query and its report. */
inline exchange_claims() {
	is_conflict = false;
	if
	:: replicas[self].history == replicas[peer].history -> check_divergence(self, peer); check_divergence(peer, self)
	:: else ->
		if
		:: REFUSES_HISTORY(self, peer) || REFUSES_HISTORY(peer, self) -> is_conflict = true; REACH(histories_conflict)
		:: else ->
			if
			:: !IS_BINDING(self) && (IS_BINDING(peer) || replicas[peer].history > replicas[self].history) -> adopt_history(self, peer)
			:: else -> adopt_history(peer, self)
			fi
		fi
	fi;
	REQUIRE(liveness, !is_conflict || has_lost_disks);
	WHEN(!is_conflict, INSERT(links, LINK(self, peer)))
}

inline win_election() {
	replicas[self].term = MAX(replicas[self].term, replicas[peer].term) + 1;
	replicas[peer].term = replicas[self].term;
	INSERT(leaders, self);
	REMOVE(leaders, peer);
	list_entries(self);
	REQUIRE(P5, IS_SUBSET(acknowledged, held));
	append_entry()
}

inline commit_log() {
	list_entries(self);
	acknowledged = acknowledged | held;
	for (log_index : 1 .. replicas[self].length) {
		REQUIRE(P5, replicas[peer].entries[log_index] == replicas[self].entries[log_index])
	}
	replicas[self].commit = replicas[self].length
}

inline replicate_log(is_commit_received) {
	replicas[peer].term = replicas[self].term;
	REMOVE(leaders, peer);
	match = 0;
	for (log_index : 1 .. MIN(replicas[self].length, replicas[peer].length)) { WHEN(TERM_AT(self, log_index) == TERM_AT(peer, log_index), match = log_index) }
	REQUIRE(P5, match >= replicas[peer].commit);
	for (log_index : match + 1 .. ENTRIES) { replicas[peer].entries[log_index] = replicas[self].entries[log_index] }
	replicas[peer].length = replicas[self].length;
	commit_log();
	WHEN(is_commit_received, replicas[peer].commit = replicas[self].commit)
}

#define IS_LINKED CONTAINS(links, LINK(self, peer))
#define CAN_REPLICATE (CONTAINS(leaders, self) && IS_LINKED && replicas[peer].term <= replicas[self].term)

proctype run_pair(byte self; byte peer) {
end:	do
	:: ACTION(self < peer && !IS_LINKED, exchange_claims())
	:: ACTION(entry_count < ENTRIES && IS_LINKED && !IS_BEHIND(self, peer), win_election())
	:: ACTION(CAN_REPLICATE, replicate_log(false))
	:: ACTION(CAN_REPLICATE, replicate_log(true))
	od
}

proctype run_replica(byte self) {
end:	do
	:: ACTION(entry_count < ENTRIES && CONTAINS(leaders, self), append_entry())
	:: ACTION(true, restart_replica(self))
	od
}

inline empty_disk(replica) {
	restart_replica(replica);
	for (log_index : 1 .. ENTRIES) { replicas[replica].entries[log_index] = 0 }
	replicas[replica].term = 0;
	replicas[replica].length = 0;
#ifndef BUG_NO_HISTORY_ID
	replicas[replica].history = 2 * creation_count + replica + 1
#endif
}

init {
	byte self;
	atomic {
		for (self : 0 .. 2) {
			run run_replica(self);
			run run_pair(self, (self + 1) % 3);
			run run_pair(self, (self + 2) % 3)
		}
	}
end:	do
	:: ACTION(creation_count < CREATIONS, empty_disk(0); empty_disk(1); acknowledged = 0; has_lost_disks = true; creation_count++)
	od
}
