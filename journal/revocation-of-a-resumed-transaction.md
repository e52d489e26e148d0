# A resumed transaction stayed revoked

**Found by** an independent model tester of recorded histories, also with the Go client. One failover ended 4 of 7 transactions whose resume had succeeded seconds earlier.

**Cause.** The old node's release arrived while the claim was being replicated. The shard skipped the release, but had already proposed its revocation.

**Fix.** A revocation waits for a proposed later owner, and follows only if the claim has not taken the locks over.

**Cost.** One more Raft round for such a release.

**Tests.** `TestReleaseDuringAClaimDoesNotRevokeTheResumedTransaction`, `TestReleaseDuringARefusedClaimEndsTheLocks`.
