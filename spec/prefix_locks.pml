/*
 * Three transactions scan a prefix, and write or increment a row under it, in any order. The prefix lock concerns writers only
 * while a scan holds or awaits it. A scan converts the row's holders, and withdraws its waits. Commits release early, are staged or
 * prepared; waiters become fenced victims; the leader fails, and the others claim their locks. No committed scan misses a write.
 */
#include "common.h"

#define TXN_COUNT 3
#define MAX_CALLS 2
#define SHARED 1
#define EXCLUSIVE 2
#define INCREMENT 3
#define COMBINE(held, mode) ((held) == 0 || (held) == (mode) -> (mode) : EXCLUSIVE)
#define CONFLICTS(left, right) ((left) != 0 && (right) != 0 && ((left) == EXCLUSIVE || (left) != (right)))
#define IS_SCAN_MODE(mode) ((mode) == SHARED || (mode) == EXCLUSIVE)
#define NO_READ 255

/* absent has lost its locks with the leader. exposed has released them before its write is applied. */
mtype = { idle, awaits_row, awaits_prefix, reading, absent, prepared, exposed, fenced, ended };
mtype state[TXN_COUNT] = idle;

/* The lock table. */
byte row[TXN_COUNT], prefix[TXN_COUNT], wait_mode[TXN_COUNT];
bool is_pinned[TXN_COUNT];
/* What this epoch has granted, restored or recovered. */
bool is_reclaiming, was_written, was_scanned;
byte row_modes, prefix_modes;

/* The coordinators' lists of grants. */
byte logged_row[TXN_COUNT], logged_prefix[TXN_COUNT], call_count[TXN_COUNT];

/* The true history: the number of applied writes, and the number that each transaction's scan has seen. */
byte version, read_version[TXN_COUNT] = NO_READ;
byte i;

#define ANY(test) (test(0) || test(1) || test(2))
#define IS_SCANNING(other) (IS_SCAN_MODE(prefix[other]) || state[other] == awaits_prefix)
#define BLOCKS_ROW(other) (other != t && CONFLICTS(row[other], wait_mode[t]))
#define BLOCKS_PREFIX(other) (other != t && CONFLICTS(prefix[other], wait_mode[t]))
#define IS_PINNED_WRITER(other) (state[other] == awaits_row && is_pinned[other] && prefix[other] == 0)
#define IS_EXPOSED(other) (state[other] == exposed)
#define HAS_PHANTOM(other) (other != t && row[other] != 0 && state[other] != fenced)
#define IS_FENCED_WRITER(other) (state[other] == fenced && row[other] != 0)
#define IS_OPEN(other) (state[other] == idle || state[other] == awaits_row || state[other] == awaits_prefix || state[other] == reading)

#ifdef BUG_CONVERT_ONLY_OPEN
#define IS_CONVERTED(other) (row[other] != 0 && state[other] != prepared)
#elif defined(BUG_SKIP_FENCED)
#define IS_CONVERTED(other) (row[other] != 0 && state[other] != fenced)
#elif defined(BUG_SKIP_INCREMENTS)
#define IS_CONVERTED(other) (row[other] == EXCLUSIVE)
#else
#define IS_CONVERTED(other) (row[other] != 0)
#endif
#ifdef BUG_READ_BEFORE_APPLY
#define MAY_READ true
#else
#define MAY_READ (!ANY(IS_EXPOSED))
#endif
#ifdef BUG_CLAIM_SCANNED_ROW
#define IS_ROW_SCANNED ANY(HOLDS_SCAN)
#else
#define IS_ROW_SCANNED was_scanned
#endif
#ifdef BUG_CLAIM_WRITTEN_PREFIX
#define IS_PREFIX_WRITTEN ANY(HAS_PHANTOM)
#else
#define IS_PREFIX_WRITTEN was_written
#endif
#define HOLDS_SCAN(other) IS_SCAN_MODE(prefix[other])

/* Gives the prefix lock to the row's holders, and has its waiters ask again. */
inline convert_writers() {
	for (i : 0 .. TXN_COUNT - 1) {
		WHEN(IS_CONVERTED(i), prefix[i] = COMBINE(prefix[i], INCREMENT); WHEN(state[i] == prepared, REACH(converted_prepare)));
		if
		:: state[i] == awaits_row && prefix[i] == 0 ->
#ifdef BUG_CONVERT_QUEUED
			prefix[i] = INCREMENT
#elif defined(BUG_IGNORE_QUEUED)
			skip
#else
			REQUIRE(P1, !is_pinned[i]); REACH(withdrawn_writer); state[i] = idle; wait_mode[i] = 0; call_count[i]--
#endif
		:: else
		fi
	};
	i = 0
}

inline release_locks(next) {
	state[t] = next; row[t] = 0; prefix[t] = 0; wait_mode[t] = 0; logged_row[t] = 0; logged_prefix[t] = 0; call_count[t] = 0; read_version[t] = NO_READ
}

inline start_scan(mode) {
	call_count[t]++;
	WHEN(!ANY(IS_SCANNING), convert_writers());
	state[t] = awaits_prefix; wait_mode[t] = COMBINE(prefix[t], mode)
}

/* After a wait for the prefix lock, the coordinator asks for the row again. */
inline start_write(mode) {
	if
	:: ANY(IS_SCANNING) && prefix[t] != INCREMENT && prefix[t] != EXCLUSIVE -> state[t] = awaits_prefix; wait_mode[t] = COMBINE(prefix[t], INCREMENT)
	:: else -> call_count[t]++; state[t] = awaits_row; wait_mode[t] = COMBINE(row[t], mode)
	fi
}

