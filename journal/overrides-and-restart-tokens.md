# A restart token let an override skip its witnesses

**Found** as a lead from reading the code, and reproduced in the package's simulation.

**Symptom.** A shard had four voters, as during a move. One stopped cleanly, and started with `--unsafe-force-quorum` and two others listed. It forced a quorum as soon as the
token's holder had answered. It awaited neither the unlisted nodes, nor the listed ones for 0.5 s, nor the holder's adoption of its branch. If the listed nodes still ran, they were a second group with the holder.
`--unsafe-accept-data-loss` skipped unlisted nodes too, for which no loss was found.

**Cause.** A matching token completed every round of queries. It proves that the replica's own log is intact, but not that the log is the best one, or that the other voters are gone.

**Fix.** Like the [learner's shortcut](stale-learner.md), the token does not apply if a flag may undo commits.

**Cost.** With such a flag, a node that stopped cleanly waits for every unlisted node, as after a crash.

**Tests.** `override_token_test.go`. The Spin models of tokens and of overrides are separate, and unchanged.
