# One turn for all readers of a row

## Problem

An independent check varied the load that had starved readers. Writers lock a row of their own and then a hot row for 2 ms, at 1,000 a second against a capacity of 240.
300 readers a second read the hot row, but first read another row. They got 29 to 58 a second, with a p99 of 15 s.

The shared turn after 16 writers covered only readers that held no lock and led their level. These readers held one, so they stood among the writers of level 3,
first in, first out, in a queue that grew without limit. Readers without a lock would have done the same behind writers without one.

## Decision

Every reader of levels 2 to 4 shares the turn. That removes the search for leading readers, and their exception from the rule that advances passed waiters.
A count of readers per level lets the search stop, and it starts at the tail, so it passes only the writers that arrived since the last turn.

| Three nodes on 8 cores, one run each | Readers a second | Their p99 | Writers a second |
|---|---|---|---|
| Before | 29-58 | 15 s | 223-250 |
| After | 294-299 | 84-97 ms | 227-243 |

The host took 10-20% of the CPU time, which hid any effect on other loads. In alternated runs, `read-mostly-100` committed 500-529 a second before and 323-730 after,
`read-mostly-10000` 506 and 413-628, and `counter-3000` 736-1,246 and 601-1,206.
