// Package credit keeps the queues of disks and links short, so that fences, pins and heartbeats do not wait behind row values.
//
// A Window bounds the bytes that one event loop has in flight toward one node, and follows their measured delay.
// Work without credit waits in a Queue, where it can be overtaken. docs/flow-control.md gives an overview.
//
// # Byte credits
//
// A fence is a Raft entry, and cannot overtake the entries before it. Probes cannot overtake lock replies. So row
// values are sent only while the disk or link that takes them has a short queue. Each event loop keeps two windows of
// unacknowledged bytes toward each node:
//
// By window:
//   - Log. Holds: Raft entries, also to the loop's own disk. Credit returns with: the acknowledgment of their sync.
//     Follows the delay of: the node's log sync, and the link.
//   - Link. Holds: lock replies and commit requests. Credit returns with: a marker that follows them and comes back.
//     Follows the delay of: the link.
//
// Fences, intents, aborts and certificates take no credit, and neither does a staged commit, for which others already
// wait. Nor do the entries that a follower lacks, up to 4 MiB per window, if its shard needs that follower for a quorum
// or is moving to it.
//
//   - Size. A window grows while a delay is near its unloaded value, and shrinks in proportion once it has exceeded
//     that for two round trips: by 3 ms at a disk, or 10 ms at a link. All senders see the same delay, so their sum
//     fits the receiver although none knows that sum. Time spent waiting for a CPU does not count: in an event loop, in
//     the kernel's run queue, or as steal time. Nor does jitter: if a delay has recently fallen by over 30 ms within a
//     round trip, the rest of that fall, up to 50 ms, is tolerated too. A window with spare credit tolerates 40 ms
//     more at a link, if its node has several loops. Nor does the delay count of a sync of under 128 KiB and 20 ms,
//     or 2 MiB and up to 60 ms on a volume of 1,000 IOPS or fewer: it waits for disk operations, which a smaller window
//     would not save. If a link suddenly holds transfers for over 40 ms, a window of small values drops at once to what
//     that link delivers. Once a second, all full windows shrink briefly to measure the unloaded value again.
//   - Large values. A message that exceeds 64 KiB and its link window is sent in fragments of 4-128 KiB, which other
//     messages overtake. Only the entries of one shard keep their order, so a fence ends that pacing. A value that
//     exceeds its log window goes alone, and the next one waits for up to 8 round trips. On a slow link, a window holds
//     the large values that take about 30 ms. Fewer than six that wait for it on one node cause no mark.
//   - Queues. Work without credit waits in one queue per class, and the classes get equal bytes. A queued commit has
//     changed nothing: it is checked again when its turn comes, as if the network had delayed it. A commit that reaches
//     its own time limit there continues without credit.
//   - Quorum. A commit needs the log windows of a quorum, with or without the leader. The entries of the other members
//     wait on the leader; see lag.
//   - Debt. Each acknowledgment reports how far the node's checkpoints and compactions lag. That lowers the window's
//     rate long before the log is full.
//
// A link reset or a leader change returns the credit. Writes near 1 MiB use as little as two thirds of a full link, and
// a link with a round trip of 150 ms about half of it. On a full link, such writes delay the small commits of their
// shards by seconds.
//
// # Lag
//
// A member may lack as many entries as its node syncs in 0.5 s, summed over the node's shards, or as its log windows
// hold. So a stall or a slow period of one disk or link, the leader's disk included, delays no commit. The bound is for
// P3: once another replica dies, commits and fences wait for that lag. A quarter of the lag is in flight even if the
// window is smaller, because a disk that is late whatever it writes needs large batches.
//
// A member:
//   - Lags more. Its shards: write three quarters of what it syncs, until it is within the bound. Its node reports the
//     lag, so that it can be avoided.
//   - Has acknowledged nothing for 0.35 s, needs a snapshot, or is on an avoided node. Its shards: do not wait for it.
//     The retained log keeps its entries.
//   - Returns from that. Its shards: wait for it again once it has caught up, or after 3 s.
//
// # Bulk transfers
//
// Bulk work can be cut anywhere, so it is sent in pieces that delay the messages behind them by only a few
// milliseconds.
//
// By transfer:
//   - Snapshot read, backup, export. Waits for: a window of the asking loop toward the replica's node, which follows
//     the link and the time to read the rows. Piece: what is free, at least 32 KiB; a larger row goes alone.
//   - The pages of Scan, ScanShard and a backup. Waits for: a window in the Go client, since a node cannot see the
//     queue toward a client. Piece: what the link carries in about 2 ms beyond its round trip, at least 16 KiB.
//   - Snapshot.Get, GetMany and ScanPage. Waits for: the same window. Piece: the whole response, which is expected to
//     be as large as recent ones. On a slow link, a large one goes alone.
//   - Restore, import. Waits for: link and log credit, like a commit. Piece: a batch of 128 KiB; 8 MiB are in flight at
//     most.
//   - Replica copy. Waits for: a window toward the receiver, and the buffer in front of its disk. Piece: what is free,
//     from 32 to 128 KiB.
//
// A wait for credit does not count toward a read's timeout on the node. Other gRPC clients have no window for their
// pages.
package credit
