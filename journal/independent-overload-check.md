# Independent checks of overload

Two models that had not written the code ran their own loads on the public client. **The required results do not all hold on 13f1f76.** In 53 runs on it:

| Requirement | Result |
|---|---|
| No violation, election or `LOCK_LOST` | One run had **2 P9** and two elections for a silent leader. Two avoided a node. One counted 12 `LOCK_LOST` in the nodes' metric; no caller got one. |
| Memory and log limits | Hold: at most 1.9 GiB per node, and 640 MiB of log. |
| 85% goodput | Holds when all disks are the limit. Missed by 10 of 14 runs that CPU limits, and 9 of 17 that links limit. |
| Normal latency after 5 s | Clearly missed by two loads of large reads on full links, and by three that CPU limits. |
| Bystanders | Pass if they have a class of their own, except beside one hot-row load. Fail if they share the stalled class and begin with a new key. |
| Readers do not starve | Holds. |
| No transaction stays open | Holds: `txn list` was empty within 2.5 s of the last call in every run. |

## Method

Each run starts three nodes with 24 shards through `chaos --faults none`, on an 8-core virtual machine, with the generator on other cores. Two closed loops measure the capacity.
Then 0.5, 1, 2 and 5 times that rate arrive for 2-7 s each, the backlog is canceled, and half of the capacity follows for 7 s. Disk loads first run for 12 s. Small transfers and two-member cycles run beside every load.
Goodput is given at 2 and 5 times, relative to the run's best phase. Each row is one run unless it says otherwise, and phases this short vary by 10 points or more between runs.
`verify` reads all event logs, but only the cycles of `chaos` have a client history. The earlier result is on 064b325, or on be928bf where marked with *.

## CPU

The nodes share two cores. Steal time was at most 3%.

| Load | Earlier | On 13f1f76 |
|---|---|---|
| Three rows of 1 MiB, 90% read-only, four `Client`s | 18 P3, 2 `LOCK_LOST`; 80, 100%* | **55, 26%** |
| `AsyncTxn.CommitSteps`, two rows of 100 KB | 1 P3; 44, 62% | **51, 40%.** Against closed loops just before and after: 93, **53%** |
| `RunSteps` of 64 KB from 20 `Client`s | 81, 72%* | **53, 51%** |
| A class name per transaction, 1 KB | 71, 62% | **64, 44%**; p99 of 449 ms after 5 s, against 121 |
| Two rows of 8 KB | | **72, 62%** |
| `RunSteps` of 16 B, one core | | 100, **68%**; p99 of 155 ms after 5 s, against 41 |
| Five nodes with 400 shards on three cores | 82, 94% | 100, **69%**; p99 of 602 ms after 5 s, against 88 |
| Seven APIs with deadlines of 40-400 ms, 500 B | 92, 100% | 100, **79%** |
| Seven APIs, 16 B to 200 KB, deadlines, ten `Client`s | | **83**, 100% |
| 50 `Client`s, 1 KB | 100, 84% | 100, 91% |
| Reads of 256 KB | 69, 100% | 100, 89% |
| Seven nodes on four cores, 4 KB, no shard affinity | | 97, 91% |

Upgrades of 2,000 rows on the same cores had 89 and 91%.

## Disks

| Load | On 13f1f76 |
|---|---|
| A cluster of one shard, two rows of 64 KB, with its backlog drained | 100% at 5 times; **2 P9**, at 1-2% steal time |
| One node of five with a slow disk, 16 B to 64 KB | **79**, 100%. That node was avoided, and CPU became the limit. |
| All writes on one shard, 16 KB | 97, 96%. On 064b325, one of two runs had 1 P9. |
| 500 KB with a deadline of 1 s | 100, 90%. On 064b325, 361 `LOCK_LOST`. |
| 200 rows of 1 KB; 2% of rows at 1 MiB; 1 MiB | 95, 97%; 99, 100%; 99, 92% |
| Bursts from 100 `Client`s; 300 IOPS | 100, 92%; 100, 96% |

Both runs with P9 put all writes on one shard. The leader's event loop was 520-820 ms late, system time doubled, and its followers got no heartbeat for 500 ms. The first such stall of each run came in a small closed loop.
A large allocation for the checkpoint of a large shard would explain that, but it was not profiled.

## Links

Steal time was up to 26%, and is given where it exceeded 10%.

