# One scheduler per disk

## Problem

A throttled volume serves requests in order. A checkpoint synced 2 MiB at once, and all evenly loaded shards reached that size together.
So at an eighth of a 16 MiB/s disk's bandwidth in values, the p99 of a log sync was 134 ms, and fences waited as long.

## Design

The log never waits. Background work has one piece in flight, which leaves the page cache with `sync_file_range`, and its duration sizes the next piece.
That is the only "learned rate": no estimate of the volume's bandwidth or operations is kept.

| Question | Options | Choice |
|---|---|---|
| When may a piece start? | When the log is idle, or at any time | At any time. A busy log is never idle, and a piece that starts during a sync delays only the next. |
| Estimate the capacity? | A token bucket at an estimated rate (reasoned only), or one piece in flight | The latter. A burst allowance hides the rate until it is too late, and a busy CPU looks like a slow disk. |
| What if smaller pieces do not help: a limit on operations, or a log that fills the disk? | | A lower bound in bytes per log byte, which rises with the fourth power of the class's lag. |
| Pace checkpoints by their backlog? | Yield to the log until the lag is large, or use all capacity | Use it. Yielding gave 6,000 against 5,400 commits/s over 40 s, but only by deferring work: memory doubled to 1,350 MiB a node, and the rate swung from 2,600 to 9,400. One run each. |
| Order among classes | Fair queueing, or a pause after each piece | The pause. A writer computes between its pieces, so it is never in the queue when its turn ends, and any order gives equal turns. |

| Old rule | Now |
|---|---|
| Compactions at 2 MiB/s, doubled for two more checkpoints | At the rate of checkpoints, times their weight. The old rule reached the rate of 1 KB rows only at a depth that is debt. |
| Checkpoints and imports sync every 512 KiB, 1 MiB behind | Pieces |
| Checkpoints at exactly 2 MiB | 1 to 3 MiB |
| New log segments get zeros in writes of 512 KiB; four are kept for reuse | Pieces, abandoned when the writer needs the segment; as many as are live |
| The event log extends a file by 1 MiB at once | 32 KiB with each write |
| Eight readers of 1 MiB rows at once | Reads above 32 KiB have one piece in flight. The simulator found this one. |
| The scrub reads 4 MiB/s | Stays as its maximum, because the documented period of a scrub depends on it. |
| At most 500 to 1,000 log syncs a second | Stays. It saves CPU time, and has nothing to do with the disk. |

## Measurements

`cappedLoad` in `internal/storage` runs the real log and row store on virtual time, with a fixed window of 5 ms of the bandwidth in place of credits.
Only the caps take time, so the machine's load does not matter. One run each, before compression (ce37ca0 against its parent).

| Disk: MiB/s, IOPS | Shards | Row | Offered MiB/s | Sync p50, ms: before; after | p99, ms |
|---|---|---|---|---|---|
| 16, 3,000 | 24 | 1 KB | 2 | 0.75; 0.75 | 134; 6.8 |
| | | | 32 | 5.8; 16 | 223; 21 |
| 125, 3,000 | 170 | 1 KB | 30 | 1.3; 1.5 | 18; 5.3 |
| | | | 250 | 6.3; 15 | 51; 30 |
| | 24 | 1 MB | 20 | 0.25; 0.25 | 31; 9.3 |
| 125, 500 | 170 | 16 B | 1 | 6.3; 6.5 | 18; 12 |

Beyond capacity the disk was 100% used. The median rises there because background work takes its share in every round, and a fixed window does not shrink in reply.

`chaos --nodes 3 --shards 24 --faults none --duration 30s --rate 1000 --disk-mib-s 16 --disk-iops 3000` on tmpfs and eight shared cores, one run each:
the short-cycle p99 fell from 106 to 7.0 ms, the commit p99 from 106 to 9.7 ms, and elections from 16 to 0.

## Wrong guesses

- *A slow piece shows the bandwidth.* One stall shrank pieces to the minimum, which costs operations. A piece now at most halves.
- *The scrub takes only spare capacity.* With real credits it took 6.3 of 16.8 MB/s, together with new segments, while transactions were delayed: credits shrink at the
  delay that it causes, and it fills the gap. It now has a sixteenth of the time while the disk is the bottleneck, and took 1.7 MB/s. A scrub then lasts longer than documented for an idle disk.
- *The depth of level 0 is always debt.* A damaged shard's compaction waits for its repair, so its depth grew without bound and the whole node had a debt of 1.
- *The log's size bounds the rows in memory.* Not once it is compressed. Writes behind a pending checkpoint now count.

