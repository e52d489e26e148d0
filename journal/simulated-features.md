# Features and their combinations in the simulator

## Problem

Seven protocol bugs survived millions of simulated aborts. Each needed two features in one transaction, such as a resume
and a fence. The simulator ran no restores, deletes, operator cancels or lookups of open transactions, and a client resumed
only during a fault. The oracle lets a fault excuse any lost lock, so it could not see a resume that lost one wrongly.

## What was tried

The measure is whether random runs find each bug with its fix removed. Every bug but `provisional-for-all` also has a script, and each has a case in `spec/interactions.pml`.

| Bug | Feature subsets and new fault triggers: failures in 1,500 seeds | With early resumes: runs until the first failure, among seeds with the features |
|---|---|---|
| `lookup-aborts-staged` | 70 | 1 |
| `provisional-for-all` | 21 | 11 |
| `unconfirmed-cancel` | 3 | 2 |
| `replaced-resume-releases` | 0 | 7 |
| `fence-revokes-survivor` | 0 | 4 |
| `resume-skips-vote` | 0 | None in 3,000 seeds of all kinds |
| `ignore-proposed-witnesses` | 0 | None in 3,000 seeds of all kinds |

- **Subsets of features** made the runs varied, and every pair of nine traits met in one transaction at least 47 times in 1,500 seeds.
  That was a wrong guess at a sufficient measure: "resumed + fenced" was reached 371 times, and its bug was never reported, because faults excused nearly all of them.
- **Early resumes** have a client leave a healthy node during a call, up to 16 times. Nothing then excuses a lost lock. This found two more seeded bugs, and the first five below.
- **Faults after early releases, resumes and cancels** raised "a staged commit was read and then aborted" from 5 in 1,500 seeds to 31 in 3,000.
- **Restores as separate runs** had no report from `verify`, and met no other feature. They now precede the workload.
- **A fixed seed for one interleaving** stopped reaching it with the next change to the engine, and so did two scripts when the start-up shifted by 150 ms.
  The seed became a scenario of `verify`. The scripts of seeded bugs now try 20 start times, and fail if none reaches the bug.

## What the runs found

| Fault | Fix |
|---|---|
| A replaced owner told a shard that its transaction had ended, and the shard refused the successor's claim. | The owner remembers the transaction for `timers.election`. Ignoring only the blocker reply on the shard would have left the same race in liveness replies. |
| A shard ignored the release of an owner whose claim it had refused. The locks stayed until a sweep, and no-wait calls ended as `UNAVAILABLE`. | It obeys a later owner, unless the earlier one has prepared or staged. |
| A resolver that had lost its replica denied its abort, so a resumed victim got `LOCK_LOST`. | The forwarded query carries the certificate. |
| A handover dropped recent timeouts and no-wait conflicts, with the same result. | Image version 3 carries them. |
| A snapshot's hold waited for a resuming transaction, and deferred the claim that the resume needed: a stall of 470 ms. | The coordinator refuses the hold at once. |
| After a disk stall, the pause for an oversized value was eight times the stall. | The pause is at most one round trip and a baseline period. The oracle now requires that replicas catch up. |

Three results stay, and are documented. A resume after an operator's cancel gets `LOCK_LOST`: a reason in the revocation would not help a resumed commit, which learns
its outcome from a lookup. Clients that resume continuously can keep a snapshot from opening. A resume just after most wall clocks have stepped can be refused;
one seed in about 50,000 reported that, and the oracle does not excuse it.

`verify` reports P9 for a resume on a partitioned node, because no shard records that node and a history does not name it: one of 9,000 verified seeds.
It also reports a no-wait call that ends as `UNAVAILABLE` behind a fence that waits for another, failed shard: one of 3,500. Both are open, and the oracle accepts both.

`verify` reported a false P6 in one more seed (20116 at df591a2), which is open too. After 28 s of drift, two nodes' clocks were 0.56 s apart, beyond its tolerance of 100 ms.
It placed a partitioned leader's grant after its successor's start; in true time the grant was about 0.26 s earlier, and the oracle accepts it.

A record for each lookup would let `verify` accept the `LOCK_LOST` that it causes. It was rejected, because a client also looks up its own commit, and the record would then excuse a reply that was lost without a fault.
