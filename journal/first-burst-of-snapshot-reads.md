# The first burst of large snapshot reads timed out on a busy cluster

- **Found by** a timeout of `TestConcurrentSnapshotReadsHaveBoundedMemory` on a loaded machine. Three copies of that test on one core all failed as `UNAVAILABLE`, while the nodes kept answering reads.
- **Cause.** A client paces reads by the size of earlier responses. A new client has seen none, so it sent all 600 reads at once. Their 30 s ran while they waited for the nodes' credits, and 2,400 MiB took longer than that.
- **Fix.** An unpaced read that ends as `UNAVAILABLE` is repeated once in the upload window, where it waits without a timeout, if its estimate has become large meanwhile.
- **Rejected on paper.** Assuming a large response until the first one arrives would delay every new client's first burst of small reads.
- **Cost.** Such a read can take two periods of 30 s to fail. Large reads that follow small ones with an estimate of 256 bytes or more are paced by that estimate, and are not repeated.
- **Tests.** `TestUnpacedReadIsRepeatedOnceItsEstimateIsLarge`. The three copies on one core now pass, unchanged, in about 130 s.
