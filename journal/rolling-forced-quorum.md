# A rolling forced quorum forced none

**Found by** an independent model tester of earlier testers' leads.

**Symptom.** Two of four voters were lost, and the survivors restarted in turn with `--unsafe-force-quorum`. The second had a stalled disk, and lost unwritten entries at its restart. Its shards had no leader, and the flags were consumed.

**Cause.** A quorum is forced only at admission. The first survivor saw the better log of the second, and joined without forcing one. After its restart, the second saw the better log of the first.

**Fix.** A survivor without the best log is not admitted while the voters that can join are no quorum. Such a group cannot commit, so the wait costs nothing. Each later survey decides again.

**Limit.** The wait covers the committed membership. If only a pending one lacks a quorum, the best log may not contain it, and the survivors must join. The same loss of entries then needs the flags again.
The shard has no leader until then, and loses no commit. `TestForcedQuorumCoversAPendingPromotionAcrossARollingRestart` is the expected failure, and also checks that a second start with the flags ends it.

**Test.** `TestForcedQuorumFollowsTheBestLogAcrossARollingRestart`. The Spin model of overrides has no memberships, and is unchanged.
