# A member that was down catches up from a log on disk

**Problem.** Followers caught up only from memory: 512 MiB per node, or 2 MiB for each of 240 replicas. A node that missed 6 MB of a shard of 500 MB
received 86 bytes for each missed one. A copy in turn had to end before the memory overflowed, so its shard could write only 48 MiB meanwhile,
and a leader change began it again.

## Design

| Question | Choice | Rejected |
|---|---|---|
| Where do the entries come from? | The replica's memory, when that or the Raft log is short. They are committed, applied and already divided by shard. | Reading them back from the oldest segment: it holds all shards, is compressed as a whole, and may have replaced entries. Writing every entry twice: a third more disk bytes with all members up. |
| Who keeps them? | Every replica. Heartbeats carry a *hold* for each member that is not caught up, so a new leader knows what a dead member needs. | The leader alone: a move or a restart would cost the copy. |
| When does it stop? | When a hold exceeds its size, all its files go and nothing more is written. | A rolling window, which keeps writing for a member that needs a copy anyway. |
| How are they sent? | As ordinary appends, while etcd raft waits for the snapshot that it has asked for. It continues by itself once their acknowledgments reach the memory. | Serving them through `raft.Storage`, which is synchronous. |
| Are they trusted after a start? | Only if the history matches, and the Raft log has their last position. `spec/retained_log.pml` fails without either test. | Ordering their deletion with the Raft log's resets, which an old copy of one directory defeats. |
| What does a repair do? | A damaged replica acknowledges entries during its copy, so it cannot drop them. It replays its own retained log into the new rows, and counts as a replica without rows until then. | Withholding entries from it, which stops the shard if the third replica is down. |

A file is found by name and a block by scanning at most 64 headers, so there is no index to keep or to rebuild. A start reads the headers of each shard's last file.
`retention.Log` takes a list of holds, and `retention.Reader` reads by index from the files or the memory. A change feed's cursor is one more hold and one more reader.

## Results

Three nodes on one machine, with 240 shards for the restarts and 4 for the copy. Each figure is one run.

| Case | Before | After |
|---|---|---|
| Shard of 500 MB; 6 MB missed | 86 bytes sent per missed byte | 1.2 (7 MB) |
| Shard of 4 GB; 360 MB missed | A copy | 1.03 (372 MB), within 5 s of the start |
| 4,000 txn/s during the rebuild of a 1 GB shard, on disks of 25 MiB/s | 49% | 99.9%, with 562 MB copied in 30 s |

Once the emulated disk also charged reads, and the codec had changed, the same rebuild kept 99% but stored only 156-189 MB in 30 s. Reading the next chunk
while one is sent raised that to 211 MB (one run). Which of the two capped disks limits it was not isolated.

A node that is killed for 14 s under 7,000 txn/s of 4 KB rows, with five nodes and 400 shards on six cores (`scripts/measure-lag.sh restart`, two alternating runs).
The later build also has the [lag budget](lag-budget.md), and other changes of the same period.

| | Caught up after | Transactions' p99 |
|---|---|---|
| Before | Not within 21 s, twice | 2.0 s; 1.9 s |
| After | 15.5 s; 10.0 s | 1.3 s; 0.3 s |

## What went wrong

- **One hold per member was not enough.** A late duplicate of an offer made a caught-up member report a copy at an old index. That hold was void, and so the member had none when it restarted. A member now has one hold for its log, and one for a copy.
- **A rejected append looked like a foreign log** when the network reordered it with the acknowledgment, and caused a copy. Only the term in an acknowledgment now shows that.
- **A former leader's copy outlived the removal of its receiver,** and held the event loop's only transfer for 30 s. One of 500 random seeds found it.
- **The applier took 32 KiB per iteration,** whatever had arrived, so a long catch-up would have collected in memory. It now also applies twice what was appended.

## What remains

- The death of its sender begins a copy again. [File copies](file-copies.md) have replaced the copy in key order.
- A crash during the replay after a repair costs another copy.
- Writes that exceed the shard's size and 1 GiB during one copy waste it. Nothing slows them any more.
- Retained files are not scrubbed. Damage shows when they are read, and costs a copy.
- An hour of a 25 GB shard at peak is 2.2 GB of entries, within its bound of 2.5 GB. That size was not run.
- The replication package grew from 8,131 lines to about 8,760, with the lag budget and the balancer's part, beside 220 in `retention` and 520 in `storage/retainedlog`. Its streams and snapshots still reach into `leadership`, so only the retention policy could be extracted.

**Tests.** `retained_log_test.go` and `TestRandomRetainedLogFaults` in the replication package; `storage/retainedlog`; and the simulator, which must read retained entries in its seeded runs.
