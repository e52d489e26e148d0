# One hour of overlapping faults

Each run is `scripts/soak.sh DIRECTORY 8765 1h` on 8 cores, where each node has one event loop.

## First run: 4033916

**It fails.**

| Count | |
|---|---|
| Faults; commits; victims | 390; 15,527,751; 544,474 |
| Violations | P3: 383. P9: 78. None of another promise. |
| Unverified | The final read |

Goodput was at the offered rate at the end, so the [earlier collapse](retry-storms.md) did not recur.

**The run stopped itself after 3,571 s.** `chaos` allowed two minutes for the repair of latent damage. By then each node had 490 MiB of rows, which
the scrub reads at 4 MiB/s. The timeout now adds that time. The interruption cost the final read, and caused at least one of the P9 reports.

`verify` prints three samples of each violation, and only those were examined:

- The three late cycles took 2.1 to 2.9 s, and closed 2.4 to 3.8 s after all nodes had restarted. That suggests the [backlog after an outage](after-a-heal.md) again.
- Two attempts ended as `UNAVAILABLE` 3.4 and 6.2 s after the last fault. Both followed a corrupted disk on their coordinator that overlapped a pause of
  another node. Whether their shards recovered late, or `verify` ends the fault too early, is not known.

At 0e84fe9, ten minutes of the same script pass with the final read (seed 60417, 124 faults), as do ten of `chaos --faults all --overlap` (seed 60418, 143 faults).
That commit has later admission and detector fixes, but shorter runs had passed before too.

## Second run: a102fa8

**It fails P3, while the host took 60% of the CPU time.** The cores were 8 of a 32-core virtual machine.

| Count | |
|---|---|
| Faults; commits; victims | 420; 15,776,570; 503,511 |
| Violations | P3: 132. None of another promise, and nothing unverified. |
| Final read | 12.2 million rows, all correct |
| Longest unaffected cycle within 5 s of a heal | 938 ms |
| Steal time, by minute | 41% in minute 53, 10-17% in six, and less in the others |

Neither symptom of the first run recurred. All 132 cycles closed within 24 s, at least 40 s after the last fault, and lasted up to 4.2 s. Two seconds before the first,
steal time had risen from 4% to 60%, where it stayed for most of 50 s. Event loops were up to 190 ms late. Of the 100 violations that `verify` lists, 98 were in `dense` graphs.

The cluster also avoided each of its five nodes in turn, mostly for `disk-bandwidth` or `link-bandwidth`. That caused 2,200 handovers, and goodput fell to 100-400 a second.
Noise that all nodes share must move no leader, so this was the first suspect.

### Reproduction

The same load ran for 24 s without faults. For 18 s, a script stopped and continued each node independently, for exponentially distributed times of at most 180 ms. One run per value:

| Mean pause, mean run time | Commit | Handovers | Reason | P3 violations |
|---|---|---|---|---|
| 24 ms, 16 ms (for 25 of 34 s) | 3b93c2b | 0 | | 0 |
| 45 ms, 8 ms | a102fa8 | 369 | `link-bandwidth` | 124 |
| | 3b93c2b | 0 | | 502 |
| 40 ms, 12 ms | a102fa8 | 666 | `link-bandwidth`, `flapping` | 36 |
| | dcb2e38 | 403 | `flapping` | 69 |
| | bd65637 | 0; 0 | | 212; 43 |

Taking 60% of each core with real-time threads had no effect either. Real steal time is thus worse than its percentage suggests.

### The handovers

| Cause | Fix | Unit test with random pauses of 45 ms: seeds with a slow node |
|---|---|---|
| A benchmark took a pause of its own node for device time, and extrapolated it up to 256 times. | db655c0 discounts the wait for the CPU. | 33 of 100 remained. |
| A link benchmark also waits for the peer that echoes it. | dcb2e38 discounts that wait too. | 3 of 100 |
| Two late replies were an outage, and three outages were flapping. | bd65637 adds three times the round trip to the other peers. | With pauses of up to 360 ms: from 5 of 40 to 0 |

The remaining three came in the first 2 s, with benchmarks that started together with the pauses. The test now starts them 1.1 s later, so that case is **not fixed.**

### The late cycles

