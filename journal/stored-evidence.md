# Keeping an abort's records as long as its certificate

**Problem.** The waits, grants and pins that prove a cycle were only in the event logs: 12 minutes at peak, on one disk.
Certificates last 30 days on three.

| Option | Verdict |
|---|---|
| A second, longer local log | Still one disk. Not built. |
| Each edge's shard replicates its records before it answers the pin | A Raft round on the critical path, also for failed attempts. Not built. |
| The same, after the unpin | A disk lost in between leaves a certificate without evidence, and a check needs every shard of the cycle. It would include the unpins. Not built. |
| The records travel in the pin reply, and the resolver proposes them just before the certificate | Chosen. No new message, sync or Raft round, and no certificate without evidence. |

The detector carries the bytes but never reads them. `RecordExporter` is optional, so existing hosts still compile.
The wait and grant are restated from the lock table, as at the start of a segment, and not through `DescribeEdge`, which builds
the certificate. Keeping the original records' clock readings would have added 16 bytes to every lock.

The stored records show that each shard promised its edge for longer than the decision took. They cannot show that the
promise was kept; only `verify` does that.

## Cost

One commit, built with and without the evidence, on a machine with a load average near 48. Both clusters (3 nodes, 48 shards) ran
at the same time on the same 10 cores, `gollard` at 6,000/s for 9 s. An attempt at 30,000/s overloaded both, so peak was not measured.

| | With | Without |
|---|---|---|
| CPU per commit, us | 519, 531, 578 | 517, 533, 580 |
| Cycle lifetime p50, ms | 3.7, 3.1, 2.8 | 3.9, 3.4, 2.8 |
| Cycle lifetime p99, ms | 16.1, 15.1, 11.6 | 19.3, 16.4, 12.1 |
| 4,999 victims on one row, longest cycle in ms, run alternately | 413, 357, 480, 492 | 366, 358, 264, 397 |

The last row is the real cost: about 18 us per victim when one loop resolves all of them. In a profile of 40,000 upgraders
the evidence functions take 3% of the servers' CPU time. Stored bytes per certificate grow about fourfold before compression.