| Load | Earlier | On 13f1f76 |
|---|---|---|
| Reads of one row of 1 MiB, with a deadline of 2 s (15%) | 75, 0%† | **42, 0%**: nearly every call reaches its deadline. p99 of 1.2 s after 5 s. |
| Reads of 1 MiB from 16 `Client`s (11%) | 68, 83% | **83**, 87%; **p99 of 3.7 s after 5 s**; 12 `LOCK_LOST` in the metric |
| `AsyncTxn.CommitSteps` of 300 KB | 316 `LOCK_LOST`; 79, 68%† | **84, 59%** |
| The same with a deadline of 1 s | 1,817 `LOCK_LOST`; 54, 1%† | 94, 96% |
| Seven APIs, 300 KB, with that deadline | 322 `LOCK_LOST`; 78, 63% | 93, 94% |
| Seven APIs, 8 KB, with a deadline of 0.5 s | 87, 67%* | 90, **82%**; 3 `UNAVAILABLE` in the metric |
| `RunSteps` of 64 KB from 20 `Client`s, two runs (1 and 14%) | 168 and 13 P3; 10 and 51% at 5 times | **77, 79%**; 86, 94% |
| The same through `RunTransaction` | 81, 76%* | 86, 85% |
| `RunSteps` of 64 KB in 20 classes | 58, 66%* | **81**, 85%; small transfers have a p99 of 6.5 s |
| 80% reads of 128 KB, eight `Client`s | 100, 83%† | 100, **84%**; transfers on one of them keep 39%, with a p99 of 7.8 s |
| Bursts of 1 KB (20%) | | **81**, 89% |
| `Snapshot.GetMany` from 30 `Client`s (26%) | 61, 100%† | **66**, 100%. Its goodput rises with the backlog. |
| A round trip of 20 ms; one capped node; lock timeouts; `Snapshot.Get` | | At least 90% |

## Rows and classes

| Load | Earlier | On 13f1f76 |
|---|---|---|
| A stalled table in one class with its bystanders; all begin with an insert | | **Bystanders keep 9%,** with a p99 of 5.9 s |
| Three held fee rows, seven classes by tenant; all begin with an insert | | **29% after the stall,** with a p99 of 6.2 s |
| A held fee row, one class; bystanders begin with an insert | p99 1.3 s | **p99 1.4 s** |
| Settlements, likewise | p99 446 ms at the start | **454 ms** |
| `CommitSteps` of 8 KB on one hot row | 35-38% goodput | **25-31%**; a healthy node was avoided; bystanders have a **p99 of 640 ms** |
| `RunSteps` on one counter, with 1 KB; 64 KB | 75, 96%; 83, 86%* | 91, **73%**; 86, 91% |
| A held fee row with 30 or 50 classes, or one per transaction | p99 279-417 ms | p99 at most 23 ms |
| A stall with deadlines; readers of a hot row in one class | Pass | Bystanders have a p99 of 27 ms, and readers 112 ms |
| One row of 256 KB | 100, 92% | 96, 100% |

The first four are a documented limit of admission: a first key that never repeats cannot separate the transactions of a class.

## What the second check found

Its 80 earlier runs led to fixes for canceled pipelined calls that ended as `LOCK_LOST`, large uploads with deadlines or from many clients, and violations with large rows on few cores.
Two runs on 064b325 left transactions open after a node was avoided; the two later runs that avoided a node did not.

Two errors of method distorted the first results. A closed loop in the first seconds overstates the capacity of a disk, so results of 70% became 89-98% after a warm-up.
And `chaos` relays capped links, so it needs cores of its own: while it shared the generator's, three more loads violated P3. Results marked with † date from that setup.

## The first check

It made 142 runs, ending on 0c7d2cc, and found four faults that were fixed while it ran: [starving readers](reader-turns.md), collapses of `RunSteps` (40%) and of long keys (47%), and violations with commits of 3 MiB.
The four loads that defeated the old gates passed in seven key spellings. These failed:

| Load | On 0c7d2cc | On 13f1f76 |
|---|---|---|
| Two cores, two rows of 8 KB | 42-79%; one of four runs had 5 P3 and 8 P9 | 62%, no violation |
| Full disks, 1 MiB | 78-93%; one of four runs had 8 P9 | 92%, no violation |
| One core, `RunSteps` of 16 B | 66, 66% | 100, 68% |
| 300 IOPS, 16 KB | 74, 90% | 100, 96% |
| `Snapshot.Get` of 256 KB on full links | Transfers kept 57-74% | They keep their rate, with a p99 of 66 ms |
| A held fee row with 30 classes | Bystanders' p99 918 ms | 23 ms |
| Full disks with 3 MiB; 400 shards on 1,000 IOPS; full links with think time, or `RunSteps` of 4 KB | 72-94% | Not repeated |

Its elections followed event loops that were 100-600 ms late, with raised system time. A fresh page costs about 20 µs on these machines, so it suspected the growth of the heap at the onset of an overload.
