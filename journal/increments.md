# Increments

## Problem

With Zipf 0.99 on both accounts of a transfer, the store ran at 4-10% of its uniform rate, and with two fee accounts at 0.2%. Only a primary releases early, so
any other hot row passed on once in 4.4 round trips. No machine was busy, and a shorter hold cannot help a transaction with two hot rows on different shards.

## Design

A third lock mode, with O'Neil's escrow test. [docs/client-guide.md#busy-rows](../docs/client-guide.md#busy-rows) has the rules.

| Question | Options | Choice |
|---|---|---|
| Who adds? | Every replica, when it applies a delta; or the leader, when it proposes | The leader. Applying is synchronous, and a follower may not have the row in memory. Whole values can also be applied twice, as a prepare's are. |
| When is the test? | Before the grant, as first planned; or between the grant and its reply | After the grant. The test may need the disk or a staged commit, and a request that is deferred before its wait loses probes. The lock table then knows only modes. |
| What follows a refusal? | An upgrade; or a return and a new exclusive request | A return. Two refused holders that upgrade deadlock, even on one row. |
| When does a deposit count? | At its proposal; or when it is applied | When it is applied. Otherwise every holder of a hot row depends on an unapplied commit, and a failover ends them all. |
| Is a claim tested again? | Yes, as first planned; or no, but refused after a new grant | No. A test is not enough: the claimant may be ordered before a later withdrawal and deposit, after which it fits again. |
| What does a snapshot get? | The sums of included commits; or their deltas | Deltas. Included and excluded increments interleave in the log. The value at the cut is the first later sum minus its delta. |

These were reasoned, and checked in `spec/increments.pml` (2.2 million states, 17 variants that must fail). Only the chosen side was built.

## Measurements

Three nodes with one event loop each, 400 shards, 2 ms added to the round trip, and `RunSteps` from 1,024 closed-loop clients (256 for TPC-C's locks), on 7 or 8 cores of a
shared machine. Each figure is one run of 3 s whose balances were checked in a snapshot. Uniform transfers ran at 26,600 a second with `Add`, and at 22,900 and 25,100 with `Increment`.

| Transactions a second | `Add` | First version | With downgrades | With one turn for readers |
|---|---|---|---|---|
| Zipf 0.99; 1.2 | | 23,100; 26,000 | | |
| Zipf 0.99, near the minimum | 4,020-4,090 | 6,170 (p99 2.3 s) | 20,700 (p99 0.29 s) | |
| One fee account, last; first | | 18,500; 19,500 | | |
| Two fee accounts | | 16,400 | | |
| The same with 45 ms and 4,096 clients | | | | 12,700 |
| TPC-C's locks, 4 warehouses | 5,730-6,270 | 9,840 | 9,590 | 10,300-12,200 |

Two further runs of the final code, on 8 cores, 2.5 s each:

| Case | Transactions a second | Of uniform transfers in the same run |
|---|---|---|
| Uniform | 22,600; 17,700 | |
| Zipf 0.99 | 21,100; 16,300 | 94%; 92% |
| Zipf 1.2 | 25,000; 22,600 | 111%; 127% |
| Zipf 0.99, near the minimum | 13,500; 15,500 | 60%; 87% |
| One fee account, worst position | 15,800; 16,500 | 70%; 93% |
| Two fee accounts | 16,900; 14,600 | 75%; 83% |
| The same with 45 ms and 4,096 clients | 13,400; 11,300, with a p99 of 2.2 s | |
| TPC-C's locks, 4 warehouses | 12,100; 11,000 | |

Uniform transfers with `Add`, alternately before and after the first version: 24,800, 26,200, 20,700 and 25,400 against 24,400, 23,300, 23,700 and 21,600.
The medians differ by 6%, and the runs of one version by up to 21%, so this neither shows nor excludes a small cost. A transaction without increments
pays for a few checks of an empty table, and 8 more bytes in each lock request.

A second load had two hot rows in every transaction, at 13,000-18,000 a second. Five transactions a second that held one of them for 5 ms, read it, or
deadlocked through it left 12,500-17,400 in every second. Then the row was emptied, and refilled:

| | First version | With downgrades |
|---|---|---|
| Failed withdrawals a second, while it is empty | About 200 | About 13,000 |
| Commits in each of the next four seconds | 632, 2,214, 3,400, 4,116 | 15,100, 16,500, 15,900, 18,000 |
| Longest call | 6.1 s | 0.17 s |

After a `SIGKILL` of the first node at that rate, no call failed or was retried, the longest took 1.2 s, and both sums were exact.

## Wrong guesses

- **That an account leaves the exclusive mode by itself.** New increments do, but a thousand refused ones stayed queued, and each took the row for a whole commit. The fix keeps
  their waits exclusive, which the detector needs, and chooses the granted mode when the row is free. To ask again from the coordinator, with a shared read in between, was
  rejected on paper: new arrivals reserve the balance during that round trip, and an old withdrawal neither fits nor fails.
- **That first in, first out is enough for two self-compatible modes.** A reader behind the first queued increment missed the readers' turn, and waited for two more.
- **That a return is invisible to the coordinator.** A resume could adopt a shard whose only lock was then returned. A later fence request found no lock there, and ended a healthy transaction.
  The simulator found that in one of 600 runs; the model has no list of held shards.
- **That every claimed reservation was still pending.** The vote for a failed condition ends one without a log entry. Of two exclusive claims of a row only one succeeds, but two
  increments are compatible, so a resume then withdrew 7 and another call 6 from a balance of 10. A review of the ways in which a reservation ends found that; random runs
  had not, and the model had no call that fails on another row. Such a claim now restores only the lock. The model now has that call, and overdraws the row
  without this rule, and also if the resume does not count as a grant of its epoch, which refuses a later claim.

## What stands in the way

- **TPC-C** alternates readers and increments on each warehouse. A turn lasts until its slowest cross-shard commit is proposed, about three round trips, and the loops are 38-65% busy.
  Staging increments would cut that to one. A reader would then depend on every staged increment of its row, and a downgrade could not use the row's value.
- **Fee accounts** are limited by their shard's event loop, which was 90% busy: it grants, prepares and applies every transaction.
- **An uncontended increment** costs up to 20% more CPU time than an `Add` (131-157 µs against 131 µs per transfer). It allocates an account and a reservation; no profile has confirmed that as the cause.
