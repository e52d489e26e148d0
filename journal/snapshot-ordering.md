# How a snapshot is ordered

Reports and backups need many rows of one instant. Shared locks stop at 10,000 rows, and a report split in five gave a wrong total.
The rule must be strictly serializable, cost nothing while unused, and hold with reclaimed locks, early release and prepares before the last lock.

The hard case is the read-only participant, which releases before the primary hears of the commit. T reads a and releases it, U overwrites a
and is acknowledged, and T's write of b is still in flight. The shard of b cannot tell T from an idle holder.

| Design | Commit path | Strictly serializable | T above |
|---|---|---|---|
| Snapshot numbers, raised per shard and carried by grants and commits | A field in four messages; a Raft round for a read-only shard that is behind | No | Cannot be renumbered, because U has the old number. Waiting for it means waiting for idle holders. |
| Hybrid timestamps and short-lived versions | A timestamp per commit, and always some versions | Only with a bound on clock error, which we do not assume | Needs an intent on b before a is released, or a question to the coordinator |
| Stop all commits and drain them | None | Yes | Drained, but the cluster stalls for several Raft rounds |
| **Hold grants and order points for about two round trips** | One branch | Yes | Its coordinator says that it is ordered |

Only the last was built; the others were rejected by argument. The first two cut each shard at its own instant. A commit on a shard that has
been cut can be acknowledged before another begins on one that has not, and no message links them. `spec/snapshots.pml` shows that with
`BUG_NO_COMMON_INSTANT`, renumbering with `BUG_EXCLUDE_ALL_HOLDERS`, and waiting with `BUG_WAIT_FOR_ALL_HOLDERS`. These variants remove
one rule each, and are not full models of those designs. The chosen one passes with three transactions (29 million states).

Its price: snapshots of all shards are limited to 20 a second, and each ends the reclaim period of a new leader.

## Old values

Saving each overwritten value needs a read before every write, which is a disk read on a follower. Pinning a Pebble iterator and the append-only
dirty layers needs none. Every replica pins at the same log position, so any of them serves reads. Views are not saved or transferred: a snapshot is lost,
with an error, once all replicas of a shard have restarted or moved. The simulator first demanded survival of every planned move; it now excuses only that case.

## What failed

- **Deferring every message during a hold.** A close overtook its own deferred hold, which then ran its full time, and each retry doubled the next. One shard was held
  for 5.5 s, pins expired, and a cycle lasted 5.4 s. In another run, deferred liveness replies expired a live coordinator. Now detector messages pass, a close
  stays in order, a second hold of all shards is refused, and holds have a budget.
- **Equal pages for all shards of an ordered scan.** The rows of a tag are contiguous, so the merge read one 20 KiB page at a time. At 120,000 txn/s on 32 cores, a sum of
  10 million rows took 26.5 s. Growing the pages within one shard's run gave 7.5 and 11.8 s (one run each).
  That still left four round trips per shard in sequence. Reading the next six shards ahead during a long run cut a sum at 60,000 txn/s from 6.0-8.0 s to 2.8-3.3 s
  (two alternated runs each).
- **Waiting for all of a shard's commits.** At that load a listing took 12.8 ms in the median, two commit calls. It now waits only for writers of its prefix,
  and without any it needs no Raft round.
  That gave 6.7 ms for a prefix of about 250 rows (p99 45 ms, beside commit calls of 8.6 ms), which still misses the 5 ms target.
- **Calling a resuming transaction not ordered.** Its previous owner may have released a read, so a snapshot had a successor of a commit that it lacked.
  The model has no resume and missed it; the simulator found it. A coordinator now does not answer while a listed transaction resumes.
