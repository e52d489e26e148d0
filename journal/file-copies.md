# Copies and backups read files, not rows

## Problem

Each checkpoint appends its values in key order, so a shard that was written in random order is thousands of sorted runs. A copy or a backup read it in key order, with a window of 1/64 of the shard:
14 rows per disk read, and 190 MB of memory at 25 million rows. A copy also decompressed and compressed every value, and sent its next piece only after the receiver had written the last.
Beside 4,000 transactions a second on disks of 25 MiB/s, a rebuild stored 156-211 MB in 30 s.

## What a copy transfers

| Option | Verdict |
|---|---|
| **Value files block by block, and the tables as one merged stream** | Chosen. The tables are 4% of a shard of 1 KB rows, and are also read sequentially. |
| The tables as files too | Pebble ingests no table with sequence numbers, and their pointers have the sender's file numbers. |
| File numbers per shard, so that no byte changes | A repair would meet its own files under the same names. A checksum starts from the file's number, so the receiver verifies each block and computes it again. |
| Only the live values | It needs the backup's pass over the tables and a new compression. The price of not doing it: a copy has the sender's garbage, up to 2.5 times the live values under constant overwrites. |

Parts of files are pairs of a third key space in the existing chunks, so order and checksum are checked as before. The receiver refuses a pointer into a file that it has not received whole.

## The transfer

`replicacopy` keeps a credit window of pieces in flight, and the receiver grants bytes as its disk writes them. `spec/replica_copy.pml` models it.

- **Wrong guess:** that several pieces in flight would fill a link. Pieces of one loop iteration share a frame, which is delivered whole, so a window was one frame: 47% of a simulated link with a round trip of 20 ms.
  With one piece per iteration it is 74% or more there, where each second's drain of the window takes several round trips, and over 98% at 2-3 ms.
- A receiver never learned that its sender had given up, and held the retained log for 40 s. It now repeats its reply every 0.4 s, and the sender answers one for an unknown transfer with a cancellation.
  The random test had shown this in one seed of 250, and now in none of 1,100.
- The receiver's queue made the time between the last piece and the installation long, so it checks the sender's cookie again then.

Beside the load above, the sender's disk is the limit. Of its 25 MiB/s, the log takes 7.6, checkpoints 3.4, the reads of sweeps and compactions 2.5, and the scrub took 4.6. One run each:

| Step | Stored in 30 s |
|---|---|
| Files and the window | 241-247 MB |
| The first scrub yields like later ones | 276-279 MB |
| Scrubs and the preparation of segments get one piece in 0.5 s beside a copy | 293 MB; 300 with other changes of that time |
| The log syncs at most every 3 ms beside a copy, because each sync rewrites a block | 313 MB |

## A backup

| Option | Verdict |
|---|---|
| **The replica finds the live values in its tables, and then reads each file once** | Chosen. The backup's format is unchanged, and has no deleted value. |
| Larger windows in key order | 60% of a volume of 3,000 operations takes 620 MB per shard, by arithmetic. |
| The client receives the copy's chunks, and joins them | The link would carry compressed bytes, but the API would expose the row store's format. |
| A lookup for each value of a file | 20 µs and a disk read each |

A live value is 8 bytes: its block's offset and 24 bits of its key's hash. That is exact, because a block with more matches than entries is decided by lookups, and one with fewer is damage.
If the entries do not fit the memory for read-ahead, a pass covers fewer files.

Only one replica knows that order, so its failure restarts the shard. After two restarts the client reads in key order, which any replica can continue.

- A first version produced each page on request, and compressed on one core of the client: 2 million rows took 9.6 s without a cap. Parallel compression gave 8.8-10.3 s, and reading four batches ahead as well 5.8-7.7 s.

## Results

One shard of a million rows on emulated disks of 125 MiB/s, 3,000 operations and 1 ms per read. Three alternating runs at a load average of about 75, in MiB/s:

| | Before | After |
|---|---|---|
| Rebuild | 52, 53, 64 | 99, 104, 104 |
| Move | 48, 51, 53 | 84, 84, 81 |
| Backup | 50, 34, 40 | 69, 67, 57 |

Four nodes with 10 million rows and `GOMEMLIMIT=1GiB` rebuilt 4.2 GiB in 38 s beside about 1,400 transfers a second, and 4.8 GiB in 76 s while cache misses took all operations of their disks.
The four files of the transfer in `replication` had 540 lines. Its two adapters now have 205 with the installation, and `replicacopy` has 664.

**What stands in the way.** A backup is limited by CPU time on a busy machine: about 5 µs per row in the client and 4 in the node. The death of a sender begins its copy again. A shard of 25 GB was not copied.

## A credit window under jitter

A learner's window had once been seen below 1 KB. A round trusts its best sample, but a small window has only one, so jitter shrinks it further: with a mean jitter of 40 ms, an idle link carried 34 KiB/s.
Shrinking a window of small values only after eight late samples gave that link over 1 MiB/s. But the queue of a really slow link then lasted longer, and a simulated overload of 400 KiB/s
broke a cycle after 2.005 s. It was not kept; a window now [measures the jitter](late-transfers.md#jitter). A replica copy always has 32 KiB in flight.
