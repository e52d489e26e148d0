# Independent check

A model that wrote none of the product listed the promises of the requirements and of `docs/`, and built its own recorder
and checker, [tools/audit](../tools/audit), without reading `internal/verify` or `internal/harness/bench`.

`bench` writes balances, which are not unique. Here each write is the next version of its row and names its writer, so the
version order is known and strict serializability is one cycle search. List-append gives the same order, but its hot
values grow without bound.

## Promises

"Audit" rows are checked by every run. "Once" rows were tried with temporary programs and the CLI.

| Promise | Check | Result |
|---|---|---|
| P1: a victim was in a real cycle | Audit: reported edges against the members' calls; timeouts, cancels and no-waits racing with rings | Held, to the precision of a round trip |
| P2: the records show each edge | Not visible to a client. `verify` also covered the audit's cycles in the `chaos` runs | Left to `verify` |
| P3: broken within 2 s, also after a heal | Audit: rings of 2 to 300, upgraders, overlapping cycles. Once: a ring of 3,000 took 0.6 s | Held. "Unrelated failures do not delay it" is left to `verify` |
| P4: one victim per cycle, never one that is only queued | Audit: victim counts, a queued non-member of the lowest priority, a consistent abort order. Once: 10,000 upgraders lost 9,999 | Held |
| The victim has the lowest priority, then is the youngest; its error names the cycle | Audit | Held |
| A cycle through queue order, and multi-key calls, need no victim | Audit | Held |
| P5: durable, atomic, strictly serializable | Audit: version chains, deletions, final read | Held, also through power loss of all nodes at peak load |
| Outcome lookups are right and final | Audit: clients closed during commits; lookups against replies and rows | Held |
| P6: no conflicting holders | Audit: hold intervals | Held |
| P7: all of a victim's locks are released before any is granted | A client cannot tell a held lock from a fence | Left to `verify` |
| P8: faults have their own codes; timeouts and cancels are never early or unrequested | Audit | Held |
| P9: a slow transaction is never killed | Audit: queues and chains of up to 300 behind holders of up to 20 s. Once: a client suspended for 7 s | Held |
| P9: overload refuses only new transactions | Once: bursts at the size limits | **Violated**; see below |
| Rolling restart, add, rebalance, drain and remove end no transaction | Audit, with an empty fault schedule | Held |
| Certificates survive restarts and a lost node | Once, after run 4: all 14,114 reported to clients were in `deadlocks list`, with equal members | Held |
| Key, value, label, lock, read and write limits | Once: at and above each | Held |
| Bad commands, flags and configurations are refused with a message; so is a foreign data directory | Once: about 50 cases | Held |
| TLS roles on the client and admin ports; keys and labels stay text in the terminal, Graphviz and HTML | Once | Held. The peer port's roles were not tested |
| The shell example, `locks top`, `txn show`, `txn cancel`, `status` | Once | Held |

## Runs

Five nodes and 400 shards on one 32-core machine that other work shared (load average 20 to 100). The audit sent about 500
to 1,500 transactions a second; `chaos` added 500. No run had a violation. Lifetimes are taken at the client.

| Run | Commit | Faults | Transactions | Victims | Unknown outcomes resolved | Longest cycle outside faults |
|---|---|---|---|---|---|---|
| 1 | d4cabab | `chaos --seed 11 --faults all` | 46,398 | 4,027 | 366 | 795 ms |
| 2 | d4cabab | None declared: SIGTERM and restart of each node, then add, rebalance, drain and remove | 95,694 | 7,997 | 617 | 240 ms |
| 3 | d4cabab | `chaos --seed 12 --faults all --overlap --tls --fault-duration 12s` | 70,013 | 5,654 | 534 | 391 ms |
| 4 | 6a98769 | Kill all; kill all and wipe one; pause all for 12 s; kill during a drain; wipe during a rebalance; lose a node | 150,562 | 14,114 | 907 | 208 ms |
| 5 | 4b2c9eb | `chaos --seed 13 --overlap`, all faults but `client-kill` | 87,530 | 6,585 | 571 | 103 ms |

## Check at peak load

Another model that wrote none of the original code ran `audit` and `verify` beside `gollard` at 120,000 transactions a
second, on nine separate machines with TLS. It had made two of the fixes under test. [machine-faults.md](machine-faults.md)
has the details. The counts are those of `verify`.

