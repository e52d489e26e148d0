// Package admission decides when a transaction may request its first lock. That is the only time at which it can
// wait without blocking others, and the only time at which it may be refused (P9).
//
// Each event loop has a Limiter per class of transaction, which works like TCP's congestion window with explicit
// notification. A transaction is marked when it meets congestion: at a lock, a CPU, a disk or a link. Marks shrink
// the window of its class, and transactions that end without one grow it. No key is parsed.
//
// # Classes
//
// Use fixed names. A loop tells its 256 most used classes apart. Of those that meet congestion, eight keep their own
// limiters, and share their lowest windows. All further classes are merged into other.
//
// A class has a second limiter, for first keys that recently began a transaction that was marked or stalled at a lock.
// If some customers' bookings are stuck, the other customers of that class therefore continue. Keys are only hashed, so
// their spelling does not matter. A third limiter takes the first calls with a key on a slow node: another node whose
// CPU, disk or link caused 80% of the loop's marks for a second.
//
// # Marks
//
// By resource:
//   - locks. A transaction is marked when: it waits for a second row, or it waits while two others wait for its other
//     rows, or it upgrades a row with over 32 readers.
//   - cpu. A transaction is marked when: input has been queuing at its coordinator's or its shard's event loop, or its
//     latency is inflated (see below). The class that causes the most work gets the most marks.
//   - disk, link. A transaction is marked when: its commit or reply joins a long queue for credit, its scan or its
//     shard's event log waits for the disk, its cache miss does so among many others, or its lock request takes a link
//     that has a queue. The class that offers the most bytes gets the most marks.
//
// A queue for a CPU, a link or credit marks only once it has failed to drain for 50 ms, and more heavily the longer it
// lasts. The marks of one round trip remove at most a quarter of a window. Two rounds after the last mark from a CPU, a
// window regrows by half in each round. So the short pauses of virtual machines cost little. The lock rules find waits
// that multiply: a table whose rows are mostly held by blocked transactions thrashes, and only deadlock victims leave
// it. A queue on one row or a chain of waits does not multiply, so its members are not marked, however long it is.
//
// Threads that share cores each empty their queue in their turn, so none of those queues lasts. While a node's threads
// wait for cores, a class with 1 MiB of values in flight on one loop therefore has inflated latency if it takes 80 ms
// longer in the cluster than at best in the last 10 s. Its window stops doubling at 20 ms, and exceeds twice its use by
// at most 1 MiB.
//
// # Slow transactions
//
// After 250 ms, a transaction that waits for its client or for a lock stops counting against the window. Slow clients
// and long queues thus keep their rate. One that waits for credit, a route or an election keeps its slot, since more
// would only lengthen that wait. If it has waited for a route, its slot ends with it. After a heal, the interrupted
// transactions thus finish before the backlog starts. A client that has sent no call since the grant may have stalled,
// so its window then grows only by an eighth in each 250 ms.
//
// That would let a stalled row fill its table. So in a congested class, a slow transaction grows the window only when
// it ends. It takes its slot with it if it is a marked holder, or if nothing has ended meanwhile. Readers behind a slow
// writer count in the same way if their class has recently waited for later locks, because they will all be granted at
// once.
//
// # Bursts
//
// A window stays near twice its use, and doubles with each round of transactions, so a burst starts gradually. So does
// the backlog of an outage. Its unused part covers at most 4 MiB of values.
//
// # Refusals
//
// A call also ends as OVERLOADED if its limiter has delayed 64 MiB of calls, or half of the loop's
// max_open_transactions. Several backlogs each get less, but at least 256 KiB. A limiter tests its backlog before it
// adds a call, so it can exceed its share by one call of any size. A loop on which 40,000 transactions hold locks
// refuses all new ones, because a failover could not reclaim many more in time. A refused transaction has held no lock.
// Its reply has a delay for the retry, which RunTransaction follows within its retry budget.
//
// # Admission credits
//
// A node spends CPU time and memory on each call that it delays, and a failure moves all of them at once. So the Go
// client keeps its backlog. A first call needs a credit, of which each stream starts with 16 per class for Txn, and 16
// for AsyncTxn. Calls of lock holders and resumes need none.
//
// Event and effect:
//   - The application gets the reply, or the call queues on a row: the credit returns. No timeout returns one, so a
//     client that stalls, or whose callbacks lag, begins nothing.
//   - Each such reply or notice: it says how long admission delayed the call. The credits double while nothing queues,
//     and settle where calls wait about 50 ms in the node, or 200 ms on the link and in the client.
//   - The call waits for a contended key, a slow node or a shard without a leader: calls that name that key or shard
//     get separate credits, starting with one, so the rest of the class continues.
//   - Another node now leads the shard of a call that is queued, or unanswered after 100 ms: it moves there within
//     about 125 ms.
//   - Locks limit the class: its backlog is shuffled by up to 4 s, because calls that arrive together often need the
//     same rows.
//   - A retry, or a call that a failure has moved: it needs a credit too, but goes first.
//
// Credits thus cost no message, and an idle client starts at once. The short queue in the node keeps its window full
// while the next calls are on their way. A call that waits in the client ends by the rules above, and as OVERLOADED if
// its class has 50,000 calls or 64 MiB there for one stream. Pings report that backlog for status. Other gRPC clients
// may use credits. Otherwise their backlog waits in the node.
//
// # Large first calls
//
// The keys and values of a first call cross the link before a node can delay it. So the Go client keeps at most 1 MiB
// of them unanswered per class, plus those of the calls that were served in the last 500 ms. A call with under 2 s left
// until its deadline gets a proportional share of that, at least 256 KiB. Further first calls wait in the client, and
// end as OVERLOADED if their deadline comes near. A call stops counting after 2 s. Commits of 64 KiB or more never wait
// there, but count too. Their class then begins no more transactions than the link can commit. A first call with a
// deadline also counts the size of its class's recent replies, if that is 16 KiB or more. Calls with a lock timeout or
// no-wait, and those with under 16 KiB, need only a credit. The first Lock of an AsyncTxn waits only if it has a
// deadline.
//
// # Large replies
//
// Replies to clients take no credit. A stream's link counts as saturated for 5 s after its replies have queued for 100
// ms. The node then accepts transactions of the classes with replies of 16 KiB or more only at the rate that the link
// carries those. One with a deadline ends as OVERLOADED if its replies would queue for over an eighth of its time, or
// 100 ms if that is more. Other streams and classes, and transactions without a deadline, are not refused.
//
// # Limits
//
// docs/flow-control.md has the limits that applications commonly meet. These are the others:
//
//   - A client without credits whose own CPU or link is saturated looks slow, so its transactions are still admitted,
//     and hold their locks while they queue in it.
//   - The Pipelines of one Client share the credits of a class, so one whose callbacks stop delays that class in the
//     others.
//   - Transactions that were delayed in the class "other" return to their own class only while fewer than eight classes
//     are congested. Until then they wait behind older ones of any class.
//   - Many clients that start at once, and first conflict after more than 250 ms, can fill a small table before any is
//     marked.
//   - The lowest windows of a class add up to about 20 transactions. A table that serves fewer at once stays below its
//     best goodput.
package admission
