# The staging limit

**Problem.** Transfers that read a tariff on another shard, and then credit one fee account, reached 2,050 to 2,770 a second, against 13,500 to 21,700 without the read.
The read-only shard votes after the last grant, which takes a round trip and a round of heartbeats: about 6 ms at a round trip of 3 ms. The fee's commit is
[staged](staged-commits.md) meanwhile, and a shard staged at most 16. That allows 16 / 6 ms = 2,700 a second, and the loop was 41% busy.

| Option | Verdict |
|---|---|
| A constant of 1,024 | As fast, but a row with 100 commits a second would stage 70 during one failover, and lose them all. |
| Have read-only shards vote before the last lock | They would release before the lock point, or have to replicate their locks. |
| **Three times the mean number of staged commits, from 16 to 1,024** | Chosen. By Little's law, that mean is the rate times the wait for votes. |

The mean comes from the commits that were *proposed* in the last 25 ms. A late vote proposes nothing, so the limit stays, and the row stops there.
A limit that is reached triples every 25 ms. After a stall, the late commits bring their whole wait into one sample, so a sample counts at most the current limit.
The factor 3 was not tuned. The staged bytes of a shard are bounded too, because it proposes them without credit.

With 16 entries, each grant searched all staged writes, each proposal all deferred requests, and each loss all transactions. Those are now a list for each key, and a list of readers for each commit.

## Gain

Three nodes, 400 shards, 2 ms added, 1,024 clients of `RunSteps`; see [hot-row-fixes.md](hot-row-fixes.md) for the runs.
The rate with the tariff now equals that without it. The fee's event loop is then 90-93% busy, which is what stands in the way of more.

An interactive transaction gains nothing: it holds the row for its client's round trips (119 a second, and 113 before).
