# Value files grew to seven times their live size

**Found by** an independent model tester of the storage, with compressible documents that stay and incompressible rows that are overwritten.

**Cause.** The sweep compared uncompressed sizes. A file that was 55% live by that measure was never collected, although 89% of its bytes on disk were dead.

**Fix.** It compares sizes on disk. Pointers lack the compressed size, so the sweep samples up to 16 live values of each file, at equal intervals of live bytes, and reads their blocks.
It does so only when the values that have died since the last estimate could make that wrong by an eighth of the file, so never for incompressible data.
Existing files are collected too, and no format changes.

**Rejected.** The compressed size in each pointer is unknown until its block is full, and would not help with existing files.

**Cost.** Up to 16 block reads for a file at the end of a sweep. The bound is statistical.

**Test.** `TestValueFilesStayBoundedWithMixedCompressibility`.

## The garbage of the last sweeps

The tester's script allows 3 times the live size of 18 MiB. It failed once, at 4d1d7fd beside other load, with 3.1 times. Six further runs each gave 2.5-2.7 at b586b75, and 2.6-2.9 at d81acf5; no cause of that difference was found.

By reading, the ratio of 2 applies to what a sweep has measured. The open file is not measured, and a victim is deleted only after the next sweep, so the garbage of the last sweeps comes on top: 10 to 21 MiB in those runs.
That matters only while a few checkpoints overwrite much of a shard. A lower ratio would only hide it, at three times the relocations. A subtest of the test above is the expected failure.

The remaining case was fixed later: see [large shards](large-shards.md#reclaiming-space).
