# Data beyond memory on separate machines

**Question.** Do machines whose data is four times their memory sustain Zipf 0.99 transfers of 1 KB rows, through a reboot and a rebuild, at half of the rate that their disks' operations allow?
On one machine the nodes share a page cache, and their disks are emulated.

**Answer.** [Eight machines of 8 cores](#the-hottest-row-not-the-disk) sustain 17,000 a second through both, which is 40 to 52% of what their disks allow. The earlier runs, which come first, failed.

On four machines, the rebuild took all of the disks' bytes or operations, and transfers were late for about 50 s.

**Method.** Four virtual machines of 4 cores, 40 shards x 3 replicas, TLS, at 895505ed. Each held 4.1 GB of rows at first and 5.7 GB at the end, in a memory cgroup of 1 GiB that includes its page cache.
The hypervisor capped each disk at 3,000 operations and 125 MiB a second; reads and writes appear to be capped separately. The load was
`bench --workload skewed --param writes=2,skew=0.99,value_bytes=1000,stall=0s --pipeline` on 10 million loaded rows. Each result is one run, without `verify`.

| Offered, a second | Parts | Result | Disk reads; writes per node and second |
|---|---|---|---|
| 4,000, on cold caches | 8 | Two parts were late in their first window; the others had a p99 of 44-87 ms | 550; 1,650 |
| 10,000 | 8 | Five parts were late, probably at their hottest rows, which got about 150 updates a second | 1,150; 1,600 |
| 10,000 for 230 s, with the faults below | 20 | All 2.3 million committed, and the final read matched. 5 to 7 of 23 windows were late. | 1,150-1,750; 1,550 without a fault |

Each part has its own hot rows, so more parts make the load flatter than one Zipf distribution. A transfer took 0.5 to 0.7 reads, so the disks allow 17,000 to 24,000 a second, and 10,000 is about half.

| Fault | Effect |
|---|---|
| A node is killed at 40 s, and returns at 60 s with an empty page cache | Commits fell to 8,700 in one second, and to 6,900-9,500 in four seconds after the return. The other nodes read 2,300-2,900 times a second meanwhile. |
| A node returns with an empty disk at 100 s | It received 5.2 GB in 46 s, at 120-126 MiB/s. Commits fell to 4,400-10,000 a second, the worst window of a part was 49-97% late, and the backlog ended 65 s after the fault. |

**What stands in the way.** Three nodes serve all misses during the rebuild, with about 2,400 reads a second each. The copy's reads raise that to the cap of 3,000.
Bulk reads may have half as many operations in flight as the misses, whatever those wait.
At a lower rate, or with more nodes per rebuild, the sources have more to spare; neither was measured on these machines.

**Failed attempt: no such minimum during a copy.** On four other machines at 9,000 a second, the copy still ran at 92-119 MiB/s, so the change was reverted. That run was worse for another reason, and left a backlog:
one machine led no shard from the start, so two served nearly all misses. One of those then had 22 leaders and reads of 5-10 ms at its cap, while others had 13 and 5 leaders, and reads of 1-3 ms.
The balancer ignored read operations then. [A rebuild beside cache misses](copies-beside-misses.md) has the changes that followed.

## Eight machines, with the pacer

**Question.** Do the [read load, the pacer and the warm-up](copies-beside-misses.md) keep the transfers on time during a rebuild, with real page caches and capped disks?

**Answer.** In two of three runs they do, but **no run was sustained.** In the third, a fifth of the transfers were late for 30 s.

Eight machines of 4 cores at ea743173, with 80 shards, 20 million rows and 40 parts; the caps, the load and the 1 GiB are those above. A transfer took about 0.7 reads, so the disks allow about 33,000 a second.
One node was killed at 30 s and returned at 50 s with an empty page cache. Another returned empty at 90 s. The runs followed each other on one store, which grew because overwritten values had not yet been collected.

| | First | Second | Third |
|---|---|---|---|
| Rows per node at the end | 5.3 GB | 6.3 GB | 7.2 GB |
| Offered, a second; duration | 19,000; 190 s | 19,000; 190 s | 17,000; 170 s, after 30 s of other keys |
| Late at the start | No part | **31%** of the first window | 0.7% |
| Late after the reboot | No part | **1.5%** of the window from 70 s | **2.5%** of that window |
| Late during the rebuild | 3 parts had 1.1-2.9% of one window; the sum was not recorded | At most 0.4% | **32, 21 and 15%** from 100 s |
| The rebuild took about | 48 s | 60 s | Over 80 s |
| The other nodes' reads during it, a second | 1,200-2,400 | 1,700-2,500 | 700-3,000 |
| `verify` | Not run | Passes | Passes |

Three other parts of the first run had 1.1-3.8% late in the last window. All transactions committed, and all final reads matched.
In the third run, single nodes nearly stopped reading for 10 s while others reached their cap, and at the end two led 0 and 4 shards and the others 12 or 13.
So leaders left nodes for some other load, and the disks of the rest could not take their misses. The nodes' logs were not kept, so that cause is inferred.

## The hottest row, not the disk

Two further runs kept all logs, and each node's metrics by second. The caps, the 1 GiB, the faults and the 40 parts are those above, at 17,000 a second for 190 s.
Each part draws from its own fortieth of the table. An earlier run's final reads suggest that its parts drew about a sixth of their rows from beyond the table, and inserted them.

| | 6ccbb66f | 31883ca5 |
|---|---|---|
| Servers; generators, in machines x cores | 8 x 4; 2 x 4 | 8 x 8; 3 x 8 |
| Loaded rows; load before the run | 23 million; 40 s | 24 million; 90 s |
| Rows per node at the start, in multiples of its memory | 3.8-5.1 | 5.1 |
| Windows with over 1% late, besides the two exempt ones; the worst | **14 of 17; 4.5%** | **None;** 0.0% |
| Parts that were sustained by themselves | 4 | 40 |
| Transfer p99, by part | 0.15-41 s | 25-295 ms |
| Ended: half; 90%; all. The last arrives at 190 s. | | 94; 171; 190.1 s, in one part |
| Lock call p50, which is the client's round trip; the generators' lag, p99 | 16 ms; 33 ms | 4.6 ms; 2.4 ms |
| Servers: idle; stolen | 17-31%; 1-7% | 34-55%; 2-18% |
| Disk reads per transfer: before the faults; in the last 30 s | 0.56; 0.77 | 0.57; 0.73 |
| So the share of the rate that the disks allow | 40%; 54% | **40%;** 52% |
| The other nodes' reads in the rebuild, a second | 1,200-2,750 | 1,800-2,650 |
| The rebuild took | 51 s | 69 s |
| `verify` and the final read | Not run | Pass |

The page cache answers 30% of the reads while the heap is small, and fewer once a failover has grown it. So half of the disks' rate lies between 16,400 and 21,000 a second.

**The guesses above, uneven elections and an overshoot of relief, were wrong for the first of these runs.** No disk stayed at its cap for 5 s, and no node was avoided. Late parts stayed 6-7% late until the end,
which is the share of the transfers that lock their hottest row first. Three local nodes without a disk limit showed the same once they had a round trip of 12 ms.

A node cannot add to a document, so each transfer is a lock call and a commit, and holds its rows for the client's round trip. The hottest row gets 57 transfers a second, so it needs a hold under 17 ms.
It was held for two round trips if another node led the call's first key, as after any move of a leader. And the tunnel took a third of the servers' four cores, while the generators were saturated.

| Local, with 20 ms; one run of 40 s each | Late at 180 a second | p99 at 180; 210; 240 a second |
|---|---|---|
| A transaction begins at the leader of its first key | 6.4% | 2.2; 12.6; 18.7 s |
| **At that of the call's most contended exclusive key** | 1.3% | 0.58; 1.5; 7.2 s |
| And that key also becomes the primary, instead of the last contended one | 1.1% | 0.52; 1.2; 5.2 s |

The third row needs state in each attempt, for a gain within the noise, and was dropped. Closed loops of `random-order`, `skewed` and `read-write` changed by -1 to +13% with the second.
It raises the limit of such a row by about a fifth. **The second run on machines also had more cores, which cut the round trip to under a third, so most of its gain is probably theirs.**

## Two higher rates

**Question.** 17,000 a second was only 40% of the disks' rate before the faults. Is a rate sustained that is over half of it?

**Answer.** 18,500 a second is, and takes over half from the first fault on. 21,500 is not. Each is one run at 951c8b2b, on eight other machines of 8 cores, with the faults above. The higher rate ran first.

| Offered, a second | 18,500 | 21,500 |
|---|---|---|
| Windows with over 1% late, besides the two exempt ones; the worst | None; 0.4% | **15 of 17; 40%** |
| Parts that were sustained by themselves | 31 of 40. The others had one window with 1.3-4.5% late. | None |
| Share of the rate that the disks allow: before the faults; in the last 30 s | **45%;** 57% | 69%; 82% |
| Share of the eight disks' reads in use, with those of the copy: from the first fault on; mean of the run | 51-76%; 57% | 66-91%; 76% |
| Lock call p50 | 4.5 ms | 13.3 ms |
| The rebuild took | 55 s | 85 s |
| `verify` and the final read | Pass | Pass |

In the second column, two machines had 44-60% steal time in the first 20 s, and others did later. Their leaders left, as they should for CPU time, and the five or six remaining disks were then at their cap.
So that run does not tell whether even machines would sustain its rate.
