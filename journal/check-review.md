# Review of the checks

A model that had written none of the product reviewed two checks that were changed after they failed, and three known gaps
in the evidence. It also wrote the replacements. Runs used 8 cores shared with other work.

## The `upgrades` timeout: weaker, now removed

The workload hung because a retried upgrader skipped the barrier. The diagnosis was right, but the 10 s timeout on the shared
lock was not as strict as no timeout: a request that the store never granted would have ended as a requested `LOCK_TIMEOUT`,
which both `bench` and `verify` accept. Before, it would have failed the completion timeout.

| Option | Verdict |
|---|---|
| No retries | Removes the retried upgraders from the load. |
| All retries wait at barriers | Changes a documented rule, and an existing trace could hang. |
| The optional trace field `retry_barriers` | Chosen. The locks are again the original ones. |

`chaos --workload upgrades --overlap --seed 25` at 3,000 txn/s then passed for 100 s, with 27 faults and 107,616 victims.

## Former voters: weaker than needed, now narrowed

Listing the voters in table records was needed. But `verify` took their union over the whole run, so a voter and a node that had
left long ago counted as a lost quorum. It now takes the lists from the last before a fault to the first after it. The review
found an older gap beside it: a fault on none of a shard's replicas excused the shard if two of them had failed in the previous 5 s.
With both closed, 3,202 simulated runs with faults had no false violation.

Two margins remain. No record marks the instant of a move, so between two differing lists both count; closing that needs a
new record type. And a replica counts as recovering for 5 s after its fault, so a fault on a second replica that starts in that time
excuses their common shards until it ends. With the default interval of `chaos`, that is frequent: in a 120 s run,
19% of 18,074 cycles counted as affected by a fault, and 5% without this margin. That run and 2,383 simulated ones also passed without it.
It stays, because a leader whose only follower is still catching up keeps its table open but cannot commit, and no record shows that.

## The write injector's retry: as strict

`chaos` now repeats its answer to an intercepted write after `EINTR` ([bugs.md](bugs.md)). From reading the change: the delay or error
is chosen before the retry, and the plan, the schedule and the checks are untouched. It removes only a hang that no plan contained.

## Wrong wall clocks

| Option | Verdict |
|---|---|
| Hybrid timestamps as the common clock | They order events, but do not measure time after a step. Used only to detect a conflict. |
| Everything unverified after a conflict | Would fail every run with a clock step. |
| Bounds from causal pairs of sampled transactions | Chosen. A process without tight bounds is placed at its earliest time and carries the width as an uncertainty. |

A temporary simulator gave 60% of restarts an offset of 1 s to 24 h in either direction.

| 854 correct runs | Pass | False violation | Unverified |
|---|---|---|---|
| Wall clocks trusted | 764 | 86 | 4 |
| Causal offsets | 826 | 0 | 28 |

On real processes, a temporary build started nodes a day ahead or behind (`chaos`, 50 s, 14 faults, 763 victims). The old
checker reported a P3 violation of 24 hours. The new one passed, with a longest cycle of 1.65 s.

Wrong guesses:

- **A wrong clock always leaves a trace.** A node that restarts ahead after the last lock request leaves none, and its inferred crash
  excused everything. A unit test showed it. Such a restart now counts as a conflict.
- **The second reading is cheap.** On 6 million records it took 27-29 CPU-s instead of 22-24, and 7.4-11.0 s instead of 5.1-6.9
  (alternated, three each). It now runs only after a conflict.
- **The remaining false passes would concern clocks.** With `dropped-probes`, the oracle failed 266 of those runs. `verify` passed 5 of
  them with trusted clocks, and 3 with causal offsets. In those, the blocked cluster wrote its last record during a fault
  that healed later. That is now unverified, and none passes.

The price: in such recordings many true violations are reported as unverified. Of the 266, 74 had a violation, against 170 before.

## Seeded bugs on real processes

The commands are in docs/verification.md#simulation. Each cell is one run, and counts the violations of the bug's own promise. With seed 2 and no
bug, each command passed.

| Bug | Seed 2 | Seed 3 |
|---|---|---|
| `no-pin` (P1) | 76 | 97 |
| `missing-record` (P2) | 43 | 39 |
| `dropped-probes` (P3) | 27 | 25 |
| `two-victims` (P4) | 38 | 34 |
| `ack-before-sync` (P5) | 39,197 | 28,535 |
| `lost-write` (P5) | 7,909 | 7,775 |
| `conflicting-grant` (P6) | 31 | 12 |
| `early-regrant` (P7) | 1,190 | 1,265 |
| `timeout-as-deadlock` (P8) | 5,670 | 4,753 |
| `unavailable-as-deadlock` (P8) | 4,640 | 833 |
| `slow-txn-killed` (P9) | 1,609 | 1,121 |

`verify` was not blind to `early-regrant`. A ring member that holds one row needs no fence, so that load did not reach the bug.
Three first attempts likewise missed: `conflicting-grant` and `early-regrant` on 10 million uniform rows, and
`unavailable-as-deadlock` without a lost quorum. `ack-before-sync` needs no power loss, presumably because a kill loses the process's own buffer.

Two first controls, without a bug, had no violation but exceeded the 20 s completion timeout: `uniform` on 1,000 rows, which thrashes,
and `slow-holders` with its default hold of 15 s. The documented commands use 10,000 rows and 5 s.

## A second review of the replacements

A model that had written none of them read c3a2c3b, 596b273, 9402f53 and e121a5d.

| Commit | As strict as before? |
|---|---|
| c3a2c3b | Stricter. The shared lock has no timeout, and a retry is not counted as a party. |
| 9402f53 | Stricter. It only adds a condition to an excuse. |
| 596b273, in the simulator | Yes. It accepts unverified results only in runs that were not given to `verify` before. |
| 596b273 and e121a5d, in `verify` | **Not in one case,** below. Otherwise a doubtful verdict becomes unverified, which still fails. |

Both versions of `verify` checked 2,712 simulated recordings, with each seeded bug and with none, and 1,558 of them again with
half of the fault schedule removed. The version of 01f11a8 failed 1,851 of these 4,270, and the new one passed none of those.
It turned 77 violations and 34 passes into unverified results.

Reading found the case that this missed. After a clock conflict, a wait that only a handover's carried record shows was
aged from the handover. That needs the old leader's log to end in a torn tail. A scripted cycle of 2.5 s then passed, where the old
version reported P3. It is now unverified.

The first fix for a carried wait's age across a clock step (2953d0b) was too weak, as an uninvolved model showed: it compared the
steady times of two processes directly, and 78 of 240 scripted late cycles passed. With their offset bounds and the tolerance, all 240 have their earlier verdicts.
