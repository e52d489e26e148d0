# Frequent restarts postponed the collection of value files

- **Found by** a review of the collector, and confirmed with the store alone. After 30 runs that each swept four fifths of a shard, its value files took 4 times the live values. Without the restarts, they stay below 2.5 times.
- **Cause.** A sweep's position and measurements are only in memory. A file without live values is deleted after one whole sweep, and another file after two.
- **Extent.** No row is at risk, and a run of two sweeps reclaims the space. A checkpoint sweeps at least 4,096 rows, which is 14 million a day at one in 25 s, unless it reaches its limit of relocated bytes.
- **Not fixed.** The position alone is unsafe: a resumed sweep would take a file for dead whose pointers lie behind it. Storing the measurements too changes the format of the checkpoint metadata.
- **Test.** `TestValueFilesAreCollectedAcrossFrequentRestarts` is an expected failure.

The remaining case was fixed later: see [large shards](large-shards.md#reclaiming-space).