inline check_reads() { REQUIRE(P5, read_version[t] == NO_READ || read_version[t] == version && !ANY(IS_EXPOSED)) }

#ifdef BUG_WITHDRAW_PINNED
#define MAY_CONVERT true
#else
#define MAY_CONVERT (!ANY(IS_PINNED_WRITER))
#endif
#define CAN_CALL (state[t] == idle && call_count[t] < MAX_CALLS)
#define CAN_CLAIM (!CONFLICTS(row_modes, logged_row[t]) && !CONFLICTS(prefix_modes, logged_prefix[t]) && \
	(logged_row[t] == 0 || !IS_ROW_SCANNED) && (!IS_SCAN_MODE(logged_prefix[t]) || !IS_PREFIX_WRITTEN && MAY_CONVERT))

proctype Transaction(byte t) {
end:	do
	:: ACTION(CAN_CALL && MAY_CONVERT, start_scan(SHARED))
	:: ACTION(CAN_CALL && MAY_CONVERT, start_scan(EXCLUSIVE))
	:: ACTION(CAN_CALL, start_write(EXCLUSIVE))
	:: ACTION(CAN_CALL, start_write(INCREMENT))
	:: ACTION(state[t] == awaits_row && !ANY(BLOCKS_ROW),
		row[t] = wait_mode[t]; logged_row[t] = row[t]; wait_mode[t] = 0; state[t] = idle; is_pinned[t] = false;
		WHEN(is_reclaiming, was_written = true; row_modes = EXCLUSIVE))
	:: ACTION(state[t] == awaits_prefix && !ANY(BLOCKS_PREFIX),
		prefix[t] = wait_mode[t]; logged_prefix[t] = prefix[t]; wait_mode[t] = 0; state[t] = (prefix[t] == INCREMENT -> idle : reading);
		WHEN(is_reclaiming, was_scanned = was_scanned || IS_SCAN_MODE(prefix[t]); prefix_modes = COMBINE(prefix_modes, prefix[t])))
	:: ACTION(state[t] == reading && MAY_READ,
		REQUIRE(P7, !ANY(IS_FENCED_WRITER)); state[t] = idle; WHEN(read_version[t] == NO_READ, read_version[t] = version))
	:: ACTION(state[t] == awaits_row && ANY(BLOCKS_ROW), is_pinned[t] = !is_pinned[t])

	/* A waiter becomes a victim here or on another shard. Only the shards that its coordinator knows get a fence. */
	:: ACTION(IS_OPEN(t) && state[t] != reading && (state[t] != idle || row[t] != 0),
		REQUIRE(P7, prefix[t] == 0 || logged_row[t] != 0 || logged_prefix[t] != 0);
		state[t] = fenced; wait_mode[t] = 0; is_pinned[t] = false)
	:: ACTION(state[t] == fenced, release_locks(ended))

	:: ACTION(state[t] == idle && row[t] == 0 && prefix[t] != 0, check_reads(); release_locks(ended))
	:: ACTION(state[t] == idle && row[t] != 0, check_reads(); release_locks(exposed))
	:: ACTION(state[t] == idle && row[t] != 0, check_reads(); state[t] = prepared)
	/* The sum of a prepared increment is written only when its command is applied. */
	:: ACTION(state[t] == prepared, if :: row[t] == INCREMENT -> release_locks(exposed) :: else -> version++; release_locks(ended) fi)
	:: ACTION(state[t] == exposed, version++; state[t] = ended)
	:: ACTION(state[t] == exposed, state[t] = ended) /* a lost staged commit */

	:: ACTION(state[t] == absent && CAN_CLAIM,
		state[t] = idle; row[t] = logged_row[t]; prefix[t] = logged_prefix[t];
		was_written = was_written || row[t] != 0; was_scanned = was_scanned || IS_SCAN_MODE(prefix[t]);
		WHEN(row[t] != 0, row_modes = COMBINE(row_modes, row[t]));
		WHEN(prefix[t] != 0, prefix_modes = COMBINE(prefix_modes, prefix[t]));
#ifndef BUG_CLAIM_WITHOUT_CONVERSION
		WHEN(ANY(IS_SCANNING), REACH(claim_beside_scan); convert_writers())
#endif
		)
	:: ACTION(state[t] == absent, release_locks(ended))
	:: ACTION(IS_SCAN_MODE(prefix[t]) && state[t] != fenced && ANY(HAS_PHANTOM), REQUIRE(P6, false))
	od
}

/* A prepare and a fence have the grants of their proposal, so they may lack a later conversion. */
inline fail_leader(keeps_conversions) {
	is_reclaiming = true;
	for (i : 0 .. TXN_COUNT - 1) {
		if
		:: IS_OPEN(i) -> state[i] = absent; row[i] = 0; prefix[i] = 0; wait_mode[i] = 0; is_pinned[i] = false
		:: else -> WHEN(!keeps_conversions, prefix[i] = logged_prefix[i])
		fi;
		WHEN(row[i] != 0, was_written = true; row_modes = COMBINE(row_modes, row[i]));
		WHEN(prefix[i] != 0, was_scanned = was_scanned || IS_SCAN_MODE(prefix[i]); prefix_modes = COMBINE(prefix_modes, prefix[i]))
	};
	i = 0
}

init {
	atomic { run Transaction(0); run Transaction(1); run Transaction(2) };
	if
	:: d_step { fail_leader(true) }
	:: d_step { fail_leader(false) }
	fi
}
