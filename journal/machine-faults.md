# Faults on separate machines

`chaos` runs on one machine, so it cannot drop unsynced writes, step one node's real clock or fill one node's disk. These
runs used nine virtual machines, 400 shards, mutual TLS and the default timers. The load was `bench` with histories plus
`audit record`, checked by `verify` and `audit check`. The machines' network goes through tunnels, with idle round trips
of several milliseconds, and their processors differ, so the latencies are not those of a data center.

Fault times come from the injector's log and are uncertain by up to about a second. Recovery times were computed from the
event logs by a temporary program. Each cell is one injection.

## Runs at peak load

Nine servers and four generators of 8 cores each, with `gollard` at 120,000 transactions a second.

| Run | Commit | Duration | Commits | Victims | `verify` | `audit check` |
|---|---|---|---|---|---|---|
| 6 | e800d69 | 290 s | 34.9 million | 188,593 | Passed, nothing unverified | Passed |
| 7 | e800d69 | 170 s | 20.4 million | 105,179 | **21 P3 violations**, all rings of 30 to 50 members at 80 ms round trips; nothing else | Passed; it ended before the delay began |
| 8 | 91ed5fa | 290 s | 35.0 million | 192,916 | Passed, nothing unverified | Passed |

Run 8 repeated the faults of run 6 after probes gained jumps, and added rings of 16 to 150 members. Its failover times
were within 0.2 s of those below. Unaffected cycles had p50 24 ms, p99 206 ms and a maximum of 1.26 s. The 256 cycles that
got a victim only after the 4/5 partition ended within 0.53 s of its heal. With the slow disks, cycles lasted up to 5.2 s.

Clock steps, packet loss, corruption and added delay were not declared as faults, so they excused nothing.

| Run | Fault | Shards serve again | Cycles meanwhile: p50, maximum |
|---|---|---|---|
| 6, 7 | Power loss, isolation, one-way cut, or pause of 5 or 10 s, of one node | 1.2 to 1.3 s after the injection began | 20 to 29 ms, 1.5 s; one ended 1.8 s after a pause |
| 6 | A machine destroyed, and replaced 45 s later | 1.6 s after the command to kill it | 23 ms, 1.4 s |
| 6 | 4/5 partition for 6 s | 1.4 s after the injection began | Cycles across the cut ended as `UNAVAILABLE` or `LOCK_LOST` |
| 6 | Power loss of all nodes | 0.7 s after the last node had started, which took 2.2 s | |
| 7 | Power loss of two nodes | Shards without a quorum: 0.6 s after the second had started | |
| 6 | Frozen file system | After 6.0 s | |
| 6 | Full disk | After 9.2 s | |
| 6 | 1% packet loss | No failover | 25 ms, 1.1 s |
| 6, 7 | Clock +20 s and -20 s; +1 day, and back across a restart | No failover for the steps | Unchanged |
| 7 | One disk at 20 IOPS | No failover | 24 ms, **5.8 s** |
| 6 | Three disks at 20 IOPS | No failover; about 40% fewer commits | 1.2 s, **5.9 s** |
| 7 | 80 ms round trips | No failover; about 30% fewer commits | 255 ms, **3.1 s**; up to 29 members, 1.8 s |

The cycle columns count only cycles with a victim. In run 6, those that no fault affected had p50 26 ms and p99 238 ms,
recovery backlogs included. The slowest, of 100 to 499 members, took 1.94 s.

**A slow disk breaks the 2 s limit.** Both checkers excuse it, because it was declared as a fault, and docs/guarantees.md
assumes syncs of milliseconds. But the members could reach each other, and with one slow disk every shard had two fast
replicas. Moving leaderships off a slow disk was built afterwards ([slow-disks.md](slow-disks.md)).

Run 7 also overwrote one byte in each of eight new SSTables. They were compacted without an error. A temporary test
reproduced that: damage to a new file's first block was compacted away with all rows intact, presumably from the block
cache, and damage to a later block was detected. So only run 5 exercised the quarantine.

After the power loss of all nodes, the `gollard` generators, with about 90,000 open transactions each, resumed about 3 s
later than a light generator beside them. That delay was not profiled.

## Single disk faults with handovers

Nine servers of 4 cores at ac62af1, 40,000 txn/s for 175 s. One node at a time had 20 IOPS for 25 s, a frozen file system for 10 s, a
full disk for 18 s, 100 IOPS for 15 s, and 1 MiB/s for 20 s. **None was declared,** so none excused a late cycle.

The longest of 42,700 cycles took 1.12 s, no second after the ramp-up had fewer than 37,000 commits, and the audit passed. `verify` reported
two `LOCK_LOST` as P9 violations, each about 6 s after a stall began on its node: the outcome of a victim whose abort record does not sync.

## Exploratory runs

Nine servers of 4 cores, and one generator.

