# A resume with another primary

**Found by** an independent model tester of the server. A commit that was resumed with reordered writes was acknowledged and half applied, and its log panicked the replicas at every start.

**Cause.** The resumed call chose the primary. A prepared shard accepted the new owner although the real primary had not excluded the old one, and obeyed its release. The decision then put `CommitPrepared` after `AbortPrepared`.

**Fix.** A claim names its primary, and a shard that is bound to another refuses it. A prepare votes only for its own writes, and obeys only its primary. The primary reports a commit only to its participants.
The same mistake had other paths: an owner restored from the log after a refused claim, the victim release of an earlier owner's wait, and two resumes with one generation.
A `CommitPrepared` without a prepare logs the transaction's ID as an error. Its writes are not recovered, because a replica with a checkpoint between the two commands lacks them.

**Failed attempt.** Participants also recorded commits, so that a reordered pipelined resume could not get `LOCK_LOST` after a commit. With that, one simulated link overload without resumes had two elections, whose cause is unknown. It is left out; [resume-denies-commit.md](resume-denies-commit.md) has the fix.

**Cost.** Two fields in a claim; a search of the commit records when a resumed transaction is absent from a shard; up to 65,536 remembered generations per loop. A resumed victim's prepare waits for its owner or its primary.

**Tests.** `mismatched_resumes_test.go` in `internal/engine/shard` and `internal/engine/coordinator`.