The suspect was wrong: without any handover, as many cycles were late. A `dense` graph needs a sweep and several rounds of resolutions, and here each
message waits for a paused node. This is the [limit on slow networks](pin-duration.md), where such a graph took 4.5 s. It is **not fixed.** Admission cannot help, because
the members already hold their locks, and less load does not shorten the pauses. `verify` was not changed to excuse steal time.

## Third run: bd65637

**It passes,** on the same cores. Steal time averaged 1.2%, and was at most 7% in a minute and 31% in a second. The run therefore does not show that the fixes above
would have saved the second run, and the reproduction suggests that they would not.

| Count | |
|---|---|
| Faults; commits; victims | 439; 15,800,084; 499,630 |
| Violations; unverified | None; none |
| Final read | 12.2 million rows, all correct |
| Cycles that no fault affected: p99, maximum | 170 ms, 836 ms |
| Disk; peak memory of all nodes | 9.3 GiB; 3.1 GiB |

## Gaps between faults

After `corrupt-disk` and `latent-damage`, `chaos` waits for a complete scrub. In the second and third run, 27 and 26 such gaps of 30 to 125 s made up half of the hour.

## With 1 KB rows and slow nodes

Both runs had seed 8765, 500,000 rows, and an 8-core machine of their own. Twenty minutes at 41b1f56, without disk damage, had 253 faults and 9 late cycles, all beside a slow node.

**The hour at a912342 fails,** with 1.4% steal time, 267 faults, 15,676,918 commits and 12 GB of files. Nothing is unverified, and the final read is correct.

| Violations | Circumstances |
|---|---|
| 2 P3, of 2.2 and 2.3 s | A kill beside a slow node. A slow leader stays if its third replica is dead. |
| 1 P3, of 8.5 s | Closed during the partitions below |
| 56 P3, of about 5 s, and 854 `UNAVAILABLE` | From 7 to 15 s after those partitions healed |

| Second of minute 20 | Event |
|---|---|
| 3.2 | Node 1 is killed and restarts. Several short faults follow. |
| 12.9-15.6 | A one-way partition of node 1. Node 2 takes over shard 0. |
| 13.8-16.2 | A partition of node 3 |
| 21.3 | The three sampled calls, to shards 0, 16 and 20, begin, and get no answer. Leaderships start to return to node 3. |
| 28.5 | Node 1 takes over shard 0, by a handover from node 2. |

The handover was not the cause. The shards [waited for credit](blocked-backlogs.md) before they could open.

## Both hours at fc5f01b

Each had seed 8765 and an 8-core machine of its own. Both ran once.

**With small rows it passes,** with 390 faults, 15,700,368 commits and a correct final read of 12.2 million rows. Steal time averaged 2.5%, and reached 12% in one minute.
The longest cycle that no fault affected took 666 ms. Clients fared worse than in the third run, and the cause was not examined. The hosts differ too.

| | bd65637 | fc5f01b |
|---|---|---|
| Transaction p99; maximum | 7.0 s; 18 s | 37 s; 123 s |
| `UNAVAILABLE`, all during faults | 0 | 20,533 |
| `LOCK_LOST` | 80,778 | 97,849 |

**With 1 KB rows and slow nodes it fails P3 eight times,** with 282 faults and 15,618,126 commits. No other promise is violated, nothing is unverified, and the final read of 4.0 million rows is correct.
No shard stayed closed after a heal. Steal time averaged 2.6%, and reached 20% in two minutes.

| Cycles | Sampled lifetimes | Circumstances |
|---|---|---|
| 6 | 2.0-2.5 s | A corrupted disk on node 3 and a kill of node 4, with 28-37% steal time in each of those seconds |
| 1 | 2.06 s | It closed 0.5 s after a node's CPU was starved, which is [avoided too late](blocked-backlogs.md#not-fixed). |
| 1 | 5.0 s | It closed 58 ms before all nodes were killed for 5.3 s. Why `verify` does not excuse that time was not examined. |

In the last third, outages came faster than their backlogs drained. Up to 259,000 transactions were open, and their p99 was 138 s, against 10 s at a912342.
200,253 attempts ended as `OVERLOADED` (29 before), and 145,336 as `LOCK_LOST` (40,039 before). Whether the steal time or a change since then caused that is not known.