| Commit | Faults | Commits | Victims | Result |
|---|---|---|---|---|
| e800d69 | Power loss of one node and of all, three kinds of partition, a pause, clock steps, packet loss, slow, frozen and full disks, a machine destroyed and replaced | 34.9 million | 188,593 | No violation, nothing unverified |
| e800d69 | A 10 s pause, a slow disk, a clock step of a day across a restart, power loss of two nodes, 80 ms round trips | 20.4 million | 105,179 | 21 rings of 30 to 50 members exceeded 2 s at 80 ms round trips. No other violation |
| 91ed5fa | As in the first row, with added rings of 16 to 150 members | 35.0 million | 192,916 | No violation, nothing unverified |

P3 therefore holds only within the capacity assumption. With disks at 20 IOPS, which the schedule declared as a fault,
even pairs lasted up to 5.8 s.

## Check of 54e7d06

A third model, which wrote none of the product, repeated the check after the last fixes: nine servers of 8 cores, 400 shards,
TLS, and `gollard` at 120,000 transactions a second with `extra_rows=1`, beside `audit` and rings of up to 150 members.
Each run was made and checked once. **`verify` and `audit check` passed both, with nothing unverified.**

| Run | Faults | Commits | Victims; with a fence | Unaffected cycles: p50 / p99 / max, ms |
|---|---|---|---|---|
| A, 300 s | The twelve below | 36.2 million | 202,104; 192,908 | 33 / 193 / 1,598 |
| B, 205 s | 15 partitions of four nodes from five, all different, of 1 to 12 s | 24.8 million | 124,079; 119,750 | 39 / 618 / 1,615 |

| Promise | Evidence besides the verdicts |
|---|---|
| P1, P2 | Each of the 326,084 `DEADLOCK` replies equals a certificate in `deadlocks list` after the run. Every certificate is a closed cycle |
| P3 | No unbroken cycle. In run A, all 18 lifetimes above 2 s began at the 4/5 partition or the power loss of all nodes |
| P4 | No two certificates share a victim or a member set, and each victim has the lowest priority |
| P5 | 23.2 million keys read back; no wrong balance |
| P6, P7 | Left to the checkers. Earlier `gollard` victims held one row, and so needed no fence |
| P8, P9 | No `bench` attempt got a fault code during the clock steps, the packet loss or the slow disk |

### Run A

The clock steps, the packet loss and the slow disk excused nothing. Times count from the injector's command.

| Fault | Shards serve again | Longest cycle with a victim that began and ended during it |
|---|---|---|
| Power loss, isolation, one-way cut, and pause, each of one node | 1.3 s | 1.1, 1.2, 1.5 and 1.1 s |
| Clock +20 s and -20 s | No failover | Below 2 s |
| 1% packet loss | No failover | 1.1 s |
| One disk at 20 IOPS for 12 s | Leaders handed over | **1.0 s**; it was 5.8 s |
| Frozen file system for 10 s, and full disk for 16 s | Leaders handed over; failover took 6.0 and 9.2 s before | 1.0 and 0.9 s |
| 4/5 partition | 1.3 s | 1.2 s |
| Power loss of all nodes | 0.5 s after the last node had started | |
| A machine destroyed, and replaced 46 s after its node was killed | 1.7 s | 1.2 s |

Each operator command ran 45 to 48 times during the run, beside about 110,000 waiters.

| Command | p50 / max, s | Result |
|---|---|---|
| `status` | 0.11 / 3.1 | Named the unreachable, `disk-slow`, `disk-stalled` and `disk-full` nodes |
| `locks top` | 0.49 / 3.3 | Failed once, after the power loss of all nodes, and named the unread shards |
| `txn show` | 0.06 / 0.1 | In 20 of 45 calls, the transaction taken from `locks top` had already ended |
| `deadlocks list`, `deadlocks show` | 0.2 / 3.1 | Never failed |

### Run B

UDP packets between all servers, ten a second, observed the network. Each peer socket's byte count was sampled about every
50 ms. The schedule ends each partition at the first UDP packet that crossed it.

| Time from that packet, over 15 heals | Median | Maximum |
|---|---|---|
| A link carries data again (600 directions) | 0.11 s | **0.22 s** |
| A cycle that spanned the heal ends (77, from `verify --lifetimes`) | 0.20 s | **0.56 s** |
| The same from uncorrected wall clocks, up to the victim's last `release` or `unfence` record (103) | | 0.77 s |

The 43 s delay in [machine-faults.md](machine-faults.md) did not recur. Its cause remains unproven.

### Weaknesses that break no promise

- **The margin to 2 s is small after a fault.** Cycles that closed after the 12 s partition had healed, or after the
  replaced machine had started, took up to 1.6 s. They were not profiled.
- **A backlog is refused for long.** After run A's 6 s partition, new transactions got `OVERLOADED` for at least 15 s, 95% of
  them in the first 5 s. All committed on a retry.
