# An override acted again at every start

**Found by** an independent model tester of the operator's tools. The former member below was a lead from reading the code.

**Symptom.** After a finished forced-quorum recovery, the survivor crashed with its flags still set. It forced a quorum from its stale log, the
healthy majority deleted its replicas, and about 300 acknowledged commits were undone.

**Cause.** The flags described an incident, but applied to every start, and to every replica for the life of the process.

**Fix.** A node durably records its flags before it uses them, and uses only those that its previous start did not have. A replica drops them once it has recovered, and
later replicas get none. For a directory that was rolled back to before the incident, a listed node that answers is not treated as lost.

**Rejected on paper.** Recording only that a flag was used fails for `--unsafe-accept-data-loss`: the record is lost with the volume, and the remaining flag then starts an empty history.
A missing record therefore disables the flags.

**Twins.** A former member that had missed its removal forced a second group beside the real survivor's; all unlisted nodes are now its witnesses.
A forced membership could also have a lower index than one that the survivor knew only from a report, and was then ignored; memberships are now ordered by term first.

**Cost.** A second use of a flag takes two restarts. An override waits 0.5 s, and a forced quorum needs every unlisted node.

**Tests.** `TestRemainingFlagsDoNotForceAQuorumAgain`, `TestOverrideActsOnlyInTheStartThatAddsIt`, and `override_test.go` of replication.
