/*
 * Admission credits of one stream and class. Each first call needs a shared row, a row of its own, or a shard that never gets a leader.
 * A holder waits at a barrier until every call for a reachable shard holds or awaits its row, or is canceled. Any call may be canceled, a
 * reply may overtake its notice, and the window has any size of at least 1 at any time. A call that the credits block for good violates liveness.
 */
#include "common.h"

#define TXNS 3
#define ALL (BIT(TXNS) - 1)
#define MAX_SIZE 2

/* Sets of transactions. The client has sent those in general and scoped with a credit of that window. */
byte queued = ALL, general, scoped;
byte needs_shared_row, unreachable;
byte may_cancel, started, canceled, shared_row_holder;
byte general_used, scoped_used, general_size = 1;

#define RETURN_CREDIT \
	WHEN(CONTAINS(general, _pid), REMOVE(general, _pid); general_used--); WHEN(CONTAINS(scoped, _pid), REMOVE(scoped, _pid); scoped_used--)

#ifdef BUG_NO_RETURN_AT_ROW_WAIT
#define HANDLE_ROW_NOTICE skip
#else
#define HANDLE_ROW_NOTICE RETURN_CREDIT
#endif

#ifdef BUG_NO_SCOPED_WINDOW
#define HANDLE_SHARD_NOTICE skip
#else
#define HANDLE_SHARD_NOTICE WHEN(CONTAINS(general, _pid), REMOVE(general, _pid); general_used--; INSERT(scoped, _pid); scoped_used++)
#endif

#define NEEDS_SCOPED_WINDOW (CONTAINS(unreachable, _pid) && scoped_used > 0)
#define COUNT(set) (((set) & 1) + ((set) >> 1 & 1) + ((set) >> 2 & 1))

active [TXNS] proctype run_txn() {
	bool is_sent, is_waiting, has_notice, has_reply, has_grant;
	atomic { if :: skip :: INSERT(needs_shared_row, _pid) :: INSERT(unreachable, _pid) fi; if :: skip :: INSERT(may_cancel, _pid) fi };
	do
	/* The client. */
	:: ACTION(CONTAINS(queued, _pid) && !NEEDS_SCOPED_WINDOW && general_used < general_size,
		REMOVE(queued, _pid); INSERT(general, _pid); general_used++; is_sent = true)
	:: ACTION(has_notice && CONTAINS(unreachable, _pid), has_notice = false; HANDLE_SHARD_NOTICE)
	:: ACTION(has_notice && !CONTAINS(unreachable, _pid), has_notice = false; HANDLE_ROW_NOTICE)
	:: atomic { has_reply -> has_reply = false; has_grant = true; RETURN_CREDIT; if :: general_size = 1 :: general_size = MAX_SIZE fi }
	:: atomic { CONTAINS(may_cancel, _pid) -> INSERT(canceled, _pid); break }
	:: has_grant && (started | canceled | unreachable) == ALL -> break
	/* timers.unavailable ends the calls of the unreachable shard, but the others must not need that. */
	:: CONTAINS(unreachable, _pid) && (started | canceled | unreachable) == ALL -> break
	:: ACTION(timeout, REQUIRE(liveness, false))
	/* The node. */
	:: ACTION(is_sent && CONTAINS(unreachable, _pid), is_sent = false; has_notice = true)
	:: ACTION(is_sent && !CONTAINS(unreachable, _pid) && CONTAINS(needs_shared_row, _pid) && shared_row_holder != 0,
		is_sent = false; is_waiting = true; has_notice = true; INSERT(started, _pid))
	:: ACTION((is_sent || is_waiting) && !CONTAINS(unreachable, _pid) && (!CONTAINS(needs_shared_row, _pid) || shared_row_holder == 0),
		is_sent = false; is_waiting = false; has_reply = true; INSERT(started, _pid); shared_row_holder = shared_row_holder | needs_shared_row & BIT(_pid))
	od;
	atomic {
		REMOVE(queued, _pid); REMOVE(shared_row_holder, _pid); RETURN_CREDIT;
		assert(general_used == COUNT(general) && scoped_used == COUNT(scoped))
	}
}