## The hour with 1 KB rows at 1c38a0b

Seed 8765 again, on 8 cores that nothing else used, beside other work on the same disk. Steal time was 1.3%. It ran once.

**It passes,** with 282 faults, 15,732,756 commits and a correct final read of 4.0 million rows, although `verify` no longer excuses slow nodes.

| | fc5f01b | 1c38a0b |
|---|---|---|
| Cycles over 2 s without an excuse | 8 | 0; the longest took 1.65 s |
| Transaction p99 | 138 s | 8.2 s |
| `OVERLOADED` | 200,253 | 685 |
| `LOCK_LOST` | 145,336 | 35,207 |

`verify` excused 319 late cycles, of up to 6.0 s; 257 of them spanned a kill of all nodes. The earlier run had bursts of 28-37% steal time, so this does not show which change, if any, removed its late cycles.

## The same hour on a busy machine at b586b75

Seed 8765 again, on 8 cores of its own. From about the 13th minute, other tests saturated the other 24 cores, with a load average near 90, and shared the disk. **It failed.**

| | 1c38a0b | b586b75 |
|---|---|---|
| Commits | 15.7 million | 13.1 million |
| Transaction p99 | 8.2 s | 833 s |
| `OVERLOADED` | 685 | 7,632,221 |
| Violations of P3; of P9 | 0; 0 | 599; 17,498 |

- **A backlog of 300,000 to 680,000 transactions** began with a series of faults in that minute, and never drained. Two bugs of admission sustained it: [one backlog refused every class](backlog-after-a-failover.md), and [a merged backlog never left `other`](merged-backlog.md). Both predate 1c38a0b.
- **The violations** all lie within that backlog. Over 16,000 are calls that ended as `UNAVAILABLE` 5 to 30 s after one of three kinds of fault, and 396 of the late cycles closed as long after a kill. They were not traced one by one.
- **The last fault** killed all nodes, and two then [reported intact data as lost](false-data-loss.md). That ended the run before its final read, so P5 is unverified. No other promise was violated.

A repetition at 516af2e was given up by the harness after four minutes, with 250 violations of P3 and 245 of P9. By mistake, other clusters and tests shared its 8 cores, and its nodes got 2.2 of them.

## The hour at d81acf5

Seed 8765 once more, with those three fixes, on 8 cores of its own. The full test suite and other loads ran on the other cores, and shared the disk. **It failed P3 and P9.**
It ran to its end with 260 faults and 15,615,452 commits. No node reported lost data, and the final read of 3,962,272 rows was correct, except for 66 that an unknown outcome left unchecked.

| Violations | Circumstances |
|---|---|
| 2,587 of P3 | They closed within 7 s, 13 to 20 s after latent damage to all nodes. That ended 75 s with 13 faults, which had left up to 279,000 transactions open. Detection was the longest phase in 2,298. |
| 53 of P3 | Small groups during or after other faults |
| 409 of P9 | Three bursts of `UNAVAILABLE`, of 3 to 4 s each, 5 to 30 s after a pause, a one-way partition, or a kill with a partition |

The backlog now drains: that largest one within three minutes. `OVERLOADED` fell from 7,632,221 to 40,413, and the transaction p99 from 833 s to 153 s.
Both are still far above those of 1c38a0b. The violations were not traced, no shorter test reproduces them, and the runs do not separate the machine's load from a regression since 1c38a0b.

## After the redesign of admission and timers

