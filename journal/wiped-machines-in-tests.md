# A test fixture deleted the files of running nodes

**Found by** a developer, as one failure of `internal/operator/placement` on loaded cores, whose message was lost.

**Symptom.** With 16 copies of `TestVoterThatReturnsAfterAnEmptyRestartBesideAFormerMemberIsStopped` on two cores, one failed with `unlinkat created_shards: directory not empty`.

**Cause.** The nodes of a test share one `created_shards/`, and `wipeMachines` removed all of it. A running node writes its watermarks there every 2 s, and could create a file between the last listing and the removal of the directory.

**Fix.** `wipeMachines` deletes only the files of the nodes that it has killed, and requires that each has some. The product and the tests' checks are unchanged.
