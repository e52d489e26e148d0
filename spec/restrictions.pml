/*
 * One holder whose client resumes it, on the shard of its first grant. An operator may cancel it. At any
 * time the shard may archive restrictions, of this transaction or of younger ones, and a claim must read them.
 */
#include "common.h"

/* The parts of a restriction. */
#define CANCELED 0
#define REPLACED 1
#define REVOKED 2
byte in_memory, on_disk, scanned;
bool is_below_archive_floor, is_loading, is_loaded;
bool is_cancel_proposed, is_cancel_confirmed, is_owner_proposed, is_claim_answered;

#ifdef BUG_SKIP_ARCHIVE
#define IS_KNOWN true
#else
#define IS_KNOWN (is_loaded || !is_below_archive_floor)
#endif
#ifdef BUG_ARCHIVE_DURING_LOAD
#define MAY_ARCHIVE true
#else
#define MAY_ARCHIVE (!is_loading)
#endif
#ifdef BUG_FLOOR_REFUSES
#define IS_REFUSED is_below_archive_floor
#else
#define IS_REFUSED false
#endif
#ifdef BUG_REVOCATION_WITHOUT_REASON
#define CANCEL_RESTRICTION BIT(REVOKED)
#else
#define CANCEL_RESTRICTION (BIT(REVOKED) | BIT(CANCELED))
#endif

active proctype run_shard() {
end:	do
	/* An entry stays in memory for longer than a command takes to be applied. */
	:: ACTION(MAY_ARCHIVE && !(is_cancel_proposed && CONTAINS(in_memory, REPLACED)),
		on_disk = on_disk | in_memory; in_memory = 0; is_loaded = false; is_below_archive_floor = true)
	:: ACTION(!IS_KNOWN && !is_loading, is_loading = true; scanned = on_disk)
	:: ACTION(is_loading, is_loading = false; is_loaded = true; in_memory = in_memory | scanned; scanned = 0)
	:: ACTION(IS_KNOWN && in_memory == 0 && !is_cancel_confirmed, is_cancel_proposed = true)
	:: ACTION(is_cancel_proposed, is_cancel_proposed = false; WHEN(!CONTAINS(in_memory, REPLACED), in_memory = in_memory | CANCEL_RESTRICTION))
	:: ACTION(IS_KNOWN && CONTAINS(in_memory, REVOKED), REQUIRE(P5, !is_claim_answered); is_cancel_confirmed = true)
	:: ACTION(IS_KNOWN && in_memory == 0, is_owner_proposed = true)
	:: ACTION(is_owner_proposed, is_owner_proposed = false; INSERT(in_memory, REPLACED))
	:: ACTION(IS_KNOWN && CONTAINS(in_memory, CANCELED), WHEN(on_disk != 0, REACH(archived_cancel_reported)))
	/* A refusal without a reason is LOCK_LOST, after which the client runs the work again. */
	:: ACTION(IS_KNOWN && CONTAINS(in_memory, REVOKED) && !CONTAINS(in_memory, CANCELED), REQUIRE(P5, !is_cancel_confirmed))
	:: ACTION(IS_KNOWN && in_memory == BIT(REPLACED),
		REQUIRE(P5, !is_cancel_confirmed); REQUIRE(P9, !IS_REFUSED); is_claim_answered = true)
	od
}