- Five victims whose resolver had the frozen or the full disk got `LOCK_LOST` about 6 s after the decision, as documented.
- 40 aborts have no certificate. Each was decided within 0.4 s of a partition's start, and no client got `DEADLOCK` for one.
  Only the event logs show them.
- `status` once reported a shard as unavailable, and exited with 1, during a planned handover of 50 ms.

## Can the check fail?

Unit tests give the checker 31 kinds of bad recording. Against nodes with a seeded bug, one 12 s run without faults caught
`lost-write`, `conflicting-grant`, `dropped-probes`, `timeout-as-deadlock` and `slow-txn-killed`. It **missed** `no-pin`,
`two-victims` and `early-regrant`. So a pass says little about those races; the shards' records and the simulator must
decide them. The other three seeded bugs were not tried.

## Findings

The first guess was that faults would expose the bugs. They exposed none. Both came from combining documented limits on a
healthy cluster (three nodes, 16 shards), beside 64 idle transactions on other rows. Each cell is one run unless it says otherwise.

| Burst on one shard | Before: aborted, of the burst / of the 64 | After |
|---|---|---|
| 300 queued readers of a 1 MiB row | 300 / 8 | 0 / 0, in 1.2 s |
| 1,000 simultaneous readers of it | 993 / 16 | 0 / 0, in 5.5 s |
| 10,000 queued readers of a 64 KiB row | 10,000 / 44; largest node 5.6 GB | 0 / 0, in 2.7 s; 0.6 GB |
| 400 commits of 1 MiB | 381 / 64 in one run of two; 5.0 GB | 0 / 0 in two runs, in 3.5 and 5.4 s; 2.0 GB |
| 100 rollbacks of 10,000 locks each | 84 / 8 | No abort, but on a less loaded machine the unfixed code also passed twice |

1. **Reads.** One release granted every reader in one iteration, and copying the replies outlasted the election timeout.
   Each loop now sends replies above 1 KiB at up to 256 MiB/s (`shard/read_pacer.go`). A deferred reply keeps only its keys.
   Credits from the coordinator would adapt to slow links, but need new messages, and were not built. A client that
   reads more slowly than that rate can still reach its stream's documented 256 MiB limit.
2. **Writes.** Admission cannot know a transaction's size, so admitted commits overflowed the peer links. A coordinator now
   starts a commit above 1 KiB only while less than 2 MiB are in flight (`coordinator/commit_window.go`). It costs
   throughput: 1,000 such commits spread over all shards took 6.1 s instead of 3.9 s. A large commit can also wait for up to
   `timers.unavailable` behind one whose shard is unreachable. An end-to-end test with 300 commits passed without the fix,
   so the regression test counts the coordinator's sent bytes instead.
3. **Releases.** Freeing a million locks in one iteration is the probable cause of the last row; it was not profiled. Half
   as many locks on one shard, or a million over 16 shards, committed without an abort. Large releases now take one loop
   round each (`shard/large_releases.go`).

Ordinary tests use small values and so bypass both fixes. With both thresholds set to 0, a rate of 4,000 bytes a second and
a window of 2 bytes, 1,000 simulated runs (54,638 victims) passed.

The documents differed from the product in three places, and were corrected:

- `limits.outcome_retention` counts from a transaction's begin, not from its commit.
- A lookup with any key but the first written one can report a committed transaction as not committed.
- A no-wait call right after another transaction's acknowledged commit or rollback can conflict (13 and 26 times in 300).

## The three missed bugs

A client sees an abort only after its sync, so the order of replies hid both races. `audit check --shared-clock` now takes each abort's instant from its
certificate ID, and a new scenario puts overlapping cycles on several shards. Each row is one 12 s run on three nodes.

| Seeded bug | Result |
|---|---|
| None (twice) | Passes, with 770 and 750 timed aborts |
| `no-pin` | 7 violations of P1 |
| `two-victims` | Missed without the new scenario; 3 violations of P4 with it |
| `early-regrant` | Missed without a fault, because a row that a victim still holds and a row whose fence ends late give a client the same replies. |

A stopped shard cannot release, so `stopped_shards` in the schedule makes P7 visible. Long outages showed nothing: no victim is chosen before all its shards have a fence.
The shard must stop between its fence and the decision. Pausing one of five nodes for 150 ms, and then another as the first continued, did that about twice a run.
One of two runs (30 and 90 s) caught `early-regrant`, and two without the bug passed. `verify` remains the reliable check of P7.

The rejection tests had come to run only with `--shared-clock`. They now run in both modes.
