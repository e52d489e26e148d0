# Deterministic simulation

## Problem

The races that matter last about a millisecond: a cancel between pin and decision, a crash between fence and release.
Faults on real processes seldom hit them, and a failure cannot be repeated. The Spin models are exhaustive, but are not the code.

## Design

- **The oracle reads the event records as they are appended,** in true time, including those that a crash later loses.
  Reading the lock tables instead would have tied it to their logic. The cost: a table change without a record is invisible
  until the next rotation or handover restates the table, which the oracle compares with its own. The client-side check of
  reads and writes uses no record at all.
- **Clients begin in bursts.** An election takes a second and a transaction milliseconds, so closed-loop clients would spend
  nearly all CPU between faults. Bursts give about 64 aborts and 450 attempts per run of 9.4 simulated seconds.
- **Each run omits random features and fault kinds,** so that one feature does not always hide another's bug. Timeouts, for
  example, end the cycles that a lost probe leaves behind.
- **No floating-point function** takes part in a draw, so a seed from one machine replays on another. Seed 1026620 did.

A run takes about 55 ms of CPU, or 1,100 aborts per core-second. The profile is flat: the engine takes half of the run's
goroutine, and the event queue about a fifth. Ten million aborts cost under 3 core-hours, so the simulator keeps the
production timer queue instead of a specialized one.

## Reaching the races

The coverage counters showed what the first version missed. Counts are per 1,000 runs.

| Race | First version (400 runs) | More contention, long faults, later triggers (4,000) | Triggers that select the fault (1,500) |
|---|---|---|---|
| Abort while an edge's leader has crashed or is paused | 0 | 3 | 12 |
| A pin defers the close of a table | 15 | 24 | 32 |
| An old leader runs after the new epoch opened | 53 | 73 | 103 |
| `OUTCOME_UNKNOWN` from a coordinator | not counted | 2 | 11 |

Any change to the engine changes what every seed does. The quick test therefore runs 200 seeds and then continues, up to
3,000, until every counter is reached.

## Long runs

On 12 virtual machines of 8 cores.

| Commit | Seeds | Deadlock aborts | Findings |
|---|---|---|---|
| d4cabab | 1,000,000-1,179,999 | 11,417,576 | Oracle: none. `verify`: one false P9 |
| 4d174ac | 1,000,000-1,263,999 | 16,802,468 | None; `verify` also checked 42,246 runs |
| 639cb27, with varied timers | 2,000,000-2,179,999 | 11,461,698 | Oracle: one missed cycle |
| e800d69 | 2,000,000-2,179,999 | 11,423,823 | None |
| 91ed5fa | 2,000,000-2,179,999 | 11,425,486 | None |

**The missed cycle** (seed 2084039) needed a one-way cut of over 2 s. A shard granted a transaction's first lock, expired its
silent coordinator, and forgot the transaction. After the heal it queued the repeated request as a new one, while the original grant
reached the coordinator, which sent the next request. The transaction now had two waits, and the rank floor in the second grant was ignored.
A shard now remembers an expired transaction until its coordinator answers, for up to an hour, as it already did for victims. Making the
coordinator use the stale reply's floor was rejected, because two waits would remain possible. The cost: a dead coordinator's
transactions keep an entry without locks for that hour.

The other two bugs were disagreements in which `verify` failed a correct run:

1. **Timestamps went backwards over a restart** (15 of 4,000 runs). A forward clock step spreads to all hybrid clocks, and a
   restart of all nodes forgot it. A node now continues from the last timestamp in its event log. That reads the last segment of each
   loop in parallel, 260 ms for a nearly full one. A timestamp in each Raft entry was rejected, because it misses the records after the last entry.
   The cost: a restart no longer undoes a large forward step. Until the wall clock catches up, commit records, whose keys
   start with a timestamp, do not expire.
2. **`verify` did not know a newly added voter** (1 of 180,000 runs), so it saw no reason for a quorum loss. Excusing any two
   concurrent faults would have weakened the check. Table records now list the voters.

## Does a clean run mean anything?

Each of the 11 seeded bugs is caught within 27 runs of the right mode. They are coarse, so we also removed 13 real
protections, one at a time. The last column has varied timers, and was run only where 1,000 runs found nothing.

| Removed | Scripts that fail | Failed runs of 1,000 | Of 10,000 |
|---|---|---|---|
| Sync before a pin reply | Nearly all | 944 | |
| Repeated reply to a queued request | Its regression script | 34 | |
| Lease check before serving | 14 | 33 | |
| Recovery floor | 11 | 21 | |
| Replication of fences | 04, 12 | 21 | |
| Token check | None | 1 | |
| New leader's wait for the old lease | 14 | 0 | 142 |
| Probe repair after a link reset | 08 | 0 | 36 |
| Pin expiry check at the decision | 03 | 0 | 4 |
| Return of a stale probe to its source | Its regression script | 0 | 1 |
| Refusal of pins for a deferred decision | Its regression script | 0 | 0 |
| Precedence of a later fence | 13 | 0 | 0 |
| Search for a shorter cycle | 10 | 0 | not run; breaks no promise |

Random runs alone miss three, and scripts alone one. The one real engine bug appeared after 16 million clean aborts. Wrong guesses on the way:

- The default timers were thought to be the ones worth testing. But an election takes longer than a lease, so the wait for the
  old lease almost never mattered. Runs now also draw long leases and short pins.
- The first starvation script passed with its bug restored: the victim decided between the other resolution's unpin and its
  next pin. It needed a slower pin reply.
- The first lost-probe script covered only the link after the coordinator, where a repeated request hides a missing repair.

On real processes (`chaos`, 8 s, 62 victims), `verify` caught `missing-record` but not `early-regrant`. We guessed that the releases of a victim were too close
together. The cause was the workload, and all 11 bugs are now caught there ([check-review.md](check-review.md)).
