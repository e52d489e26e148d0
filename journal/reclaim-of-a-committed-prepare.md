# A resume reclaimed the locks of a committed prepare

**Found by** an independent model tester of recorded histories. A participant's leader failed after the prepare of a pipelined call. The client resumed with `RESUME`, sent the steps again, and both calls committed.

**Cause.** The new leader had recovered the prepare and committed it. Claims test only the tokens that earlier epochs have ended, so the locks looked lost.

**Fix.** A transaction that an epoch has recovered cannot reclaim in it.

**Twins.** The entry with a prepare's commit could lack its ended token: if a pin deferred the release, or if that command filled the entry. The next leader then restored the locks too. The token now ends first.

**Cost.** None.

**Tests.** `TestResumeRestoresNoLockOfARecoveredPrepareThatHasCommitted`, `TestResumeRestoresNoLockOfAPrepareWhoseCommitEndsAnEntry`, and `spec/mismatched_resumes.pml`. The case of a pin has none.
