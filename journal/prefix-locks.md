# Prefix locks

## Problem

"No overlapping booking of this container" could not be written. A snapshot inside `RunTransaction` double-booked 100 of 100 containers.
A scan must exclude every writer under its prefix, without help from them, and without a cost for programs that never scan.

## Options

| Option | Result |
|---|---|
| Every writer always locks its tag in an intention mode | Not built: one more lock, record and claim for each write, and one lock for a whole tag. |
| Next-key locks | Not built: the lock table is a hash table, so each insert would need an ordered read. |
| Create the lock with the scan, and grant it to the holders **and the queued writers** of covered rows | A queued writer would get a lock on a shard that is not in its `HeldShards`, while a resolution may already be fencing that list. `BUG_CONVERT_QUEUED` in `spec/prefix_locks.pml` is that grant without a corrected list, and breaks P7. |
| The same for holders, but withdraw the queued writers, which ask again | Chosen. It costs them one message pair and their position. The detector did not change. |

Writers take the lock only while a scan holds or awaits it. If they took it whenever it existed, overlapping writers would keep it alive for good.

A request that has waited for a prefix lock is answered with only that lock. The alternative, to continue with the row, gives one wait ID two locks,
which pins and certificates do not allow, and a moved table would need the scan's range.

The key of the lock is 1,025 marker bytes and the prefix, like that of a request record. Fences, images and records therefore kept their formats. The price is 1 KB in each record of such a lock.

Resume states and claims had that marker too, so a transaction with about 1,000 prefixes exceeded their 1 MiB, and did not survive a failover. They now have a flag in the mode instead.
That alone would have let one claim stall a new leader: it searched all locks of the shard for each prefix, by estimate for 2.5 s with two claims of 10,000. One pass now serves all of a claim's prefixes.
Two transactions with 9,900 prefixes each continued 0.5 s after their leader was killed. A single scan still passes over the shard's locks: it took 0.4-0.9 ms at first, and 1.6 ms beside 19,800, on a busy machine.

## Skipping locked rows

A scan that finds no row would leave a transaction on a shard without a lock. A repeated request could then lock a row there that the coordinator never learns of.
So it first takes the prefix lock as a writer, and `GetManyForUpdate` takes that of an unused prefix. A surplus row is then harmless.

With 16 workers and no work per job, one queue first had 47% and 71% of the rate of 16 queues, in runs of 3 s and 2 s. 29% of the CPU time went into reading pages, mostly to pass deleted rows.
The row store now remembers the empty range at the start of a scan, and corrects it from the writes since. That gave 76% in 3 s, with 8% of the time. It does not help behind a job that stays at the head.

## What failed

- The model has no coordinators' messages, and missed this, which seed 329 found: a replaced owner's wait for a prefix lock was granted after the claim's reply. The new owner then waited for the row without listing the shard (P7).
- Seed 129 reported a late cycle on a shard with two voters, after a demotion, of which one had a stalled disk. That was the oracle's mistake; `verify` counted it as a lost quorum.
- One or two more bytes in some lock requests and replies changed the schedules of two tests of slow nodes, and both failed. Messages without a scan now keep their size.
  One failure was `LOCK_LOST` without a fault, at 1 Mbit/s. It has no scan, and is not explained.

## Figures

`go run ./tools/scanbench`, three nodes and the client on eight cores of a busy machine, three runs. A transaction has one read and its commit.

| Cost relative to a point read | 100-byte values | 2,000-byte values |
|---|---|---|
| 20 rows, median latency of one client | 0.9-1.5 | 1.6-2.0 |
| 20 rows, rate of 32 clients | 1.4-1.7 | **2.1-2.5** |
| 2,000 rows, median latency of one client | 3.4 ms | 21-23 ms |

| One queue, relative to 16 | Rate |
|---|---|
| Jobs of 5 ms | 89-101%, of about 2,000 a second |
| Jobs without work | **75-77%**, of about 7,000 a second |

Point reads have since become cheaper, and `scanbench` now alternates its cases every 200 ms, because the machine's speed changed more than their ratio. Three alternating runs on six cores:

| | Before | With a pooled buffer for the page, and no goroutine for a single read |
|---|---|---|
| 20 rows of 100 bytes, rate of 32 clients | 1.66, 1.86, 1.72 | 1.64, 1.67, 1.82 |
| 20 rows of 2,000 bytes | 2.92, 2.83, 3.16 | **2.60, 2.61, 2.21** |
| One queue with empty jobs | 78%, 87%, 90% | 84%, 87%, 86% |

The queue's gain comes from the method, not from that change. A page of 40 KB has a flat profile: TLS and sockets take a fifth of the nodes' time, the read outside the event loop another, and a client needs twice the time of a point read for it too.

`BenchmarkCommit`, both versions at once on one core: from 0.1% less to 1.7% more CPU time in six pairs.
