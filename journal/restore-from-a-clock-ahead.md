# A restored cluster denied a commit that its copy had

**Found by** a model reader of the documents, as a caveat of the backup manual.

**Symptom.** A lookup of a source's transaction answered "not committed" if its timestamp was later than the end of the restore.

**Cause.** Only the timestamp told the source's transactions from the target's.

**Fix.** That of [foreign-history-lookups.md](foreign-history-lookups.md): only a transaction's own history may deny it, so the copy needs no timestamp. Its remainder, a collision of run numbers, applies here too.

**Test.** `TestRestoredClusterDoesNotDenyACommitWithALaterTimestamp`.
