# Replicas could disagree about a cancel

**Found by** a developer who ran the simulator with a set of 8 restrictions.

**Symptom.** A cancel races with a resume. One replica ignores the cancel, and another applies it, so the resumed transaction ends after a failover.

**Cause.** The leader proposed the cancel behind the new owner, and each replica compared the owners when it applied the command. It read only memory, and replicas archive at their own times.

**Fix.** The leader waits for a proposed later owner, and then proposes no cancel. The comparison remains for older logs.

**Cost.** One more Raft entry for a cancel that races with a resume.

**Test.** `TestCancelOfAReplacedOwnerHasNoEffectOnAReplicaThatHasArchivedTheOwner`.
