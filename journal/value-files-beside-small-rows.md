# Value files grew far beyond their live size beside many small rows

- **Found by** an independent model tester of the storage. A shard had 1,000,000 rows of 16 bytes, and 4 MiB of large values that were overwritten. Its value files reached 232 MiB, and still grew.
- **Cause.** A file is freed only after a whole sweep, and a small row cost as much of a checkpoint's budget as a pointer. A sweep thus took about 160 bytes of large writes for each small row.
- **Fix, in part.** A checkpoint also passes small rows of twice its own bytes, free of that budget. The tester's files now level off at 29-32 MiB, beside 23 MiB of tables.
- **Not fixed.** That is still 8 times the live values, so the tester's script still fails. A bound by the live values alone needs an index of the pointers, which changes the format, or a pass over all rows for every few MiB of writes.
- **Rejected on paper.** Adding to the budget as large values are written: a sweep that resumes within a checkpoint would relocate keys out of order.
- **Cost.** A checkpoint of a shard with both kinds of rows reads up to twice its own bytes more. That was not timed.
- **Test.** `TestValueFilesBesideManySmallRowsStayBounded` peaks at 12.0 MB without the fix, and 3.0 MB with it. Its part for the live values alone is an expected failure.

The remaining case was fixed later: see [large shards](large-shards.md#reclaiming-space).