| Run | Commit | Load | Faults | Result |
|---|---|---|---|---|
| 1 | Before 8db239e | 30,000/s for 230 s; 6.9 million commits, 41,910 victims | Power loss of one node and of all, isolation, one-way cut, 4/5 partition, pause, a disk at 20 IOPS, clock +20 s and -20 s, a machine destroyed and replaced | **1,117 P9 violations** after the backward step (finding 1). The audit passed |
| 2 | 4046e17 | 30,000/s for 270 s; 8.2 million commits, 50,526 victims | The same, but three slow disks at once; a frozen file system, a full disk, 1% packet loss | The clock steps and the packet loss aborted nothing. 81 P3 and 2.2 million P9 violations with the planned schedule; none with the longer partition of finding 3 |
| 3 | 42be497 | Up to 3,000/s; 6,567 victims | A full disk; 80 ms round trips, with a 4/5 partition and with every node isolated; one corrupted byte, which was never read | Both checks passed |
| 4 | 42be497 | 10,000/s for 70 s; 6,212 victims | Four restarts with the clock stepped by a day in each direction, then power loss of all | The audit passed. `verify` reported one cycle of 24 hours (finding 4) |
| 5 | 42be497 | 10,000/s for 20 s, on the data of run 4 | One byte overwritten in each of eight SSTables of a running node | Detected by a read after 1.4 s; the node quarantined its storage, restarted and rejoined. No wrong row |

| Fault | Shards serve again | Cycles |
|---|---|---|
| Power loss, isolation, one-way cut or pause of one node | 1.3 to 1.7 s after the injection began | p50 21 to 25 ms meanwhile, as without a fault |
| Three disks at 20 IOPS | No failover; about 25% fewer commits | p50 731 ms, **maximum 2.9 s**: outside the capacity assumption of P3 |
| Frozen file system | After 6.1 s, of which `timers.disk_stall` is 5 | |
| Full disk, before finding 2, at 30,000/s | After 18 s, when the Raft log also stalled | |
| Full disk, after it, at 3,000/s | After 11 to 12 s | |
| 1% packet loss | No failover | p50 26 ms, maximum 373 ms |
| 80 ms round trips, 4/5 partition | 1.9 s after the injection began | The 26 that spanned the heal ended within 0.4 s of the injector's reply, or 0.7 s of the first packet |
| 80 ms round trips, every node isolated | All 400 within 1.3 s of the heal | |

## Rings at 80 ms round trips

Median / maximum lifetime in ms, of 10 rings per cell, without other load. At 91ed5fa, **every ring of 32 members stayed
within 2 s**, and on a new cluster every ring of 24. The probable cause of the difference is the first lookup of each route.

| Members | 2 | 24 | 32 | 40 | 48 | 64 |
|---|---|---|---|---|---|---|
| 42be497, after other load | 213 / 234 | 1,162 / 1,269 | 1,560 / 1,663 | 1,848 / 1,955 | 2,242 / 2,433 | |
| 91ed5fa, after other load | 205 / 234 | 1,206 / 1,214 | 1,535 / 1,668 | 1,693 / 2,022 | 2,003 / 2,297 | 2,321 / 2,735 |
| 91ed5fa, new cluster | 229 / 247 | 1,538 / 1,966 | 1,867 / 2,240 | 2,241 / 2,493 | 2,352 / 2,624 | 2,801 / 3,038 |

## Findings

1. **A backward clock step closed busy client connections.** gRPC's keepalive compares wall clock readings. The gateway
   now counts silent checks itself; run 2 repeated the step without an abort.
2. **A full disk did not end a leadership.** The event log stops first, and pins wait for it, but only the preallocated
   Raft log was watched. With few writes, deadlocks on that node's shards would have lasted indefinitely. No checker
   objected, because a declared fault excuses its node. A stalled event log now counts as a stalled disk.
3. **Run 2's partition ended 43 s late for one node.** It stayed cut off from exactly the four nodes of the other side,
   also after every process had restarted, just after 141 machines had been added to the same virtual network. The cause
   was therefore taken to be the injector. That is an inference: nothing else observed the network. In runs 3
   and 6, a UDP probe between all servers confirmed the schedule, and the delay never recurred.
   The accident showed the documented price of recovery: after the power loss, 79
   shards with one unreachable replica stayed down although each had a connected majority.
4. **`verify` needs wall clocks that agree at process start.** With an offset of a day it reported one false P3 violation,
   and inferred a crash of a day that excused the slow rings of run 5. It now derives the offsets ([check-review.md](check-review.md)).

A review of the commit, fence, handover, routing and liveness code found no counterexample to a safety promise. Besides
finding 2, it found that a shard could expire a transaction that began just after a heal ([bugs.md](bugs.md)). One weakness
was found by reading only: the hybrid clock never falls, so after a forward step the commit records of all transactions
share one bucket until real time catches up. They were kept until then, and each outcome lookup scanned them
([bounds-audit.md](bounds-audit.md) has the fix).
