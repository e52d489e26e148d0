# The peak on twelve machines

**Question.** With the balancer, admission credits and the cheaper commit, do 12 machines of 8 cores sustain `gollard` at 120,000 a second, with 1 KB rows and 10 million loaded? If not, what limits them?
One 32-core machine cannot answer that: its nodes share one disk, have no real links, and all run at the same speed.

**Answer.** They now carry that rate, where 0fdc673b carried under half of it, but they do not [sustain](../docs/benchmarking.md#a-sustained-rate) it.

**Method.** Twelve virtual machines and three more for the generators, 400 shards x 3 replicas, TLS, disks without a cap. A user-space tunnel joins them, and takes at least 0.7 of a server's cores at this load.
Opening a TCP connection then takes 3 to 15 ms at the median, against 2 ms when idle. Hosts stole 0 to 60% of a machine's CPU time, and which machine suffered changed within a minute.
Each column is one run. The first two share their machines, and the last two share others, so the comparison is not an alternating one. `verify` was not run. Only the run with the kill had a final read, which matched.

| | 0fdc673b | c39f9923 | e6212684 | The same, one node killed at about 35 s |
|---|---|---|---|---|
| What it has | | Balancer, credits, no periodic work | Also quorum commits, and a backlog that follows its leaders | |
| Limit: the last arrival | 60 s | 60 s | 80 s | 70 s |
| Half had ended; 90%; all | 66% committed; the rest was abandoned | 33; 58; 84 s | 41; 74; 89 s | 37; 65; 87 s |
| Commits a second, from 9 s to the last arrival: mean (range) | 33,000 (9,000-83,000) | 115,000 (100,000-131,000) | 119,000 (96,000-137,000) | 117,000 (79,000-148,000) |
| Transfer: p50; p99 | 46 s; 87 s | 0.32 s; 24 s | 0.13 s; **1.1 s** | 0.14 s; 4.9 s |
| Commit call: p50; p99, ms | 65; 516 | 81; 392 | 48; 192 | 50; 228 |
| Median server until the 90%: computing; kernel; disk; idle; stolen | | 31; 26; 3; 21; 19% | 32; 27; 3; 28; 10% | 35; 27; 3; 26; 9% |
| Its event loops are busy; a log sync is open | | 62%; 46% | 52%; 49% | 56%; 49% |
| Per commit: process CPU; allocated; written | 651 µs | 442 µs; 23 KB; 8.1 KB | 388 µs; 14 KB; 7.8 KB | 419 µs; 20 KB; 9.0 KB |
| Elections, nearly all planned moves | 159 | 1,146 | 969 | 1,084 |
| Why the last were last | Admission delayed all | Admission held transfers for the CPU of several nodes | Holders that sleep on purpose, and chains | Rebookings that admission held for row contention |

Latencies are those of one of the three generators. A second run at c39f9923 met two machines with over 50% steal time. Its backlog of 500,000 drained at only 15,000 to 20,000 a second.
Two causes were reproduced elsewhere and fixed before e6212684: the backlog stayed on the streams of those nodes after their leaders had left, and their followers' credit windows collapsed. No later run met a machine above 37%.

## What stands in the way

The median machine is a quarter idle. What remains is mostly latency.

| Gap | Measurement |
|---|---|
| A chain of 300 passes on once per commit and lock reply, which take about 70 ms here. That makes 21 s, against the limit of 15 s | At 40,000 a second the commit call still takes 19 ms at the median, and the chains' backlog still grew during a run of 30 s. |
| Transfers are late in about half of the windows | 1% may take over 500 ms; in the worst window, 8 to 19% did. The first 3 s of every run commit 70% of the rate. |
| Admission holds rebookings for row contention once commits are this slow | Their backlog doubled in 80 s, and grew tenfold after the kill. |
| The balancer keeps moving leaders | About 11 a second, and 16 a second during the light initial load. What a move costs was not measured here. |
| The kernel takes 45% of the busy time | 1.7 peer writes per commit |

[latency-between-machines.md](latency-between-machines.md) continues this.
