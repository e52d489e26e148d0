# Serving the change feed

**Problem.** [The design](change-feed.md) says what a reader of one log computes. It left open how 400 such readers reach one consumer within 2 s and 10% of the CPU time,
and how a consumer that stops or lags stays within a node's memory.

## Design

| Question | Choice | Rejected |
|---|---|---|
| Unary calls or a stream? | A stream. The consumer's node keeps one read open for each shard. | A unary call must ask all shards again, and cannot wait for the first that has a change. |
| What does a replica keep? | A cache of the scan. Each request has the whole position, so a lost message or a failover needs no protocol. | A subscription that pushes: it needs its own acknowledgments and expiry. |
| How does a waiting read take credit? | It takes none, and gets a small page: 2 MiB divided by the shards, at most 16 KiB. A full page leads to a read with bulk credit, which never waits. | Credit for each read: 400 idle shards would hold the whole window. |
| Who encodes a change? | The replica, as protobuf. The consumer's node only concatenates pages. | An internal format, which that one node would decode and encode for the whole cluster. |
| What bounds stopped consumers? | 8 MiB for each stream, and a limit on the streams | A shared pool. gRPC cannot withdraw a queued response, so snapshot reads close the connection, which here has the consumer's transactions too. |
| What bounds the disk? | A size for the node. Each shard has an equal share, and the larger ones use the rest. | A size for each shard: 400 shards multiply it. Equal shares only: one busy shard gets 1/400 of the space. |
| What is the cursor of whole transactions? | The last cursor before an unresolved change, and the resolved timestamp. The client skips what that covers. | Having the consumer store the unresolved changes |
| What bounds those changes? | At 256 MiB the client drops the later half, and reads it again after the earlier one is resolved. | An error, which a shard without a leader would cause |
| How are commits of one entry ordered? | By `commit_sequence`, the position in the primary's entry | By their first change: a participant's change of the later transaction can arrive first. |

## What went wrong

- **The rolling hold alone filled the memory.** It keeps entries until the memory or the Raft log is short: a node with 100 KB rows grew from 426 to 1,014 MiB in 6 s.
  Those entries are written in any case, so a replica now stores them after 0.3-0.6 s, once it has 128-256 KiB. At a lower rate, the peak fell from 382 to 277 MiB, against 239 without a feed.
  That moves the second write to the start of the feed, so a short run now shows its CPU time: +13% instead of +8% with those rows.
- **Evenly loaded shards all stored at once,** and each append copied its entries on the event loop. At 400 shards, the commit's p99 doubled (37 to 73 ms). The size is now random, and an append pins its entries
  instead of copying them. The p99 then rose from 38 to 50-56 ms, with a live consumer and at another rate. The two changes were not measured apart.
- **Nothing slowed the writers if the disk lacked the bandwidth,** until the Raft log was nearly full. By reading, the entries could have taken 900 MB of a node with 400. They now count as debt.
- **Pages of 1 MiB made the client hold a whole backlog** before any time was resolved: 560 MiB and 2.5 s for 1.2 million changes of 48 shards. With 65,536 changes for one page of all shards, 1.7 million took 104 MiB and 1.9 s.
  With 400 shards it still takes 280 MiB.
- **Any number of scans could hold blocks of the retained log.** An event loop now has eight slots, and a scan keeps its slot until it has used its block.
- **Runs in sequence differed by 25-38%** on this shared machine, far more than the profile's 2-3% for the feed. The comparisons below run both clusters at once on the same cores.

## Results

Three nodes with `uniform` transfers, on six to eight cores of a machine with a load average of 40 to 100. The data is on tmpfs.

| Load | Consumer | Node CPU time per commit | Commit's p50 and p99, without and with the feed |
|---|---|---|---|
| 48 shards, small rows, saturated | Stopped | +1.6% | 32 and 94 ms; 31 and 91 |
| The same, read every 12 ms | Live | +10.0%, +9.9%, +8.8% | 30-33 and 91-118 ms; 33-35 and 98-123 |
| 400 shards, small rows, saturated | Live | +12.1%, +8.1%, +5.5% | 66-69 and 202-236 ms; 69-78 and 213-240 |
| 400 shards, 200 B rows, 7,000 a second | Live | -1.2%, +0.5% | 8.5-8.8 and 38-39 ms; 11.6-12.0 and 50-56 |
| 48 shards, 100 KB rows, 60 a second | Stopped | +13% | 5.9 and 27 ms; 6.1 and 30 |
| The same | Live | +29% | 5.9 and 27 ms; 5.8 and 28 |

Reading 48 shards every 35 ms instead of 12 lowered the cost from +17% (three times) to +12.6%, +10.4% and +12.0%, on cores that other work shared, at 12,000-21,000 commits a second.
It raised the changes' p99 from 116-193 ms to 153-198. The interval now follows the square root of the shard count.

At 7,000 a second the cost shows as latency, probably because a saturated event loop absorbs added work in larger batches.
With 50 KB rows on an emulated disk of 30 MiB/s and 400 MiB of memory, a closed loop commits 177 a second with a feed, stopped or live, and 273 without. The node's peak stays at 389 MiB.

## What remains

- With small rows the cost is near the 10%, on nodes with about one core each. It was not measured at the full peak.
- Large rows miss the 10%. [References](feed-references.md) have since removed their second write.
- A shard with less than 128 KiB keeps its entries in the Raft log until that is half full, which lengthens a restart.
- A copy of a replica does not bring its retained log.
- One stream passes through one event loop, and a feed cannot be divided among consumers except by prefix.
- No run had more than 60 nodes, or a slow link.
