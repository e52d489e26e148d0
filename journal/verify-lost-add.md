# `verify` missed a lost write among commits without a reply

- **Found by** a model's review of the checks.
- **Symptom.** Two pipelined adds to one row committed without a reply, and the next read had only one of them, or neither: `verify` passed.
  It also passed an add that was applied twice, and a last write that nobody read back.
- **Cause.** Such a commit has no position in the serial order. The check asked only whether the value might have changed, which always holds with two candidates.
- **Fix.** The read must equal the previous value plus some of the candidates, including each committed one that fits in no other gap, or begin with one of them as a put.
  An unread last write is unverified.
- **Left open.** Over eight candidates, or a deletion among them, get the old check. A history does not say whether a write is a put or an add, so a lost add to
  a row of 0 looks like one that a put overwrote. Before a key's first read, its value is unknown.
- **Cost.** Each value is parsed as a number if the histories have such a commit.
- **Test.** `TestAddsWithLostRepliesMustExplainTheNextRead`.
