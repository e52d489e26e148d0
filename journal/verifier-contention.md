# verify under contention and rotation

**Inferred pauses.** Without a schedule, a silence that ended in a lost table counted as a pause. Overload produces exactly that,
so a run that lost every transaction passed. The inference is gone, and a table lost with locks needs a fault even without a history.
The same load on 300e835 (2,000 on 200; 2,000 `LOCK_LOST`, 479 elections) now gives 2,160 violations of P9 and 135 of P3.

**Time range.** Starting after the last rotation by default would turn deleted records into a pass, so it takes `--since retained`.
All input is replayed and findings are filtered by time, because P5 needs the earlier writes. Segments stay open, or a
running node deletes the oldest between two passes.

**Dense graphs.** Each wait tracks one representative cycle, and searches again when it breaks. On 40,000 upgraders the old code
had not finished after two minutes. Now a search stops at the first wait for a lock of its origin, visits holders in a varying order so that representatives do not share a
member, and finds a grant through the shorter of two lists. These were not measured separately. `BenchmarkDenseGraph`, one run each on a busy machine:

| | 10,000 on 1,000 | 60,000 on 1,000 | 40,000 on 1 |
|---|---|---|---|
| Those changes | 1.6 s | 25 s | 0.4 s |
| Each holder's wait copied beside the lock | 1.1 s | 11 s | 0.4 s |

A real run of 60,000 on 1,000 in which nearly all waits were canceled took 37 s on 4 cores, three quarters of it in repeated searches. A search from both ends was not tried.
