# Data beyond memory on separate machines

**Question.** Do machines whose data is four times their memory sustain Zipf 0.99 transfers of 1 KB rows, through a reboot and a rebuild, at half of the rate that their disks' operations allow?
On one machine the nodes share a page cache, and their disks are emulated.

**Answer.** Through the reboot they nearly do. **During the rebuild they do not:** it takes all of the disks' bytes or operations, and transfers are late for about 50 s.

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
