// Package rowstore keeps the rows and system records of all replicas of a node in one Pebble database.
//
// Writes collect in memory, where repeated writes of a row replace each other; the Raft log
// makes them recoverable. A checkpoint sorts them into SSTables, which the database ingests.
// Large values go to value files instead, and the tables point to them.
// A replica that serves reads also has a row cache and an index of all its keys.
//
// # Settings
//
// Setting in limits:
//   - raft_log_mib: the log's files. At half the limit, the shards with the oldest entries checkpoint early. Beyond
//     5/8, writers slow down.
//   - row_cache_mib: the row cache and the key indexes of the shards that the node leads, and Pebble's block cache
//     (1/8, or 1/64 of the tables up to half). Allocated on demand.
//
// # Memory
//
// A node has one row cache, and a busy shard can use all of it. A cached row takes its key and value plus about 18
// bytes, so 1 GiB holds 20 million rows of 24 bytes, or 900,000 of 1 KB. A full cache evicts rows that were not read
// recently. Followers cache nothing, and a value of 32 KiB or more is cached only once a read has missed it.
//
// A leader also keeps a key index, so that the read of an absent row needs no disk read, and that of a large value only
// one. It takes about 10 bytes for each value from 128 bytes to 8 KB, and 4 bytes for any other row. Indexes may take
// 7/8 of the row cache, or half with small rows; for rows beyond that, a miss also reads a table. If its misses reach
// the disk, a new leader loads up to 64 MiB of the most recently written large values, as long as such rows tend to be
// written again. Each event loop has up to 128 misses in flight. See sizing.
//
// Within its limit, a node's resident memory levels off at about the used part of row_cache_mib, plus three times its
// other live heap (open transactions, log entries and writes since the last checkpoint), plus 32 MiB a core. With five
// nodes at 120,000 transactions a second, that is 1.7-2 GiB each once caches of 1 GiB are full.
//
// A new leader builds its index by scanning the shard's tables, at about 2 million rows a second on each node, and also
// loads up to 64 MiB of rows if that is a quarter of the shard. Latency is higher until then, and a miss of a large
// value takes two reads.
//
// Scans read ahead by up to 1/64 of their shard's large values, because consecutive rows may lie in thousands of
// different blocks. A backup instead keeps about 9 bytes for each large value of the shards that it is reading, and
// reads their tables several times if those do not fit. Together they take up to half of row_cache_mib in addition, and
// at least 32 MiB.
//
// # Checkpoints and the collection of value files
//
// A replica checkpoints about every 25 s or 3 MiB of writes, earlier with under 24 MiB of memory for each replica, and
// is compacted after six checkpoints, through levels that grow by up to eight times each. Tables that overlap no other,
// as under strictly ascending keys, are merged once 32 adjacent ones have under 512 KiB each. A checkpoint appends
// values of 128 bytes or more to the shard's value files, and the tables keep pointers, so compactions do not copy
// those values.
//
// Each checkpoint also continues a sweep, which measures how much of each file is live. When that is less than half of
// the files' size on disk, the next sweep moves the live values out of the emptiest files, which are then deleted. So
// under constant overwrites, these files take up to 2.5 times the compressed size of the live values, plus about 2 MiB
// per shard. A sweep scans the shard's tables. If they are over four times as large as the large values, or damaged, it
// looks up the keys of each file instead. Sweeps pause while the files are mostly live. A restart continues the sweep.
// A shard without writes reclaims nothing, and an open snapshot keeps the files of its instant.
//
// # Format, version 1
//
// The store is a Pebble database that changes only by ingesting SSTables. Each holds one shard. A key is the version (1
// byte), the shard (4, big-endian), a key space (1) and a suffix.
//
// By key space:
//   - r. Suffix: row key. Value: the row's value, or a pointer.
//   - s. Suffix: system record key. Value: commit records, deadlock certificates and the event records that prove them.
//   - t. Suffix: none. Value: node-wide commit number of the checkpoint (7, little-endian), the version 3 (1), the list
//     of value files, the sweep, and the replica's metadata, which is empty after removal. Versions before 3 have no
//     sweep, and version 0 has no list. Versions 0 and 1 are converted.
//   - t. Suffix: 1, 2. Value: a block of zeros, and a second copy of that value. Earlier releases kept the copy in a
//     file N.metadata, which a start deletes.
//
// File besides Pebble's:
//   - staging/: SSTables of incomplete checkpoints and imports. Emptied at start-up.
//   - <shard>-<number>.values: a value file. One that its shard does not list is deleted at start-up.
//   - mirror.MANIFEST-*: a second copy of the manifest.
//   - SCRUBBED: the last file that the scrub has verified, and the damaged ones.
//   - COMMITTED: the number of a recent checkpoint. It tells a damaged manifest from one with a torn final write.
//   - ENCODINGS: your decisions about ambiguous values.
//   - LOST: this store replaces a lost one, so a shard that the node has at start-up is damaged unless it has a t key.
//     Deleted once all these shards are repaired.
package rowstore
