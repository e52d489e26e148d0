# `verify` missed a lost write among commits without a reply

- **Found by** a model's review of the checks.
- **Symptom.** Two pipelined adds to one row committed without a reply, and the next read had only one of them, or neither: `verify` passed.
  It also passed an add that was applied twice, and a last write that nobody read back.
- **Cause.** Such a commit has no position in the serial order. The check asked only whether the value might have changed, which always holds with two candidates.
- **Fix.** The read must equal the previous value plus some of the candidates, including each committed one that fits in no other gap, or begin with one of them as a put.
  An unread last write is unverified.
- **Second fix.** Over eight candidates still got the old check, and a lost add to a row of 0 looked like one that a put had overwritten. The possible sums are now
  kept as ranges, for any count of candidates, and a history (format 4) says that a call's steps were adds.
- **Left open.** A deletion among the candidates, which only the simulator makes, gets the old check. Before a key's first read, its value is unknown.
- **Cost.** Each value is parsed as a number if the histories have such a commit.
- **Tests.** `TestAddsWithLostRepliesMustExplainTheNextRead`, `TestLostAddIsFoundAmongManyCommitsWithoutAReply`.
