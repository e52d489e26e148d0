# An independent check of overload

A model that had not written the code ran its own programs on the public client: 142 runs, most on three nodes on one 8-core machine, each beside two-member cycles.
**The required results do not all hold on 0c7d2cc.** Goodput is relative to a closed loop, at 2 and 5 times its rate. Each row is one run unless it says otherwise.
Most backlogs were canceled and not drained, and only the cycles and three traces have client histories.

| Load | Result |
|---|---|
| Three nodes on two cores; two rows of 8 KB; up to 30,000 open | 42-79% at 5 times, in four runs. One had **5 P3, 8 P9** and 24 elections without steal time, and had not recovered after 9 s. |
| Disks of 125 MiB/s and 3,000 IOPS; one row of 1 MiB through `RunTransaction`; up to 1,500 open | 78-93% in four runs. One had **8 P9** and 16 elections, and another a false slow node. |
| The same with three such rows | 79-94%; a healthy node was avoided in three of four runs. |
| Full links; `Snapshot.Get` of 256 KB | The same client's transfers kept 57-74%, with a p99 of up to 14 s. |
| One core; `RunSteps` with 16 B | 66; 66% |
| Full links; 64 KB with 300 ms of think time | 77; 80%, with 25-30% steal time |
| Full links; `RunSteps` with 4 KB | 81; 84% |
| 400 shards on 1,000 IOPS, 2 KB; 300 IOPS, 16 KB | 85; 72%. 74; 90% |
| A held fee row, with 30 classes | Bystanders had a p99 of 918 ms after the stall. With one shared class 15 ms, and 292-482 ms on earlier commits. |
| The four loads that defeated the old gates, in seven key spellings over several commits | Pass: bystanders keep their rate with a p99 of at most 18 ms, and readers 71 ms. |
| Disks with 1 KB; with 1 MiB through `RunSteps` | Pass: 96; 88%. 88; 88% |
| Links with writes of 1 and 3 MiB, reads of 64 KB, and long keys; CPU with 16 B; one row | Pass: at least 89% |

Raft logs stayed within 725 MiB, and nodes within 2.1 GiB; one had 3.1 GiB on an earlier commit. No row was damaged.

The check found four faults that were fixed while it ran: [starving readers](reader-turns.md), collapses of `RunSteps` (40%) and of long keys (47%), and violations with commits of 3 MiB.

## The likely cause of the violations

Where the logs were read, the elections followed event loops that were 100-600 ms late on several nodes, with raised system time. A fresh page costs about 20 µs on these machines,
so the trigger is probably the growth of the heap at the onset of an overload. An identical second overload on the same processes had a cycle p99 of 0.64 s, against 5.3 s. This was not profiled.
