# Faults that need two features

A review of e513714 found wrong answers that each needed two features at once, while every model had one.
`spec/interactions.pml` now has them together (4.4 million states, 9 s), and finds each of the first seven faults with its fix removed.
The rejected options were reasoned about, not built. The cost of each fix was not measured by itself.

| Fault | Fix | Rejected |
|---|---|---|
| A resume took "no lock here" for a yes vote, although that vote still waited for a commit | Every form of the vote goes through `readVoter` | Refusing such resumes, which aborts healthy commits |
| A lookup ended one lock behind the coordinator, which then staged a commit that had to fail | The shard asks the coordinator. Only the primary checks refusals, before it stages | Waiting for the liveness sweep, which adds `timers.coordinator` to lookups after a crash |
| An empty proposed witness list had no missing witness, and so accepted every intent | Both lists get the same test, including their range | |
| A replaced resume released its successor's locks | It releases nothing | |
| A fence revokes its transaction, which hid the vote of a survivor | `KeepVote` records the vote of a revoked transaction | Undoing the revocation, which may have a second cause; a set in memory, which a planned move loses |
| A cancel succeeded while only its coordinator knew of it | The shard of the first grant confirms it | A lookup, which needs every shard and fails beyond the outcome retention |
| Any caller could read a value that never commits | The lock is granted and the reply waits, unless the caller opts in | Waiting at the coordinator, which cannot read the previous value after a loss |
| A resume or a power loss set Timestamps back below a lock point | The resume state has the lock point, and each Raft entry a Timestamp (17 bytes). A read-only vote waits for an entry only while Timestamps are ahead of the agreed time | A replicated lease on Timestamps, which costs reads on an idle shard a Raft round |

The model's first counterexample was its own mistake: it let a replaced coordinator see a commit call that only its successor had received.

Checking refusals only on the primary was wrong at first. A failed condition names no primary, and was then reported on rows whose prepare
had been aborted. One of 1,500 random simulator runs found it; the model has no conditions.

A read-only lock point after a power loss needed [a later fix](lock-points-after-power-loss.md).
