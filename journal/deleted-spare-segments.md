# Deleting spare log segments looked like lost data

**Found by** an independent model tester of the storage. After `rm raft/*.free`, the next start quarantined the log and stopped all shards as `data-lost`.

**Cause.** The allocator created the missing spare again, took it for a file of full size, and wrote that size into its header.

**Fix.** It extends any file that is shorter than its header says, takes another if the spare disappears meanwhile, and ignores a missing spare that it would delete.
A log that an earlier release has left with such a segment is still reported as damaged.

**Test.** `TestDeletedSpareSegmentsLoseNothing`.
