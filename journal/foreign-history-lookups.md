# Another history denied a commit, and took over volumes without replicas

**Found by** two independent model testers, one of the documents' caveats and one of the operator's tools.

**Symptoms.** Back on its original volumes, a cluster told a new client that the commits of a later, second history were not committed.
And if volumes without replicas returned first, the second history rebuilt its shards on them, and outlived the original.

**Causes.** A transaction ID names no history, and a history only knew that it had begun after a transaction, not that it had been down.
A node without replicas stored no history at all.

**Fix.** All loops of a node share one incarnation, which every ID contains. Nodes pass the runs of their history to their observers, and store them with the history in
`history.json`. `GetOutcome` gives a negative answer only for a known run. A node stores a history once some node is active in it, and a suspended node declines a rebuild.

**Rejected on paper.** A longer ID breaks released clients, which parse and build IDs. Deriving the incarnation from the history weakens the detection of restarts.
Asking the transaction's own node fails in the main case, its death.

**Cost.** A transaction whose node lost its disk within about 0.1 s of joining is unknown instead of not committed.

**No complete fix exists** with the released ID. Two histories that never meet can draw the same 15 bits, and then issue equal IDs, so no rule can deny one's transaction and not the other's.
Comparing the ID's time with a run's interval would lower the chance at most 32-fold, and turn true denials into unknown outcomes after a clock step. `TestRunOfAnotherHistoryWithTheSameNumberIsUnknown` is the expected failure.

**Tests.** `TestOlderHistoryDoesNotDenyACommitToItsClient`, `TestVolumeWithoutReplicasKeepsItsHistory`, and those of package `nodehistory`.
