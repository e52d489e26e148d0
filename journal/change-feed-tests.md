# The change feed, tested by a non-author

**Problem.** The feed and the archive had only the checks of their authors. A second checker ran on real processes. Each written value named the value that it replaced, the value that it
had read, and the number of its transaction's writes, and counters summed to 0. Consumers of changes and of whole transactions began from snapshots during the faults, and restarted
every 40 batches. Nine exports of an archive were compared with their changes.

It found no wrong change in these runs, each of 3,000 to 7,500 commits: six rebuilds in turn, six kills or stops of all nodes, three recoveries without a loss, four drains of half of the nodes,
five replicas with two failed nodes and a retention of 10 s, and an upgrade from killed nodes of the release. After a recovery with a loss, the retained logs of the returning nodes
served none of the undone changes. Four runs of `chaos --changes --faults all` with staged, delegated and idempotent commits passed too.

The bugs were all at the edges: what a cursor proves, and what many consumers cost.

## A rollback of all machines

After a return to snapshots of whole machines, which include the watermarks, the log grows again at the same indexes and terms. A later cursor got `UNAVAILABLE`, and by reading
would continue as soon as the log had reached it. The consumer then keeps undone changes and misses new ones. The same holds for a clone of a cluster.

| Option | Result |
|---|---|
| The term of the last entry | Terms recur after a rollback. |
| A new history ID at each start of all nodes | It expires all cursors after a power loss. |
| One timestamp in the cursor, which later entries must exceed | The new entries are later than the undone ones. |
| **32 bits of the last clock bound in each position** | Chosen. A new scan reads that entry again, and compares. 400 shards take 5,400 characters instead of 3,200. |

A cursor beyond the end of the log expires once the leader and all other replicas have said so twice. At first the leader's word sufficed, because it has a lease. In a simulation with mixed timers
that expired a valid cursor, presumably because a lease only delays the next leader's lock table, and not its entries.
Two cases at first waited forever. After a rollback to before a recovery with a loss, a replica that lacks the cursor's recovery now counts as behind it.
After one to between the cut and the seal of the cursor's snapshot, the next epoch's `Open` proves that the seal is undone, because only the epoch of a cut seals it.

## Other findings

| Case | Before | Now |
|---|---|---|
| The cursor of whole transactions ended with a timestamp, outside the checksum. | By reading: a truncation repeated transactions, and a changed digit skipped them. | It has a checksum of its own. |
| `Snapshot.Cursor` without `WithCursor`, or from a node of the release, was empty. So was the cursor of an error. | The feed started at the present, after a silent gap. | The first is refused, and an error has the last cursor. |
| A consumer takes one batch from each stream. | No resolved timestamp from 12 shards in 30 s | The first batch waits for all shards, which answer at once from the entry of the fingerprint. |
| Each scan copied each open prepare. | 120 consumers beside prepares of 2 MiB raised a node's peak by 0.6 to 1.3 GB. | A replica has one copy, and the peak is within 0.1 GB of that with two consumers. |
| A snapshot cannot open while the primary of an included prepare is down, and each attempt restated all prepares. | 20 new consumers logged 900 MiB in 12 s, and a small commit took 2.8 s. | A cut omits the prepares that it includes, and waits while an earlier large restatement is unapplied. They log under 60 MiB. |
| When that primary returned, each waiting snapshot copied the included writes, on every replica. This needs no feed. | 100 prepares of 1 MiB: 1.8 to 3.9 GB on each node, and a small commit took 5 to 14 s. | The waiting snapshots of a shard include about 64 MiB: 0.4 to 0.9 GB, and at most 0.21 s. |
| A drain replaces all replicas of a small shard within a second, and a copy has no earlier entries. | In one of two runs, two current consumers of whole transactions expired when they reconnected. | A leader that was just copied keeps the old voter for 5 s. A copy with its retained log would also cover consumers that lag more. |
| After a signal, `backup --follow` waited until its own clock's time was resolved. | By reading: with a clock behind the cluster's, it omitted the last commits. | It takes the time from a snapshot, and warns after its timeout. |
| `backup --follow` continued an archive that lacked a row file. | Nobody noticed before the restore. | Refused by name |

The last of the memory bugs appeared only after the fix of the restatements, which had kept most of those snapshots from starting. The first guess was that the other prepares were being restated.
The wait for a large restatement came from that guess, and did not lower the peak. It stays, because nothing else bounds that case.

## What remains

- Each consumer costs the leader a scan of the whole log: 300 consumers of one saturated shard, with prefixes that matched nothing, lowered its commits from 17,600 to 9,100 in 5 s. Scans at the same position could share their decoding.
- Each cut still restates the prepares that it excludes, and each open snapshot has its own copy of the writes that it includes.
- Not tried on real processes: a rolling upgrade, and a power loss that drops unsynced writes.
