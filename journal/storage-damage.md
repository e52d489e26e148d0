# Confining storage damage to a shard

## Problem

At 300e835 any checksum mismatch quarantined a node's whole log and row store. One flipped bit on each of three nodes, in three
different shards, emptied 45 of 48 shards; on one node, one bit lost everything. Damage was found only when a row was read, so it
accumulated unseen. `chaos` skipped SSTables for exactly that reason, which should have been the warning.

## Rows

| Option | Verdict |
|---|---|
| One Pebble database per shard | Not built. It isolates the manifest too, but needs 240 manifests and their syncs per node, and a migration. |
| Rewrite the shard without its damaged blocks, and record the holes | Not built. It is destructive: `EIO` can be transient, and an operator can restore a file. |
| Leave the file in place, fail the reads that meet it, and let a snapshot excise it | Chosen. A sole copy then needs no special case, and nothing about the damage has to be durable. |

Pebble does not expect to keep running on a damaged table. What it took:

- **Compactions.** Pebble picks the deepest part of level 0 first, and that is soon the damaged shard. My first attempt was a
  `CompactionScheduler` that paused after a failure and granted spare slots. The test showed an intact shard with 26 tables and no
  compaction for 60 s. I guessed that the failure outran the second pick, and delayed it; no change. The counters then showed one failure,
  one "problem span" and no further attempt of any shard. The fix is to never let the compaction fail: it waits in the
  corruption listener until its table is gone, and the concurrency limit rises by one. Telling a compaction from a read there needs a
  look at the stack; `TestDamagedShardKeepsItsOtherRowsAndStarvesNoCompaction` fails if an upgrade breaks that.
- **Checkpoints.** Ingestion reads a stored table to place a new one that lies strictly inside it. A checkpoint that fails so is
  staged again with bounds that reach those of its shard. Doing that always would make append-only keys overlap the whole shard.
- **Excision** reads a table that it only partly covers, so compaction outputs now end at shard boundaries. Older tables are split
  into virtual ones at start-up, while hidden from Pebble, which then uses loose bounds and reads nothing. A store of 300e835
  with 1.1 million keys had no such table among 192, so only a synthetic one tests this.
- **Open** deletes every table that the manifest does not list, and takes a damaged manifest for a torn one. So the store is
  first opened read-only. The manifest is the one file that all shards share, and now has a mirror.
- **The preload** installed a Bloom filter of whatever it had scanned. Once errors stopped being fatal, that would have made every
  row after the damaged block read as absent.

The newest checkpoint's metadata had one copy per replica, and now has [a mirror](metadata-mirror.md) too.

## Log

All shards share batches, and a damaged batch does not say whose entries it held.

| Option | Verdict |
|---|---|
| Discard the log, keep the rows | Damage on a majority, or on a single node, would undo commits in every shard. |
| Correct single bits from the CRC | Covers no sector loss, and can "correct" a torn write into wrong data. |
| Keep the entries after the gap and fetch a snapshot | Unsafe: Raft takes the start of a log as committed. |
| Keep each shard's prefix, and report the last position that it had | Chosen. Replication uses the position as a floor. |

A shard is proven complete by an entry after the gap that continues it in the same term, or by a summary. Without summaries every
idle shard would be suspect on every damaged node. While the node runs, the entries are also in memory, so the scrub only has to force
checkpoints.

On real processes, removing the only segment with batches stopped the node: the salvaged segment had no batch to say that no older
one was needed. It now always ends with one.

## Scrub

It reads with `O_DIRECT`, since the page cache would hide damage. 4 MiB/s is twice the compactions' base rate; the pause of nine times
a pass keeps the mean at 0.4 MiB/s. Neither value was tuned.

## Cost

CPU seconds of three nodes for 600,000 transactions at 20,000 a second, alternating, on a machine that others were loading:

| Before | After |
|---|---|
| 109 | 131 |
| 144 | 150 |
| 142 | 148 |

Each pair is worse, but one version differs more from itself. In a 16 s profile of one node, the scrubs and the mirror took 0.2% of
the samples.

## Directory lock

A lock on `node.pid` ends when the file is deleted, and so would a lock on any other file. The node locks the directory itself,
before it writes anything.
