# The client chooses the primary

**Problem.** A fee account in the first step of a call passed on 65 to 80 times a second, and in the last step over 13,000 times. Only the primary
releases early, and it was the shard of the last write. Every other row is held through the prepare, the commit and the decision: 4.4 round trips.

| Option | Verdict |
|---|---|
| The coordinator picks the contended shard | Wrong. After a lost reply, a client asks only the shard of its last write, and would repeat a committed transfer (`spec/primaries.pml`). |
| Move the hot step to the end | Programs that sort their keys could deadlock. |
| The client appends an empty write to the hot row | It needs no new field, and shows that the protocol already allowed any primary. But it changes the results and the limits of a call. |
| **`Call.primary_key`, named by the client** | Chosen. The client keeps that key for its resumes and lookups, and names none to a cluster that would ignore it. |

## How the client learns

The first version counted only replies that named a contended key. It gave 78 a second: no gain. A closed loop of 1,024 callers had queued all its calls before
the first reply, and those took 13 s to drain. A batch job starts the same way. So a key that two calls of one client write within the same 100 µs counts as a report too,
and the same run gave 395 a second.

| Other signal | Why not |
|---|---|
| Every write of a key counts | A client's own account, which it writes in every call but never concurrently, would displace a hot last row, and slow that a hundredfold. |
| The node refuses a first call that queues, with a hint | It costs an attempt, and changes the ID. |

A key must have twice the reports of the last write's, because a last row gains far more from being the primary. Reports decay with a time constant of 5 s.
The table has 1,024 slots and no lock. Each score is a logarithm that includes the time, so nothing sweeps it.

## Gain

Commits a second with `RunSteps`, on three nodes with 400 shards and 2 ms added. One run each, on 8 cores of a shared machine; [hot-row-fixes.md](hot-row-fixes.md) has repeated runs of the main case.
The last four rows include the other changes of that entry.

| Load | Before | After |
|---|---|---|
| Fee in the middle | 66 | 529 |
| Fee first, from 256 `Client`s with one caller each | 77 | 281 |
| Two fees on different shards | 74 | 87 |
| Both accounts Zipf 0.99 | 2,400 | 4,700 |
| The same, hotter account last | 7,230 | 7,920 |
| TPC-C's locks on 4 warehouses | 3,480 | 6,360 |

The row is now held for the one round trip that locks the later rows, so the limit is about 330 a second at 3 ms, and more when those rows are on the same node.
Only a lock mode that admits concurrent adds can pass that, or help a second hot row.

The client of the seventh release ran such calls beside the current one for 25 s, through proxies that dropped replies and then closed the connection. Of 4,762 and 5,976 calls,
301 and 229 committed with a lost reply. Every row had the exact sum.
