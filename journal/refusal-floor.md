# One client's lookups ended the commits of others

**Found by** an independent tester who followed leads from the code: 66,000 lookups ended every open pipelined transaction. As many resumes with future IDs also ended new ones, for 54 s.

**Cause.** A full set of refusals was replaced by a floor, which refused every lower ID. So did a refusal after 24 hours.

**Fix.** Refusals move to [system records](old-transactions-and-failovers.md), which a commit below the highest such ID reads first. They are never deleted, because any floor ends some slow transaction.

**Cost.** About 30 bytes of disk on each replica of each shard that a lookup or a resumed pipelined call reaches, for good. `TestRefusalsOfLookupsLeaveTheDiskWithinAYear` is expected to fail.

**Tests.** `TestPipelinedCommitSucceedsAfterManyUnrelatedLookups`, `TestResumesOfFutureIDsEndNoOtherTransaction`, `TestArchivedRefusalExcludesTheCommit`.
