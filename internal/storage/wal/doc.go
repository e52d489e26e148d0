// Package wal is the Raft log that all replicas of a node share.
//
// Event loops buffer records in their handles. One goroutine writes whatever all loops
// have submitted as one checksummed batch, with one system call, to a preallocated
// segment. This package reads the files only in Open and in the scrub. A retained log can keep one, and read its entries by Location.
//
// # Format, version 3
//
// The log is a sequence of segments named <16 hexadecimal digits>.wal. They grow with the log from 128 KiB to 16 MiB,
// are filled with zeros before first use if the disk has time, and are recycled. A .free file is a spare, deleted at
// start-up. Integers are little-endian, and checksums are CRC-32C.
//
// Structure and fields (bytes):
//   - Segment header: ECRL (4), version (4), sequence (8), salt (8), preallocated size (8), checksum of the preceding
//     fields (4)
//   - Batch: salt (8), checksum of the following fields (4), oldest needed segment (8), length of the records (8),
//     records
//   - Record: kind (1), Raft entry type (1); varints: shard, index, term, data length; data
//
// Kind and meaning:
//   - 1, entry: replaces the shard's entries from the index on.
//   - 2, state: the data replaces the shard's Raft state.
//   - 3, reset: removes all of the shard's entries.
//   - 4, truncate: removes the shard's entries through the index.
//   - 5, link: starts every segment but the first. The index is the used length of the previous segment.
//   - 6, last: the term and index of the shard's last entry.
//   - 7, loss: the last position that the shard's log had before damage; 0 if it lacks nothing, and 2^64-1 if that is
//     unknown.
//   - 8, compressed: the data is a frame of other records.
//
// A summary has a state, loss, last and truncate record for every shard. One starts each segment, follows each write
// within 0.5 s, and ends the log at shutdown. With over about 20 shards for each MiB of raft_log_mib, the interval
// grows, up to about 6 s, and an empty batch follows the write instead. The 0.5 s in the damage rules of package storage
// grow likewise. Version 2
// lacks kind 8, and version 1 also 6 and 7.
//
// Batches follow the header without padding. One batch is one synchronous write of whole 4 KiB blocks, which rewrites
// the used part of the first block unchanged; the disk must write each sector atomically. The salt is random for each
// use of a file. An invalid batch is a torn write if neither the salt nor a non-empty segment follows it, and
// corruption otherwise.
//
// A shard's state record and its checkpoint metadata both hold its history ID. A node refuses to start if its log and
// its rows hold data of different histories.
package wal
