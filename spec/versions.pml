/*
 * The two rounds of "cluster finalize-upgrade".
 *
 * P5: a binary of the previous release never receives a new format, and never opens a disk that has one.
 * liveness: the way back is open until the first round, and once a new format exists, no node that was
 * listed during the whole command can run the previous binary on its own disk, where it would be cut off.
 *
 * A node restarts with either binary and with its current, an old or an empty disk. A replaced machine is an empty
 * disk. Node 2 may be added at any time, or be unlisted and keep running, as a lost node of "recover" does.
 * The command can be interrupted and repeated. Any node sends to any other without a handshake, as through a relay.
 * A message stays in the network, so it can arrive late, twice, or at a later process.
 */
#include "common.h"

#define NODE_COUNT 3
#define ALL_NODES 7
#ifndef MAX_DISK_FAULTS
#define MAX_DISK_FAULTS 2
#endif

/* Sets of nodes. The last three describe their disks. */
byte listed = ALL_NODES, running = ALL_NODES, upgraded;
byte prepared, activated, has_new_format;
/* The old disk of node 0. */
bool was_prepared, was_activated, had_new_format;
byte disk_fault_count;

/* Messages with a new format, by the version in their packet. */
bool has_marked_message, has_unmarked_message;

mtype = { IDLE, CHECKING, PREPARING, ACTIVATING };
mtype phase = IDLE;
byte awaited;
bool has_first_round_begun;
/* The nodes that were listed when a command began its last round, and have kept their disks since its start. */
byte covered, intact;

#define SET_MEMBER(set, index, is_member) set = ((is_member) -> set | BIT(index) : set & ~BIT(index))
#define RUNS_NEW_BINARY(node) CONTAINS(running & upgraded, node)
#ifdef BUG_SKIP_STOPPED_NODE
#define REQUIRED_NODES (listed & running)
#else
#define REQUIRED_NODES listed
#endif
#ifdef BUG_OPEN_PREPARED_DISK
#define REFUSING_DISKS activated
#else
#define REFUSING_DISKS prepared
#endif
#ifdef BUG_EARLY_FORMAT
#define WRITERS upgraded
#else
#define WRITERS activated
#endif
/* A node that has not activated the version still passes on the entries of one that has. */
#if defined(BUG_VERSION_ONLY_IN_HANDSHAKE)
#define MARKING_NODES 0
#elif defined(BUG_PACKET_HAS_ACTIVE_VERSION)
#define MARKING_NODES activated
#else
#define MARKING_NODES prepared
#endif

inline replace_disk(node, is_prepared, is_activated, is_new_format) {
	disk_fault_count++;
	SET_MEMBER(prepared, node, is_prepared);
	SET_MEMBER(activated, node, is_activated);
	SET_MEMBER(has_new_format, node, is_new_format);
	REMOVE(covered, node);
	REMOVE(intact, node)
}

proctype run_node(byte node) {
	do
	:: ACTION(CONTAINS(running, node), REMOVE(running, node); REMOVE(upgraded, node))
	:: ACTION(!CONTAINS(running, node), INSERT(running, node); INSERT(upgraded, node))
	:: ACTION(!CONTAINS(running | REFUSING_DISKS, node),
		INSERT(running, node);
		REQUIRE(P5, !CONTAINS(has_new_format, node));
		REQUIRE(liveness, !CONTAINS(covered, node));
		WHEN(has_marked_message, REACH(previous_binary_beside_new_formats)))
	:: ACTION(!CONTAINS(running, node) && disk_fault_count < MAX_DISK_FAULTS, replace_disk(node, false, false, false))
	:: ACTION(node == 0 && !CONTAINS(running, node) && disk_fault_count < MAX_DISK_FAULTS,
		replace_disk(node, was_prepared, was_activated, had_new_format))
	:: ACTION(node == 0, was_prepared = CONTAINS(prepared, 0); was_activated = CONTAINS(activated, 0); had_new_format = CONTAINS(has_new_format, 0))
	/* A handshake. */
	:: ACTION(RUNS_NEW_BINARY(node) && (running & prepared), INSERT(prepared, node))
	:: ACTION(RUNS_NEW_BINARY(node) && (running & activated), INSERT(prepared, node); INSERT(activated, node))
	/* A write, and a message. */
	:: ACTION(RUNS_NEW_BINARY(node) && CONTAINS(WRITERS, node),
		INSERT(has_new_format, node); REQUIRE(liveness, has_first_round_begun))
	:: ACTION(CONTAINS(running & has_new_format, node),
		if
		:: CONTAINS(MARKING_NODES, node) -> has_marked_message = true
		:: else -> has_unmarked_message = true
		fi)
	/* A receipt. The previous binary drops a packet with a version that it lacks. */
	:: ACTION(RUNS_NEW_BINARY(node) && has_marked_message,
		WHEN(!CONTAINS(prepared, node), REACH(version_learned_from_packet));
		INSERT(prepared, node);
		INSERT(has_new_format, node))
	:: ACTION(CONTAINS(running, node) && has_unmarked_message, REQUIRE(P5, CONTAINS(upgraded, node)); INSERT(has_new_format, node))
	/* The command's request. A node that refuses it ends the command. */
	:: ACTION(CONTAINS(awaited, node) && RUNS_NEW_BINARY(node) && (phase != ACTIVATING || CONTAINS(prepared, node)),
		REMOVE(awaited, node);
		WHEN(phase == PREPARING, INSERT(prepared, node));
		WHEN(phase == ACTIVATING, INSERT(activated, node));
#ifdef BUG_ONE_ROUND
		WHEN(phase == PREPARING, INSERT(activated, node); covered = intact);
#endif
		skip)
	od
}

active proctype run_operator() {
	atomic { run run_node(0); run run_node(1); run run_node(2) }
	do
	:: ACTION(phase == IDLE, phase = CHECKING; intact = listed; awaited = REQUIRED_NODES)
	:: ACTION(phase == CHECKING && awaited == 0, phase = PREPARING; awaited = intact & REQUIRED_NODES; has_first_round_begun = true)
	:: ACTION(phase == PREPARING && awaited == 0,
		phase = ACTIVATING;
		awaited = REQUIRED_NODES;
		covered = covered | intact;
		REQUIRE(liveness, (covered & running & ~upgraded) == 0))
	:: ACTION(phase != IDLE, phase = IDLE; awaited = 0; intact = 0)
	:: ACTION(CONTAINS(listed, 2), REMOVE(listed, 2); REMOVE(intact, 2); REMOVE(covered, 2))
	:: ACTION(!CONTAINS(listed, 2), INSERT(listed, 2))
	od
}