## A hot shard

`simulate load --limit shard --row-bytes 262144 --nodes 3 --sync-us 2000 --compaction-percent 300` committed almost nothing for 25 s. There were two causes.

- One piece of 256 KiB per 2 ms used 36% of the disk. The largest piece now grows with the fastest log sync, by 256 KiB per 250 µs. Its duration still limits it.
- Each checkpoint of the shard held all writes since the previous one, so they grew, and the debt fell only when one completed. The debt now counts unwritten bytes.
  The log and memory then hold up to twice that amount, so its limits are halved, and follow `raft_log_mib` down to 64 MiB. The simulator also lacked the writes behind a pending checkpoint.

With both, no second of the overload has fewer than 77 commits at a capacity of 127/s. The disk is 99% used, the debt peaks at 0.34 instead of 1, and memory at 243 instead of 1,097 MiB.
The cycle p99 rose from 11 to 17 ms, since the disk is now full. One seed; the two changes were not measured apart, nor on real processes.

The lower limits exposed a third cause. A window computed its pause from the debt at the time of sending, so a short peak stopped 1 MiB rows for 8 s beside an idle disk.
Excess bytes now drain at the current rate. Case 74 of `simulate load search` had 85% goodput before, 42% with the lower limits, and 97% with this change.
A burst can now defer half as much: case 36, an overload of 5 s, fell from 100% to 83%, measured before the third change.

The simulator measures a compaction's debt in bytes, and now lowers it with each piece too. The row store counts tables, which fall only when a compaction completes,
but no single checkpoint is debt there. A compaction that outlasts 30 checkpoints of its shard would still stop the writers.

## The event log takes no credit

With `--limit shard --row-bytes 16` on 4 MiB/s, leaders moved. The guess was a queue at the start of the overload, and that the slow-disk rule needed an exception.
In fact a leader's event records outweigh such rows, and nothing slowed them. Their queue was real, and delayed cycles as well. The rule is unchanged.

| Step, each with the previous ones | Handovers | Cycle p99, ms | Goodput; capacity, per second |
|---|---|---|---|
| Before | 20 | 335 | 12,027; 12,902 |
| The simulator writes event records in pieces, as the server does, instead of all at each sync | 12 | 5,387, which violates P3 | 14,686; 14,715 |
| A lock request is marked by the age of the event log's write in progress | 2 | 98 | 11,016; 10,428 |
| The mark adds the previous write, during which the oldest waiting record arrived | 0 with each of three seeds | 65-83 | 10,541-10,898; 11,310-12,367 |

A sync's duration gives no mark: fewer transactions would not shorten it. Debt was not used (reasoned only), because its lowest rate exceeds what such small rows need.

## Not done

- Each event loop still syncs its own event log. With 1,800 of 3,000 IOPS left to the rest, `cappedLoad` used 117 of 125 MiB/s at a p99 of 12 ms. By arithmetic, the event logs need about 1,000 at peak.
  One file for all loops would save most of that, and changes the event log's format.
  No way without that was found. A sync covers one file, waiting for others delays a pin, and one flush for several files is durable only on some file systems.
  The event logs are also a small part below peak. A node that led 4,300 `gollard` transactions a second, with 170 replicas, synced them 65-105 times a second.
  It synced its Raft log 620 times, wrote or scrubbed 130 pieces, and had 30-40 journal commits, about six for each checkpoint.
- With real credits, a 16 MiB/s disk was 82 to 94% used in runs at a load average near 70. An idle machine was not available.
- No real cloud volume was measured. The caps charge a sync what [honest-workloads.md](honest-workloads.md) assumes, and charge no row reads.

## The longest piece

On a saturated disk, a longer piece collects more log bytes, which lengthen the next. Pieces reached 2 MB on a simulated disk of 4.7 MB/s. After another replica's crash, an election, the opening
and a fence each waited for one, and a cycle took 2.06 s, in about one seed of 24. A piece now takes at most 160 ms at the speed of the last, and 48 seeds pass.
A first bound of 200 ms estimated that speed from the permitted size instead of the written one, and changed nothing.

## A disk that is saturated from the start

A piece's delay counts from the fastest log sync. If every sync had waited behind a piece, that wait counted as the disk's latency, and the disk never became the bottleneck.
The first sync now excludes all pieces. This affects only the shares of background work, and not the avoidance of a slow disk, which has its own probe.
