# A victim waits again after a resume that omits its call

**Found by** the simulator's random mismatched resumes, in 1 of 400 seeds.

**Symptom.** A shard aborted a wait as a deadlock's victim, and then queued another request of the same transaction. The transaction did not commit.

**Cause.** A second resume omits the call that the first resume's node is running. The new owner learns only of the first node's calls, so it does not claim the shard of that wait.
The abort is reported to the replaced owner, whose release makes the shard forget the victim. The new owner's request then looks like a first one.
The Go client always repeats its call, so only other gRPC clients can cause this.

**Fix.** A shard refuses a resumed owner's first request as `LOCK_LOST` if it has aborted that transaction. It already kept that fact to answer failure queries, so this costs nothing.
The revocation or the intent would not do, because transactions that can still commit have those too.

**What remains.** The new owner can still wait once on another shard, or on a leader that has started from a checkpoint, which omits that fact. It cannot commit.
Its request can be on its way before the abort, so only a claim on the omitted call's shard would prevent that; see [the omitted call's rows](victim-with-an-omitted-call.md).

**Tests.** `TestVictimOfAnOmittedCallDoesNotWaitAgain`, and the expected failure `TestVictimOfAnOmittedCallDoesNotWaitOnAnotherShard`.
