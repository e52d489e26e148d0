# A node was avoided just after its overload had ended

**Found by** the simulated overload of 1 MiB reads, which moved two leaderships without a fault, 1.6 s after its backlog.

**Cause.** A benchmark gets only a share of a saturated link, so the node's current throughput caps its result. When the load ended, that cap went, and results
that were 5 s old made the link look five times slower than the others, instead of two. A bad result is normally repeated at once, but only during congestion.

**Fix.** A link that looks slow is measured again without congestion too.

**Test.** `TestLinkResultOfAnEndedOverloadIsMeasuredAgain`. The simulated case passes with seeds 1 to 6. It was not seen on real processes.
