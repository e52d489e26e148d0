# Bounding unread replies per node

**Problem.** A stream could hold 256 MiB of unsent replies, and nothing bounded the sum. Backpressure on new calls does not
help: one request starts hundreds of calls, and one release can grant them all.

All figures are one run on 3 nodes and 12 shards, with 1 MiB rows, next to a Go client that reads in a loop for 10 s.

| Version | Streams that never read, x calls | Slow readers | Peak RSS | Result for readers |
|---|---|---|---|---|
| 300e835 | 20 x 200 | 0 | 7.8 GB | 4 of 6 transactions failed |
| Deferral and eviction | 20 x 200 | 0 | 1.2 GB | 0 of 294 failed; no stream ended |
| | 20 x 200 | 20 | 1.4 GB | all 4,000 replies arrived |
| | 2,000 x 2 | 4 | 3.3 GB (0.76 GB live) | 0 of 198 failed; stalled streams evicted |

**Options.**

- *Evict at a node-wide limit, and nothing else.* Slow readers with a burst lose their transactions, against P9. It remains as the last resort.
- *A window of unanswered calls.* A holder's commit can then wait behind its own waiters. Not built.
- *Spill to disk.* It shares the disk with the Raft log. Not built.
- *Discard the values and read them again* (chosen). The transaction holds the locks, so the values are the same. A deferred
  call costs one more read, and only while the node holds over 128 MiB.

**Wrong guesses.**

- `SendMsg` returns before gRPC has written the message, and gRPC keeps it even after the handler has returned. So large
  messages stay charged until gRPC frees them, and only closing the connection reclaims those of an ended stream.
- gRPC does not free every buffer, so a runtime cleanup also releases the charge. Its first version reached the buffer
  through the stream's context, which made it uncollectable: 2,000 streams left 2,043 MB live, against 519 MB after the fix.

**Slow receivers.** The shard's fixed 256 MiB/s exceeded what a build with `-race` could process, and the end-to-end test got `LOCK_LOST`
in 2 of 2 runs. Any lower rate would only move that threshold. Receivers now return a marker, and a loop has at most 2 MiB unconfirmed.
The test then passed. The cost: large reads get 2 MiB per round trip and loop, and a receiver below 10 MiB/s still falls behind.

**Remaining.** Reads that are later discarded still pass the shard's pacer in order, so the 4,000 above delayed another client's
large read by up to 5.3 s. Connections and partly received requests are bounded only one by one.
