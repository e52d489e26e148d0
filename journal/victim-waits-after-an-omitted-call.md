# A victim waits again after a resume that omits its call

**Found by** the simulator's random mismatched resumes, in 1 of 400 seeds. It is still open: `TestVictimOfAnOmittedCallDoesNotWaitAgain` is an expected failure.

**Symptom.** A shard aborted a wait as a deadlock's victim, and then queued another request of the same transaction. The transaction did not commit.

**Cause.** A second resume omits the call that the first resume's node is running. The new owner learns only of the first node's calls, so it does not claim the shard of that wait.
The abort is reported to the replaced owner, whose release makes the shard forget the victim. The new owner's request then looks like a first one.
The Go client always repeats its call, so only other gRPC clients can cause this.

**Attempts.** None yet.
