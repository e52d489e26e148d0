// Package retainedlog stores each shard's storage.RetainedLog in append-only files of checksummed, compressed blocks.
// A block has a copy of an entry, or a reference to it in a segment of the Raft log, which the store then keeps.
//
// A shard's list of files belongs to its event loop. Goroutines do the I/O: a shard's appends and deletions in order, and reads at any time.
//
// # Format, version 1
//
// A file is named <shard>-<series>-<index before its first entry>-<first segment>.log1. The series is random, and its
// files continue each other. A start deletes unknown files, and those of a shard with two series. The log is used only
// if its history is the replica's, and the Raft log has its last position.
//
// For a change feed, an entry of at least 8 KiB, or of 512 bytes on a saturated disk, is not copied if such entries are
// half of the Raft log. A reference names its records in <number>.segment, a hard link to a segment of that log. The
// oldest segments are deleted first, and a file expires with its first segment, which is 0 if it has no reference.
//
// Structure and fields (bytes):
//   - File: blocks of about 512 KiB of entries. It ends at an eighth of the log's size, from 2 to 32 MiB.
//   - Block: history (8); term and index before the first entry (16), and of the last (16); length and checksum of the
//     frame (8); checksum of the preceding fields (4); a frame. Checksums start from the series plus the shard.
//   - Frame content: varints: the count; for each entry its term, its Raft type and its length, and then its data. Then
//     the count of references, and for each the index of its entry, which has no data; its segment, offset and length;
//     and the checksum of the data
package retainedlog
