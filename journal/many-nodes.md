# Many nodes

200 processes, 100 machines and 260 machines pass `verify`. **All three runs on 1,000 machines fail P3 and P9.** The first two carried about 118,000
txn/s, but 34 nodes in the first and 4 in the second lost most of their links. No safety promise was violated, and the final read
was missing in both. More than 260 nodes remain unproven.

The [backbone](backbone.md) has since replaced the redial budgets, search windows and paced announcements below. With it,
[the third run](#the-third-run-on-1000-machines) kept its links and finished its final read, but had 61 P3 and 2 P9 violations with faults.

Machines, network and commands are those of [separate-machines.md](separate-machines.md), with `bench --max-nodes 400`, 40 s of
`gollard` at 120,000 txn/s, and a warm-up with `uniform` that opens the links. Each part of the load has its own hot rows, so 40 or
60 generators contend less on them than two do. Every row is one run.

| Servers | Generators | Commits/s | 2-6 members: p50 / p99, ms | CPU per commit, µs | Round trip p50 / p99, ms | `verify` |
|---|---|---|---|---|---|---|
| 200 processes on one busy 32-core machine, 10 s | 1 | 2,000, as offered | 39 / 241 | 7,600 | | no unbroken cycle; an earlier run passed in full |
| 100 x 2 cores | 40 x 2 | about 115,000, with refusals | 110 / 515 | 515 | 12 / 58 | **16 P3, 6 P9** |
| 100 x 4 cores | 40 x 3 | 119,000-120,000 | 33 / 104 | 877 | 9 / 22 | passes |
| 400 x 3 cores (leaders) and 539 x 1 | 60 x 3 | about 118,000 | 14 / 59 | 2,700 | 3.5 / 11 | **14 P3, 100,543 P9** |

The thousandth machine ran `verify`. The 100-machine runs used ba8e849, and the last run cc296fa.

## Idle cost per node

Means of CPU and medians of the rest, 10-18 s after the start (means throughout on one machine). Traffic on separate machines is
what the network interface sent; on one machine it is payload.

| Cluster | Replicas | CPU, % of a core | Resident, MiB | Sent, kB/s |
|---|---|---|---|---|
| 200 processes | 6 | 1.9 | 37 | 4 |
| 100 x 2 cores | 12 | 4.5 | 34 | 50 |
| 100 x 4 cores | 12 | 6.3 | 41 | 57 |
| 939 nodes: leader | 1-2 | 3.3 | 46 | 6 |
| 939 nodes: follower | 1-2 | 1.8 | 41 | 2 |

Idle cost follows a node's replicas, not the node count. Links open on demand and are then silent: after load, each of the 200
processes had 155 links instead of 6, with the same CPU and traffic, one goroutine more per link, and 6 MiB more.

## Why more machines cost more

Batching disappears. On 5 nodes a write carries many transactions' messages; on 400 leaders, one. System calls grow from 13% of
the profile to 36-37%, and the scheduler from 6% to 14-15%, while message handling and Raft fall from 47% to 13-15%. A commit thus takes
6 and 17 times the 152 µs of five nodes (the latter includes the storm). Below saturation, median lifetimes stay at 3.5-4 round trips, the protocol's
roofline. Hundreds of nodes buy nothing at this load.

| Option | Effect |
|---|---|
| `bench --max-nodes`, so that transactions begin on their leader and not on one of 32 nodes | 200 processes: a third fewer peer writes; lock call p50 30 -> 10 ms, commit 40 -> 20 ms. Kept. |
| Parts other than the first share one budget of status polls | 200 polls/s instead of 100 per part, by construction. Kept. |
| 4 cores instead of 2 on 100 machines | The rate holds. With 2, the tunnel, the kernel and steal time left the node half a core. |

On the saturated 2-core machines 16 of 14,985 cycles took 2.0-7.8 s. Thirteen began when the measurement started an interpreter on
every machine; the other three, and the six unexcused `LOCK_LOST`, have no such explanation. Client calls have since got their own queue
(299b515), which removed a similar delay on one machine. The probable cause and a passing run are [below](#redials-that-starved-a-slow-link).

## The connection storm

Above 256 machines this network delays the first packet to a peer, at times by seconds. One node lost its links in the first
seconds of the warm-up, at 3,000 txn/s, and 33 more followed over two minutes. The logs and the code suggest this feedback:

1. Each unanswered route asked the shard's replicas and **one further node every 100 ms.** A node with many such routes soon had a
   link to all 938 peers. By the end, the median leader had 931 links where about 400 suffice.
2. **Each stalled link dialed every 100 ms, without end:** up to 9,000 dials/s. The first node sent 14,700 packets/s, against a median
   of 6,200, and still had 914 stalled links 40 s after the load.
3. When such a node lost its shard, **the new leader announced itself to all nodes at once,** and collapsed in turn.

Three shards had no serving leader at the end. 0.7% of the transactions never finished, so `bench` was interrupted before its final read.

| `verify` | Result |
|---|---|
| As run, with no fault declared | 14 cycles unbroken (P3); 100,543 unexcused outcomes (P9); final read missing (P5 unverified). No other violation among 23,527 victims and 4.8 million commits. |
| With those 34 nodes declared partitioned, afterwards | No violation; final read missing. The longest cycle with a victim took 1.46 s. This shows only that the damage was confined to those nodes and their shards. |

| Change | Before | After |
|---|---|---|
| A node's redials share a budget (test with 100 stalled links) | 1,000/s | 200/s |
| With many links, each redials less often, which limits what a lost node receives (calculated for 939 nodes) | 9,400/s | 1,900/s |
| All searches of a node share a window of 16 nodes (test: nodes asked in 6.3 s for one shard) | 64 | at most 19 |
| Announcements | all at once | 16 nodes per 100 ms |

Nothing changes up to ten nodes. The costs are at 1,000 nodes: up to 400 ms more to reconnect after a partition, several seconds
if both sides lost hundreds of links, which would exceed P3's 2 s; and a search for a shard whose known replicas have all moved needs
minutes to reach every node. The simulator passes 1,000 runs with one announcement per 1.5 s, so no promise there depends on them.

The run also found that `verify` took time quadratic in the number of stopped nodes for each failed transaction: it had not finished
after 83 s, and takes 35 s now.

Wrong guesses: *the packet rate of unbatched messages would be the limit*, for which the leaders got a third core; they used 1.5. And
*200 processes on loopback would show what grows with the node count*; there a dial succeeds or fails at once, so no link ever stalls.

## Redials that starved a slow link

All six `LOCK_LOST` on the saturated machines involved the shards of one node, and the two longest cycles overlapped them. That
node had heard nothing from two peers for seconds, yet no link had been reset. Only a new connection restarts the reset timeout without
delivering data, which pointed at the redials. A transport test then exchanged frames in both directions through a delaying proxy for 15 s:

| One-way delay, ms | Before: exchanges; connections | A dial yields to a newer connection | A dial yields to any progress (9ac3059) |
|---|---|---|---|
| 150 | 33; 18 | 31; 8 | 32; 2 |
| 400 | 8; 29 | 10; 16 | 14; 2 |
| 600 | **0; 39**, and no reset | 6; 10 | 9; 2 |

Dials overlap, and each one replaced the connection if it had been silent for 300 ms, which a new connection on such a path always is. That
this caused the failure is an inference from the matching symptom: we had not kept that run's connection counts.

Three more changes were made with it, and have unit tests but no figures of their own. The redial budget grows by four for each new connection,
so that a heal takes a few ticks. A route keeps one query pending per node instead of sending ten a second. A first lookup leaves the followers
alone for 300 ms. Runs at d1e21f6, at 120,000 txn/s:

| Servers | Faults | Commits | 2-6 members: p50 / p99, ms | Longest unaffected cycle | `verify` |
|---|---|---|---|---|---|
| 100 x 2 cores, saturated as before | None | 4.8 million, with 1.8 million refusals | 91 / 237 | 1.01 s | passes |
| 260 x 2 cores | A pause of 3 s; a 130/130 partition of 4 s | 6.0 million, with 0.5 million refusals | 45 / 896 | 1.71 s | passes |

The partition cut 16,900 links. Throughput was above the offered rate from 1 s after the heal.

## The second run on 1,000 machines

The same layout, warm-up and load at 1c751ba. It committed 4.78 million transactions and had 23,397 victims, with a p50 of 11 ms and a p99
of 47 ms for 2-6 members, at 2,560 µs a commit. An idle leader used 3.0% of a core and 46 MiB, and a follower 1.7% and 41 MiB.

**`verify` failed:** 15 late or unbroken cycles (P3), 308,227 unexcused outcomes (P9), and no final read. It listed them as unverified, for an
uncertain clock offset, but they lasted up to 21 s and we count them as violations. The storm no longer spread: the median leader had 561 links.

| Nodes | Symptom | Evidence |
|---|---|---|
| Three leaders | From the warm-up until the end, about 670 of their 930 links had no connection. They kept their followers, and so their shards, which most coordinators could not reach. | Spare CPU, and few replaced connections. With the store stopped, a separate program on one of them connected to 188 of 188 peers within 2 s each. |
| One leader | It lost and regained its shard, with 2,176 link resets. | The host took 1.8 of its 3 cores, and a separate UDP probe saw gaps of up to 1.2 s. |

This network opens a tunnel for each new pair of machines. The probable cause of the first row is that 200 redials a second, to hundreds of
peers, kept that setup congested. That is untested: 301 machines did not show it, and a third run was not affordable. Not yet tried:

- Limit how many first lookups may ask followers at once. Most of the 670 led to followers that a leader search had asked once.
- Keep dialing the same few peers until they answer, instead of all in turn.
- Let a leader that most coordinators cannot reach hand over, and delay the return of leaderships to a node that keeps losing them.

### Fewer redials for idle links (fb67d0a, reverted)

Links without a new frame for 3 s got a budget of their own, of 40 redials a second. In a transport test with 670 failing idle links and one
that was in use, total dials fell from 200 to about 40 a second, and the used link no longer waited 3.3 s for its turn.

But a link whose only frame was a lost probe is also idle, and only its reset repeats that probe. An independent review healed such a link
beside 160 peers that were still failing: the reset took up to 3.0 s instead of 0.6. That is a measured delay by unrelated failures, which P3
forbids, against a gain that only 1,000 machines could show. A safe version needs the transport to know which frames may be lost without a reset.

## The rehearsal on 270 servers (78d4523)

120 two-core leaders, 150 one-core followers and 24 generators ran 36,000 txn/s, the same 300 per shard as at peak. The rate held
for 80 s, through a power loss of three leaders and a pause. At the half-and-half partition it fell to 9,500-14,000 commits/s for
5 s, and needed 12 s to return to the offered rate. The one-core followers that took over had too little CPU: a leader's machine used 1.41 cores
at the median, of which the node process had 0.47.

**`verify` failed** with 1,980 P3 and 1,625 P9. It listed them as unverified, for an uncertain clock offset, but 881 cycles were unbroken
and the longest lasted 22 s, so we count them as violations. An earlier run on those machines had 8,721 P3, 2,972 P9, and the 564 P5
reports discussed in [surviving-transactions.md](surviving-transactions.md). The third 1,000-machine run therefore used no one-core machines.

## Survival on seven machines (b47b235)

Seven servers and three generators of 8 cores ran `gollard` at 120,000 txn/s for 88 s with `max_attempts=1`. `verify --clock-tolerance 250ms`
passed, with 10.2 million commits, 119,966 victims, 65 `LOCK_LOST` and no `UNAVAILABLE`. One link was cut from 22 to 42 s, and was not declared as a fault.

| Attempts lost / total | Open | Committing | Begun during the fault |
|---|---|---|---|
| Pause of 2 s | 29 / 114,817 | 1 / 2,743 | 23,167 / 240,161 |
| Isolation of 5 s | 51 / 55,092 | 1 / 3,442 | 35,510 / 600,819 |
| Power loss, 8 s until the node listened again | **73 / 57,964** | 5 / 3,068 | 61,606 / 1,011,421 |

**The power loss misses the 99.9% target,** with 99.874%. All but 65 of the run's lost attempts were `OVERLOADED`: 248,970, of which about half began outside
these three faults. The median machine was 79% busy. The median 2-6 member cycle took 29 ms, or 5.7 round trips of 5.1 ms.

## The third run on 1,000 machines

900 servers and 100 generators of two cores ran 260160d. (One server was confined to two cores of the 8-core machine that ran `verify`.) The nodes
started about 30 s before the load, with no warm-up. `gollard` then ran at 120,000 txn/s for 175 s, with retries. All 21,008,503 transactions
committed, and the final read covered 11.0 million keys.

**`verify --clock-tolerance 250ms` failed with 61 P3 and 2 P9 violations.** Nothing was unverified, and no safety promise was violated.

| Period, s | Event | Commits/s, thousands | 2-6 members: p50 / p99, ms | Longest listed cycle, s | Listed cycles over 2 s |
|---|---|---|---|---|---|
| 0-10 | Cold start | 92-117 | 50 / 239 | 0.7 | 0 |
| 10-134 | No fault | 111-127 | 26 / 148 | 1.3 | 0 |
| 134-148 | Ten leaders lose power, and listen again after 11 s | 106-127 | 29 / 226 | 1.5 | 0 |
| 148-160 | One leader pauses for 3 s | 112-128 | 27 / 157 | 0.8 | 0 |
| 160-164 | 450/450 partition, with 50 generators on each side | 34-52 | 9 / 91 | 4.5 | 1 |
| 164-166 | Heal | 63-217 | 299 / 1,541 | 4.2 | 22 |
| 166-168 | Backlog; leaderships return | 151-197 | 157 / 1,396 | 3.5 | 24 |
| 168-171 | Backlog | 126-188 | 88 / 545 | 1.7 | 0 |

No link was reset in the first 130 s of the load, so the failure of the first two runs did not recur. A leader had
435 peer connections (at most 437), and a follower 65 (66). [performance.md](../docs/performance.md#separate-machines) has CPU, memory, survival and the operator commands.

**P3.** The nine listed cycles that were open at the heal ended within 0.77 s of it. But 46 that closed in the next 3 s lasted over 2 s,
and the last of them ended 5.5 s after the heal. `--lifetimes` omits cycles that ended without a victim, of which the longest lasted 5.4 s.
They probably account for the other 15 violations, but `verify` prints only three examples, so their times are unknown. It also counted one cycle as unbroken.

The probable cause is CPU saturation. Leaders' machines used 1.5 of their 2 cores at the offered rate, and the backlog raised the rate by up to 80%.
3,468 of the 4,068 logged overload warnings came between 160 and 170 s. In the three examples, the first pin for the cycle came 0.3-1.4 s after it
closed, and two needed repeated attempts. All three also overlapped a leadership's return, about 3 s after the heal. Not tried: delaying
that return while nodes are overloaded, and admitting the backlog more slowly.

**P9.** Two victims got `LOCK_LOST` instead of `DEADLOCK`, 7 s after the power loss, which affected none of their shards. `status` had reported their
coordinator, node 54, as overloaded 4 s earlier, for an unknown reason. Each client resumed its transaction on another node, and the original request
was aborted 11 and 250 ms later. This suggests that a resumed transaction does not learn of the abort of a request from before the resume. It has not been reproduced.

**The median lifetime misses its target of 5 round trips.** It was 27.1 ms in the first 134 s, and a UDP echo between leaders took 3.72 ms (p99 30),
which gives 7.3. The second run's 11 ms is not comparable: its leaders had three cores, and its load had a third as many victims per commit.

Starting the machines took 11 minutes and 372 core-hours, and copying the binary to them about 2 minutes more. 76 core-hours
remain, which is too few for another run.

## The faults of that run on one machine

`chaos --shards 400 --faults kill,pause,partition --duration 60s --param value_bytes=0`, on 20 cores that other tests also used. Each row is one run.
`chaos` cuts off only a few nodes, so the half-and-half partition ran only in the simulator, where three new seeds pass on 1,000 nodes at 300 txn/s per shard on 40 shards.

| Nodes | txn/s | Seed | Faults | Result |
|---|---|---|---|---|
| 100 | 1,000 | 9402 | 10 | Passes. The longest cycle took 0.6 s, and the longest failover 2.4 s |
| 200 | 500 | 9403 | 9, one a kill of all | Passes, with 1.1 s and 3.3 s |
| 200 | 2,000 | 9401 | 1 | **35 P3 and 2 P9.** The load average reached 500, the generator fell 5 s behind, and 246 elections followed one kill |

A commit costs 6 to 19 ms of CPU here, idle work included, so the last row exceeds the cores. Admission did not keep the promises there, and no fix was tried.
