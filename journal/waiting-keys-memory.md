# The keys of waiting calls had no memory bound

- **Found by** a review of the [bound on pipelined calls](pending-steps-memory.md).
- **Symptom.** A call kept up to 10 MB of keys while it waited, and its transaction kept the buffer afterwards. Thousands of such calls exhaust a node.
- **Fix.** Keys count toward the budget of pending calls. Beyond it, a call writes them to a file and takes its locks in batches of 4 KiB. Each wait is an ordinary request, so the detector sees it, and no batch waits for another call's memory. With all its locks, the call loads all keys in the window of repeated reads, and requests its rows again. The end of a call frees the buffer.
- **Rejected on paper.** Larger batches that shrink at a wait: a late reply can grant keys that the call has dropped.
- **Cost.** Only beyond the budget: a disk read and a round trip for each batch, which is 3 keys of 1 KiB or about 50 short ones. A disk error ends such a call as `UNAVAILABLE`.
- **Resumes.** A resume keeps a copy of its call until its claims are answered, which was outside every budget. It now counts toward this one, and beyond it as an unfinished commit, so that the node stops reading that stream. A refusal would end a lock holder, and a file is not needed, because claims wait for no client.
- **Remaining.** Granted locks take memory on their shards.
- **Tests.** `TestKeysOfWaitingCallsAreBounded`, `TestCallsThatWaitForTheirClaimsAreBounded`, `TestSpilledKeysAreRequestedInBatches`, `TestDamagedKeyRecordEndsItsCall`, `TestWaitingCallsWithKeysBeyondTheMemoryBudgetReadTheirRows`.
