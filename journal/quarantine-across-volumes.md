# A node with `raft/` or `rows/` on its own volume could not start after damage

**Found by** an independent model tester of the operator's tools. Each start exited with `invalid cross-device link` or `device or resource busy`.

**Cause.** The quarantine renamed segments, or `rows/` itself, into the data directory. A rename cannot leave a volume or move a mount point, and it moves only the link if `rows/` is one.

**Fix.** The files move, not their directory, and on `EXDEV` they go to `quarantine/` inside that directory. Manifests move first and tables last,
so a store that is partly moved is refused again. The check of permissions skips `lost+found`, which only root can read.

**Tests.** `TestDamagedRowStoreIsQuarantinedOnItsOwnVolume`, `TestInterruptedQuarantineRemovesNoFile`.
