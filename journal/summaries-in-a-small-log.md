# Summaries filled a small log with many shards

**Found by** an independent model tester of the storage, once. Repeated with three nodes on four cores, 4,096 shards and `raft_log_mib: 16`: 300 commits a second fell to under 100 within 40 s.

**Cause.** A summary of 4,096 shards takes about 450 KiB. One was written every 0.5 s, and one nearly filled each segment of 512 KiB. Every shard thus had to
checkpoint every few seconds, and the log's debt slowed the writers.

**Fix.** Periodic summaries take at least 200 s to add up to the limit; an empty batch stands in for a postponed one, so damage is still told from a torn write.
A segment grows by the part of its summary that exceeds a quarter of its size. The same load then held its rate for 70 s. Neither bound applies with the default limit.

**Cost.** In such a configuration, damage to the last seconds before a crash counts for more shards, and grown segments are not recycled.

**Test.** `TestSummariesOfManyShardsDoNotFillASmallLog`.
