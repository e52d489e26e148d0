# Archives, and the checks of the feed on real processes

**Problem.** [The feed](change-feed.md) has each committed change. An archive must turn it into the rows of any time, refuse a gap by name, survive a kill or a power loss
of its writer, and be replayed in bounded memory. Commit timestamps do not ascend in the feed, an increment needs its row's earlier value, and the rows of a backup have no order.

## The files

| Option | Result |
|---|---|
| One immutable file per second, each with its cursors | 86,400 files a day, and 240 MB a day of cursors for 400 idle shards. Nothing reveals that the last files are missing. |
| Appended frames, and recovery by a scan of the last file | A torn tail and a truncated copy look the same. |
| Appended frames, and a second file with their end | Two files to create, so a crash between them needs a rule of its own. |
| **Appended frames, whose end and cursor are in the manifest** | Chosen. One rename commits everything. It takes three syncs a second, and rewrites about 100 bytes per shard. |

Each frame's checksum has the previous one as its seed, across files too. A checksum per file would accept a stale copy of a file that the writer had truncated and written again after a crash.
The feed is read from the snapshot's begin, beside the rows, because a large backup can outlast the cluster's retention. The manifest has a new format version: the released `restore` ignores unknown fields,
and would have loaded the base rows without a warning.

Damage after the requested time does not affect the result. It is refused all the same, so that an operator learns of it. `--ignore-later-damage` exists because otherwise one bad block would cost the whole archive.

## The replay

| Option | Result |
|---|---|
| Load the backup, and apply the changes as transactions | Not atomic, not checked before the load, and no export without a cluster |
| A hash table of the changes for each source shard | One shard's changes can exceed the memory. |
| Sort the backup's rows and the changes together | Temporary space for the whole backup, although few rows may have changed |
| **Sort the changes, and only those rows that a Bloom filter does not prove unchanged** | Chosen. A false positive costs only time. An export sorts all selected rows with the same code. |

The first three were rejected by argument. A sorter combines the updates of a key in memory, so a hot row costs one entry, and it merges every 16 runs of a level, which removes overwritten values from the disk.

An export of 10 million rows and 40 million changes of numbers (968 MiB), on six cores, alternately:

| Version | Time | Changes | Base rows | Output | Memory |
|---|---|---|---|---|---|
| The readers of row files lock a partition's sorter, and one goroutine merges | 48.7, 49.3, 50.0 s | 15 s | 18 s | 13 s | 490-510 MiB |
| **Each partition has a goroutine in all three phases** | 24.6, 25.5, 26.5 s | 17 s | 4 s | 5 s | 465-480 MiB |

The phases are from one run each. A reader that filled a sorter had written its run under the lock, and the other three readers soon waited for it. What remains is flat:
a quarter of the time compares keys, and a fifth is cache misses in the filter and the hash table. The export of one tag is limited by the one goroutine that checks and decompresses frames, at 1 GB/s.

## The checks

The consumers' records are part of the history, and not a second file, so that truncation, `edgechase history` and the tests' scenarios need nothing new. `verify` needs no serial order for them: each attempt has read
the rows that it overwrites, and that value must be what the feed's previous change left. The second consumer and the archive start under load, because only then does a seal include open transactions.

A restore is compared with the verified changes up to its time, and not with a snapshot, which [has another order](change-feed.md#counterexamples-to-the-first-design). That would accept any commit timestamps
that are consistent, so each must also lie within its client's attempt.

Not checked on real processes: that a commit's timestamp is at least that of a row which it only read, and a power loss. For the latter, a test replaces the unsynced bytes, and a trace of system calls showed the order of the syncs.