All runs have 1 KB rows and slow nodes, on 8 cores of their own, while builds and tests used the other 24 and shared the disk. Ten minutes pass at bd8051b4 (seed 8765, 79 faults), and with the [limit on sweeps](dense-graphs.md#many-graphs-at-once) and demotion (seed 4242, 81 faults).

**The hour at bd8051b4 fails P3 three times.** It also did not finish: after 54 minutes, 260 faults and 14.2 million commits, another program filled the disk, so there was no final read. The 3,241 violations after that moment are those of five full disks.
Until then there was none of P9. The backlogs had reached 280,000 transactions before; in the first 20 minutes, at most 22,000 were open.

The three cycles took 2.03 to 2.09 s. One was traced, in a `dense` graph:

| Second | Event |
|---|---|
| 0 | It closes, while a backlog drains. |
| 0.4 | `slow-cpu` leaves node 4, the resolver, a tenth of the time. Its loop is 100 to 270 ms late. |
| 0.7, 1.3 | Two attempts expire. In the second, the resolver's pin request to itself waits for 630 ms. |
| 1.7 | The third aborts the victim. Its collector is on node 4 too, and lifts the fences half a second later. |
| 2.2 | Node 4 is avoided, 1.8 s after the fault began. |

The health score counts ticks of 100 ms, and a loop that is so late skips most of them. So the more starved a node was, the later it was avoided. A late tick now counts twice. Three times would let two pauses move a median.

| | Before | After |
|---|---|---|
| Unit test with pauses of 180-270 ms: median; longest time until it is avoided | 1.6; 1.7 s | 0.9; 1.2 s |
| The soak with `gollard` at 8,000, `dense` at 300 and ten faults of `slow-cpu`, once each: that time | 1.4-2.2 s | 1.2-1.8 s |
| Late cycles in that run; the longest | 26; 2.4 s | 0; 1.0 s |

The second run has other changes to the engine too. **The case is not fixed.** With `gollard` at 6,000 and 16 faults of three slow kinds, five cycles took 2.0 to 2.1 s, beside a starved node that was avoided after 1.8 s. Another run with nine of `slow-cpu` had none.
There, the median of the node's lateness needed 0.7 to 0.9 s to pass its limit, and the sum of the scores another 0.3 to 0.7 s.

`TestDenseGraphsAreBrokenInTimeBesideAStarvedNode` closes two graphs as the starvation begins. Its time after the avoidance [went into the handovers](starved-machines.md#handovers-of-a-starved-loop).

| Four seeds | Avoided after, s | Longest cycle, s |
|---|---|---|
| Without the weight of late ticks | 1.2-1.6 | 2.4-4.5 |
| Without the limits on sweeps and probes | 1.0-1.4 | 3.6-4.1 |
| With both | 1.0-1.5 | 2.5-3.7 |

### The hour with those changes

**It passes,** with seed 8765 and 1% steal time. It ran once. The binary was fa158ee8 with the changes of eb080a64, 141326ae and 1d761938, so it has demotion and the limit on sweeps, but nothing that was merged later.

| | d81acf5 | Now |
|---|---|---|
| Faults; commits | 260; 15,615,452 | 260; 15,721,663 |
| Violations of P3; of P9 | 2,640; 409 | 0; 0 |
| Longest cycle that no fault affected | | 1.69 s |
| Most open transactions | 279,000 | 31,053 |
| Transaction p99 | 153 s | 6.9 s |
| `OVERLOADED` | 40,413 | 878 |

Nothing is unverified, and the final read of 3,969,323 rows is correct. Faults ended 33,462 attempts as `LOCK_LOST` and 7,436 as `UNAVAILABLE`; the latter were 1,708 in the unfinished hour, and the rise was not examined.
A node had up to 2.1 GiB of memory, and the run left 13 GB of files. The margin is 0.3 s, and the starved node above still fails at a higher load, so another run can fail.

An earlier short run: Two minutes of those rows at df9a737 with `FAULTS=kill,slow-nodes`, seeds 9501 to 9504, beside other work. Three pass. In 9502 a leader with a starved CPU lost its lock table 0.9 s after a kill, which **violated P9** once. No cycle was late.

## The hours of the eighth release

Seed 8765, 1 KB rows and slow nodes, on 8 cores of their own. Builds and tests saturated the other 24, and shared the disk.

| | 6873e464 | 469f5afe, which has the release's code |
|---|---|---|
| Result | Passes, with nothing unverified | The same |
| Faults; commits | 260; 15,724,014 | 260; 15,710,258 |
| Cycles; those that no fault affected: p99; longest | 495,977; 247; 1,506 ms | 498,859; 419; 1,562 ms |
| `OVERLOADED`; `UNAVAILABLE` | 1,272; 0 | 4,502; 3,298, all explained by faults |

Each ran once. The second has a higher p99 and more refusals; whether the code or the shared disk caused that is not known.
