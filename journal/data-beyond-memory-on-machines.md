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
