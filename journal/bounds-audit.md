# Audit of bounds

The detector, the lock table, the shard and the coordinator were read for state or work without a bound, and each suspicion
was tried on three real nodes that shared 8 busy cores. Each figure is one run.

## Expired transactions

A shard must remember a silent coordinator's transactions ([bugs.md](bugs.md)), and listed all of them in each query for an hour.
One sequence number per coordinator would replace the entries, but would also refuse older live transactions after a heal, and change
the table image. So the entries stay, and a silent coordinator is asked about one. Its reply brings the full list one sweep later.

The hour also counted from the transaction's arrival, so the earlier bug remained for transactions older than that.

## Commit records after a forward clock step

| Option | Verdict |
|---|---|
| Buckets by applied index | A lookup cannot derive it from the ID, and the keys on disk change. |
| Refuse timestamps from the future | Breaks the causal order of the event log. |
| Advance the hybrid clock at the monotonic rate | Real time never catches up. |
| Advance it at half that rate | Chosen. A bucket spans at most 8.6 s, and catching up takes twice the step. |

Each replica also notes the lowest bucket in use during each of its last seven expiry periods, and deletes the buckets below.
That needs no wall clock and no saved state. Certificates still expire by wall time: a volatile window of 30 days would seldom fill.

## Large commits

The commit window limits the bytes in flight, but its queue held up to 4 MiB for each open transaction. An open-loop client sent 8,000
commits of 256 KiB to one shard in 8 s.

| | Largest node | Slowest transaction | Committed / refused |
|---|---|---|---|
| Before | 5.4 GB | 35.7 s | 8,000 / 0, in 43.7 s |
| `OVERLOADED` behind 64 MiB per loop | 0.66 GB | 2.3 s | 1,401 / 6,599, in 9.8 s |

Transactions that are already open can still exceed that, because P9 forbids refusing them.

## Many holders of one lock

Each new upgrader made the detector visit all others, and each early sync visited all holders. The cells give the longest cycle.

| Upgraders | 01f11a8 | With early syncs | Both limited |
|---|---|---|---|
| 3,000 | 270, 286 ms | Failover with 2,975 `LOCK_LOST`; 1,218 ms | 198, 115 ms |
| 10,000 | Failover, twice | Failover, twice | 831, 408 ms |

The two limits were measured only together. An earlier run of 10,000 had passed ([independent-check.md](independent-check.md)).

These shapes were also suspected of quadratic work, and passed `verify`:

| Shape | Longest cycle |
|---|---|
| One writer in a cycle with each of 5,000 readers | 157 ms |
| 5,000 readers of each of two rows, who all request the other row | 149 ms |
| 5,000 writers, each with its own waiter, behind 5,000 readers | No cycle, no abort |
| `convoy` of 5,000 | 1.4 ms |

## Seen and left

- Concurrent outcome lookups of one transaction on one node share an answer, even if one names the wrong key.
- A client that makes over 255 calls on a handle with a call in progress gets fewer refusals than it made calls.
