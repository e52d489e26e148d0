# A flag that remained from an earlier incident could act again

**Found by** a review of [the first fix](repeated-overrides.md), from the code.

**Symptom.** A node had once started on its bare mount point. After a later incident, `--unsafe-accept-data-loss` stayed set, and the next start without the volume
used it again. Adding a node to `--unsafe-lost-nodes` also renewed a remaining `--unsafe-force-quorum`.

**Cause.** The only record of the previous start was in the data directory, which is what such a fault replaces. The list and the force flag were compared as one.

**Fix.** A second record lies beside `cluster.yaml`, and a flag must be absent from both. That directory may be read-only, so the first record also expires an hour after the node last ran on it.
Each flag is compared alone.

**Rejected on paper.** A flag that takes a token of its incident needs no record, but breaks every runbook.

**Read-only configuration directory.** Without the second record, a flag still acted twice within an hour of a directory's last use. No record can prevent that: the directory and the flags
are the same whether the operator has just added a flag or has left it. The operator must now create `allow_override` in that directory, and the start deletes it. This changes the runbook only for such deployments.
Test: `TestFlagNeedsAPermitWithAReadOnlyConfigurationDirectory`.

**A read-only copy that has a flag.** A model's review found that a directory which became read-only after an incident blocked that flag for good, because no start could clear the copy.
With `allow_override`, a copy that cannot be written is now ignored, like one that does not exist. Test: `TestPermitOverridesAReadOnlyCopyOfTheRecord`.

**Cost.** A node that was down for an hour must start once without the flag. One small write every 5 minutes.

**Tests.** `TestRemainingFlagDoesNotActInAnotherDirectory`, `TestFlagActsOnlyInARecentlyUsedDirectory`, `TestOverrideActsOnlyInTheStartThatAddsIt`.
