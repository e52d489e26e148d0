// Package storage defines what replicas need from a disk.
//
// Every handle belongs to one event loop. No method blocks on I/O. Callbacks run on
// that loop, after the method has returned unless its comment says otherwise. Writes
// have no error results: a full disk delays callbacks, and any other write error stops
// the node. A read of damaged data fails with an error that wraps ErrCorrupt.
//
// # Start and syncs
//
// Each node has one Raft log and one row store, shared by all its replicas. A commit is acknowledged once its log entry
// is synced on a majority. Rows stay in memory until their shard's next checkpoint; a restart replays the log from
// there. It opens the rows and both logs in parallel, reads up to 8 log segments at once, and logs the three durations
// as storage opened. It reads the whole log, and shards serve about 1 s later. On a slow disk or few cores, a lower
// raft_log_mib shortens a restart, and costs more checkpoints. After a burst of 32, the log syncs at most once per
// millisecond, which saves CPU time under load, unless the abort of a deadlock victim waits for it. That interval grows
// with the batch, to 2 ms at 16 KiB.
//
// # Damage
//
// By damaged:
//   - A table or value file of rows/. Cost: some rows or records of one replica. Repair: a snapshot from an undamaged
//     replica.
//   - The block with a shard's newest checkpoint metadata. Cost: the records in that block, because another block of
//     the table has a second copy. If neither is readable, the rows of one replica. Repair: the same.
//   - A table in rows/staging/. Cost: nothing. Repair: the checkpoint or the snapshot is repeated.
//   - One copy of the manifest or of the identity; Pebble's other files. Cost: nothing. Repair: rewritten at the next
//     start.
//   - Both copies of the manifest, or all of rows/. Cost: the rows of every replica. The log remains. Repair:
//     snapshots.
//   - A log segment, found while the node runs. Cost: nothing. Repair: its shards checkpoint, and the segment is
//     released.
//   - A log segment, found at start-up. Cost: the later entries of the shards that had entries in the damaged part.
//     Damage to the last 0.5 s before a crash counts for every shard without a later entry. Repair: copied from the
//     other replicas.
//
// A damaged replica hands over its leadership and is repaired without an operator. Meanwhile edgechase status names its
// shard, and edgechase_raft_damaged_replicas counts it. edgechase_disk_damage_total keeps a trace, so that you can
// replace the disk.
//
// Near raft_log_mib, a replica that waits for all its rows drops the entries that no member needs, and moves the others
// to its retained log.
//
// A scrub verifies every checksum of the rows and of the log, bypassing the page cache, at 4 MiB a second each. Apart
// from its first pass over the rows, it slows down while the disk is the bottleneck, unless the pass would then take
// over six days. On such a disk it nearly stops during a replica copy, and the log then syncs at most every 3 ms. It
// starts with the node, at the file where it had stopped. After a pass it pauses for nine times that duration, but so
// that a pass starts at least every six days. That checks 1 GiB every 45 minutes, and up to 2 TB every week.
//
// # When no undamaged replica exists
//
// Damaged files are removed only by a complete snapshot. Until one arrives:
//
//   - A shard with damaged rows serves its other rows. A lock on a row in a damaged block (4 KiB, or 8 KiB of a value
//     file; a table's whole key range if its index or footer is damaged) fails as UNAVAILABLE. The row never reads as
//     absent. Compactions of that key range wait, and keep the tables of that moment on disk. A value file stays while
//     a row in it may be the current one.
//   - A shard without its checkpoint metadata, or without the end of its log, stops. Its remaining entries are copied
//     forward in the log, so that older segments can be released. Those that its checkpoint includes are dropped
//     instead.
//
// The node's log names the file. If you have a copy of that file, stop the node, put it back and start the node.
// recover restarts a stopped shard without what it has lost; copy the data directory first.
//
// Losing the end of the log (its newest file, its last block, or the last write before a crash) cannot be told from an
// earlier crash. Replication covers this case, because every restarted replica assumes that its disk may be old.
package storage
