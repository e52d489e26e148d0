# Side by side with a distributed peer

## Problem

The goal of breaking a cycle twice as fast as any distributed peer had never been measured. The only peer that we could
install was **CockroachDB 19.2.7, from 2020**. Later versions have another lock manager, so these figures say nothing about them,
nor about Citus, TiDB or YugabyteDB.

## Method

`RATES=500 scripts/compare-postgres.sh cockroach edgechase postgres-1ms`, with equal seeds, in three rounds. CockroachDB and edgechase
each had five nodes on loopback, with 400 ranges or shards of three replicas, split at the same keys, and fsync on. Every node held
43 to 124 leases. PostgreSQL 18.6 is one unreplicated node. They ran on 24 cores of a machine whose disk and other 8 cores were
busy, in a network namespace without routes, and with CockroachDB's reporting off.

- **`SELECT ... FOR UPDATE` takes no lock in this version:** a second session returned in 23 ms behind a 2 s holder, and
  waited 1.5 s behind a write. So `bench` locks by writing the row's own value.
- A first attempt hung: a serializable transaction never saw the row that another connection inserted for it. The lock is now an upsert.
- A cycle counts as broken when the first waiting call is granted, measured by the client from the start of the closing call.
  Victims are not retried, because a retry could overtake the survivor.

## Results

The median of each round, in milliseconds:

| Members (cycles per round) | edgechase | CockroachDB 19.2.7 | Ratio | PostgreSQL 18, `deadlock_timeout` 1 ms |
|---|---|---|---|---|
| 2 (50) | 2.7, 2.6, 2.9 | 17.0, 14.7, 15.4 | 5.3-6.3 | 2.1, 1.6, 1.8 |
| 2, the second wait 20 ms later (50) | 3.3, 2.8, 3.4 | 15.9, 14.6, 14.9 | 4.4-5.2 | 2.9, 2.4, 2.3 |
| 2, with 300 unrelated waiters (50) | 2.8, 2.4, 3.1 | 15.3, 12.7, 13.6 | 4.4-5.5 | 1.9, 1.9, 1.7 |
| 6 (10) | 4.2, 4.0, 6.1 | 22.9, 15.5, 15.0 | 2.5-5.5 | 2.4, 1.8, 1.8 |
| 50 (10) | 20, 11, 13 | 79, 66, 46 | 3.5-6.1 | 12, 4.3, 4.0 |
| 300 (the slower of 2) | 62, 51, 70 | 413, 354, 376 | 5.4-7.0 | 177, 92, 82 |
| Slowest 2-member cycle | 12, 7, **94** | 77, 71, 72 | | 8, 12, 3 |

| | edgechase | CockroachDB 19.2.7 | PostgreSQL 18 |
|---|---|---|---|
| Aborts per cycle of 2, 6, 50 and 300 members | Always 1 | 1, 3, 22-23, 134-143 | Always 1 |
| Server CPU per commit at 500 txn/s, ms | 7.3, 7.2, 7.2 | 33.7, 32.6, 35.5 | 1.8, 1.9, 1.6 |

Most of CockroachDB's aborts in long rings are serialization failures: 1.5-1.8, about 5 and 12-20 per cycle said that the transaction
was aborted. That is a lower bound on victims, since only half of the 2-member cycles' single aborts said so.

## Limits

- CockroachDB's time includes executing the survivor's write. An uncontended first write took 5 ms. Without all of that, the ratio
  for two members would be about 3 to 4.
- Timed until the first *error* instead, the 2-member medians are 3.5-4.6 ms against 10-46, and the 6-member medians 4.9-7.6
  against 8.5-17. In the worst round that is a ratio of only 1.1.
- At 500 txn/s, CPU per commit is mostly fixed cost. Offered 1,000, CockroachDB committed 833 a second at 23 ms of CPU each, through one
  gateway node and 200 connections. No cycle was timed under load.
- Statistics, time series and range merges were off. Other tuning, one run each, left its 2-member median at 12.7-14.7 ms and its CPU
  at 27-32 ms: `UPDATE` instead of the upsert; no write pipelining; and `GOMAXPROCS=5` with `GOGC=400` and no RPC compression.
- Wrong guess: 300 unrelated waiters would slow its detection, as they do Citus's. They do not, but it took over a minute to drain them.
