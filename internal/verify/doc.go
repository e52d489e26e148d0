// Package verify checks the promises P1 to P9 from event logs, client histories and
// fault schedules. It shares no logic with the lock table or the deadlock detector.
//
// It makes several streaming passes over the input (package source), each of them parallel:
//
//  1. Package survey finds leader tenures, missing records and crashes. If wall
//     clocks conflict, package clocks finds their offsets in a second reading.
//  2. Package lockreplay rebuilds the lock tables, partitioned by shard, and from
//     their changes the wait-for graph (P1 to P4, P6, P7).
//  3. Package serializability executes the commits in a serial order, partitioned
//     by key (P5), while this package checks each outcome (P8, P9).
//  4. Package changefeed compares the records of feed consumers and of restores, if there are any, with the commits (P5).
//  5. Package findings collects the records of the transactions in any finding.
//
// docs/verification.md says how to use it.
//
// # Input
//
// From separate machines, copy each node's events/ directory. Of several copies of a segment, the most complete counts.
// Without a history, P5, P8 and P9 are listed as not checked. The flags also select a period, further fault schedules
// and the tolerance for clocks.
//
// The exit status is 0 for a pass, 1 for a violation or anything unverified, and 2 for unreadable input. The cluster
// may be running; the result then covers the time up to the start of the command.
//
// # Time range
//
// Nodes delete their oldest event log segments, and a check that includes deleted records is unverified. --since
// retained starts where all logs are complete; the report gives that time as retained_since.
//
// The range limits the findings, deadlock_aborts, unbroken_cycles and the lifetimes. An attempt belongs to the time at
// which it ended. All input is still replayed, for the state at the start of the range, and the other counts cover all
// of it.
//
// # The records of a certificate
//
// "deadlocks check" needs no event log. When a shard pins an edge, it encodes its pin record and restates the
// wait and the grant from its lock table. The detector passes those bytes on unread. The resolver adds its abort
// record, and replicates all of them ahead of the certificate. They survive what the certificate survives, and are
// deleted with it.
//
// # What is checked
//
// Promise and check:
//   - P1: at each abort, every wait of the claimed cycle and the next member's grant exist in the rebuilt graph. An
//     edge on another event loop also needs a pin that lasted longer than the resolver took to decide.
//   - P2: those waits and grants have records. Each replica's certificate matches them field by field, and each
//     client's DEADLOCK error matches the abort, its omitted_member_count included. The state that a segment restates
//     equals the rebuilt one.
//   - P3: the checker searches for cycles itself at every wait, those through queue order included. None may last 2 s
//     while its members are reachable, up to the victim's last release.
//   - P4: no member of a victim's cycle was aborted before, no victim waits again, and every edge is a direct conflict
//     between a wait and a grant.
//   - P5: the committed attempts are executed one at a time, in the order of their commit calls, and each read must
//     return the last write. A run with pipelined calls is ordered by the lock points in its replies instead; there, a
//     commit without a reply must change all the keys that it writes, or none if its outcome is unknown. Each key's
//     last write must have been read back. A commit with unknown outcome takes effect on all its keys or none. No
//     victim, no commit reported as failed, and no transaction that an operator canceled successfully, commits.
//   - P6: no grant conflicts with a holder, and no row is held for a write under the prefix of another transaction's
//     scan. No lock is reclaimed after a conflicting grant. No leader grants after its table closed or a later epoch
//     opened. No client received a lock before a conflicting holder called commit, if both committed.
//   - P7: at the first conflicting grant of each of a victim's rows, the victim holds nothing on any shard. Its shards
//     come from the rebuilt tables.
//   - P8, P9: DEADLOCK needs an abort. LOCK_TIMEOUT, LOCK_NOT_AVAILABLE, CANCELED and ROLLED_BACK need the client's
//     request or an operator's cancel record, and a timeout must have passed. OVERLOADED comes before any lock, in the
//     history and in the records of the call's first shard. Load and caps are not faults. UNAVAILABLE, LOCK_LOST and
//     OUTCOME_UNKNOWN need a fault that affected the attempt's coordinator or shards, or those of a lost staged commit
//     that it read, during it or up to 5 s before. The exception is LOCK_LOST for a resume that made an operator's
//     cancel fail. A lookup of an open transaction leaves no record, so its LOCK_LOST counts as a violation. The
//     history names the node of an attempt's last resume, which counts as a coordinator. A fault must also explain a
//     lock table that is lost with unprepared locks, even without a history. A grant that has not waited, or is marked
//     passing, may pass a waiting writer only behind an earlier slow holder, and never an upgrade.
//
// Without pipelined calls, a transaction that commits holds all its locks when its client calls commit, so the order of
// those calls is a serial order that respects real time. The first read of a key gives its initial value, so the
// cluster may hold earlier data. A wrong read is unverified, and not a violation, if a transaction outside the
// histories locked the key in between.
//
// The next read of a key must have a value that some order of such commits without a reply gives, with every one that
// is known to have committed. Where a deletion may precede the read, only a change of the value is required; bench
// deletes no row. Over 16 commits whose sums form over 65,536 separate ranges leave the read unverified. If a pipelined
// commit without a reply is a key's first access, the earlier value is unknown, so only an absent row shows that its
// write is missing. If that commit's outcome is unknown too, a missing write is reported as unverified when another
// key's first read returns the written value.
//
// An increment adds its delta at its lock point, where its bounds must hold, and the next read must return the sum.
// Commits without a reply count in favor of a bound. A row's first increment starts from the value that bench has
// scanned before the run; without that, it is unverified. A snapshot may have any subset of the increments that overlap
// its begin.
//
// All replies to an idempotent call must be equal. In the logs, no other transaction that locked its record, before it
// or within the least retention, may have committed a write.
//
// A snapshot counts under P5. Each of its recorded reads must have a value that the key had during its begin call. It
// must have all or none of a commit's writes, and every commit that was acknowledged before one that it has was called.
// This needs the history of every writer.
//
// # The change feed
//
// With --changes, bench and chaos record two consumers of the feed in the history. One starts with the load and one
// after a third of it, each from a snapshot, and both restart from their cursors every few seconds. Findings count
// under P5.
//
// Subject and check:
//   - Completeness: each write of a commit between a consumer's first and last snapshot arrives once. The event logs
//     decide whether an unknown outcome is a commit; otherwise all of its writes arrive, or none.
//   - Content: each change has the value or delta that its transaction sent, and that transaction has not failed. A
//     writer without a history is unverified if the logs show its commit, or a crash may have lost that record and it
//     was no deadlock victim. Otherwise it is a violation.
//   - Order: each writer had read the value of the row's previous change. Commit times ascend within a row, except
//     among increments, whose sums must add up.
//   - Whole transactions: a transaction has one commit time, which lies within its attempt if the clocks agree. No
//     change arrives at or below a resolved time.
//   - The copy: the first snapshot and the changes give the last snapshot. Rows that others write during that one are
//     left out.
//   - Restores: the rows of an archive at a time are the first snapshot and the checked changes up to that time.
//
// The report counts them as changes_checked, copied_rows_checked and restores_checked. These checks keep every commit
// and row in memory, at a few hundred bytes each.
//
// # What a fault excuses
//
// A fault affects a coordinator on one of its nodes, including one that a resume record names. It affects a shard while
// one of its nodes is the leader, until another leader opens; while the shard has no leader; or if it covers a replica
// and, with the faults that overlap it, may cover two, or three of five voters. For an outcome, but not for a cycle,
// those that ended less than 5 s before it count too. A voter that is recovering from its node's start, or needs a
// snapshot to catch up, counts as the second; a learner does not. The replicas are those in the shard's voter lists
// from the last before the fault to the first after it. A fault affects nothing else, and kinds that start with clock
// affect nothing. A cycle that is open when the logs end passes only under a fault that never ends.
//
// A slow node is reachable. The kind slow-node therefore excuses nothing.
//
// Stops and crashes that the logs prove are added as inferred_faults. A crash is proven by a log that ends without a
// clean close, before the node restarts or another takes over its shard. Elections and silences prove nothing, because
// overload causes them too: pauses and partitions must be in a schedule.
//
// # Clocks
//
//   - Order comes from hybrid logical timestamps, which every message carries and a restarted node continues from its
//     event log. Each prefix of that order is a consistent cut, whatever the clocks do.
//   - Durations come from each process's monotonic clock, anchored to its wall clock at its first record, so later
//     steps have no effect.
//   - Between processes, causal pairs correct the offsets: a pin precedes its abort, which precedes the unpins and
//     releases. Each resolved cycle thus aligns its own shards, to within the shortest such delay. clock_skew_ms is the
//     largest correction; on one machine it is near 0.
//   - Client hosts are aligned with each other every 2 s, from their shortest lock calls to the same node. The error is
//     about those calls' duration, and at most twice the tolerance. Where it leaves the order of two hosts' commits
//     open, each key takes the order that explains its reads; only the logs then show overlapping locks.
//   - The tolerance is the difference up to which two clocks count as equal. It is the margin where no message links
//     them: the fault schedule, and a deposed leader's grants. A cycle that was never detected, and exceeds 2 s by less
//     than the tolerance, is unverified.
//
// Wall clocks are used only if every record and every attempt is within the tolerance of its own hybrid timestamp.
// Otherwise all offsets come from a sample of the transactions: a grant lies between its call and its reply, and
// precedes the transaction's next request. The reference is the host of the first history, or without one the median
// process. Time the fault schedule on that clock.
//
// Case and result:
//   - A node starts with a wrong wall clock and grants locks: fully checked.
//   - A node grants no lock, but its clock agrees with the timestamps at a time when the reference does too: fully
//     checked.
//   - Another process's offset is not known within the tolerance, because it granted no lock, drifted, or has a longer
//     round trip: each verdict that could depend on it is unverified. For the last two causes, raise --clock-tolerance.
//   - There is a schedule, and at most half of the nodes ever agree with the reference: P3 and P9 are unverified.
//   - All nodes restart together with the same wrong clock: only a history tells this from a long outage.
//
// # Missing records
//
// Case and result:
//   - Segments that were rotated out, deleted or corrupted; a missing node or event loop; a truncated history:
//     unverified. The rest is still checked, because each segment restates the lock tables.
//   - A whole run of a node: unverified. The header of the next run names it, and so do the IDs of the transactions
//     that it coordinated. A last run is named by the runs.json beside any node's segments.
//   - The unsynced tail of a crashed node: normal. A victim's waits and grants are synced before the decision, and the
//     abort before the client hears of it, so their absence is a violation. P5 does not depend on the logs.
//   - A pin, release or certify record in such a tail, or an abort that no client heard of: counted in torn_tails. The
//     certificate of such an abort is still compared with the waits and grants.
//   - A log that was rolled back with its disk: looks like a tail that lacks synced records, so it can cause
//     violations. Archive events/ first, as chaos does.
//
// # Memory
//
// The input is streamed. Memory holds the locks of one instant, a few windows of 524,000 records, about 200 bytes per
// victim, the commits made during the longest commit call, and the state of up to 33 million keys. More keys take
// further passes over the histories. Keys and values are compared by 64-bit hashes.
package verify
