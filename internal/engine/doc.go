// Package engine joins the state machines of one event loop: a coordinator, a router, and
// the shard replicas with their Raft groups. It does no I/O; package scheduler drives it.
//
// # Memory on the uncontended path
//
// A cache miss takes as long as several hundred instructions, and a request follows up to five dependent pointers. So a
// loop runs messages in slices of 16, and first prefetches each level of pointers for the whole slice. The frequent
// messages begin with their transaction's ID for that purpose.
//
// A loop reuses the records of a transaction, on its coordinator and on each shard, if nothing but its own lock and
// commit requests has touched them. Code that keeps such a record, or one of its keys, beyond the current message must
// share it, which leaves it to the garbage collector. find and every lookup of a lock do that; only borrow does not.
// Tests and the build tag poison overwrite released records, so a stale reference panics.
//
// # No-wait calls and calls for several keys
//
// A blocked no-wait request joins no queue. The shard asks the blocker's coordinator whether that transaction is open.
// If it is, the request fails. Otherwise a release is on its way, and the request is granted once the row is free. A
// coordinator that knows of a resume has the shard ask again, until the new owner has claimed or released the row.
//
// A call for several keys tries them in rounds: one request for each shard, with up to 256 keys, and no wait. It keeps
// the grants before its first conflict, returns the later ones, and waits only when those returns are acknowledged. A
// waiting call thus holds what a sequential one would. The first round has the whole call. A conflict halves the size
// of the next, and a round without one doubles it. Only a round's leading keys can be upgrades, and a resumed
// transaction makes no rounds.
//
// # Late and repeated messages
//
// No timer repeats a request, because the copies would add to the backlog that delays its reply. A sender repeats it
// after a link reset or a change of leader, and a shard that cannot answer yet holds it. Open transactions therefore
// cost one ping per pair of event loops, four times in each timers.coordinator.
//
// A shard audits transactions, by asking their coordinator which have ended, only if a release may be missing:
//
// By event:
//   - Its lock table opens; every 240 pings, in case a loss was not reported. Audited: all.
//   - A link reset; a node reports that it has dropped messages for lack of a route, or sent them to an earlier leader;
//     a coordinator has restarted. Audited: those of that node.
//   - A claim or a deferred lock request; a coordinator reports an end without releases, as for OUTCOME_UNKNOWN.
//     Audited: that one.
//
// A copy on a slow link can arrive after the shard has removed the transaction. A lock table therefore keeps two
// numbers for each coordinating event loop, and a planned move carries them:
//
// Number and rule:
//   - The highest serial, which counts a coordinator's messages: a lock request adds a transaction only if its serial
//     is higher. Otherwise the coordinator must repeat it, which it does only for a pending request.
//   - The highest token that the shard ended without a message from its coordinator: a commit request without writes,
//     for a removed transaction of this epoch with a higher token or without a revocation, is a repetition and gets the same yes.
//
// # Failure detection
//
// Who watches whom:
//   - Shard, coordinator. How: asks about its older transactions four times per timers.coordinator, with turns among
//     very many coordinators, and pings on the control lane if an answer is late. Result: releases unprepared locks,
//     unless the client has resumed: LOCK_LOST.
//   - Coordinator, shard. How: asks the replicas for the leader after 300-600 ms of silence. Result: UNAVAILABLE after
//     timers.unavailable.
//   - Node, client. How: stream keepalive for timers.session. Result: cancels transactions that are not committing.
package engine
