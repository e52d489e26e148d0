# Overrides let a former member replace a better copy

**Found by** an independent model tester of the operator's tools, in two forms.

| Symptom | Cause | Fix |
|---|---|---|
| With `--unsafe-lost-nodes` alone, a former member and an emptied voter served old rows | Only the skipped voter and a node outside the old membership knew of the move | Every unlisted node is a witness before any voter is skipped |
| A former member whose node list lacked the new member forced a quorum, and that member deleted its newer replica | A forced membership has a higher term, and so passed for a removal | A replica obeys no membership that contradicts its committed log. It reports a conflict, and if it is a declared survivor, it suspends the other group |

**Rejected on paper.** Letting the better copy win would undo what the other had acknowledged meanwhile. Both are kept, and the operator chooses.

**Twin.** A sole voter could not step down, so no conflict of histories ever suspended it.

**Limit.** A node cannot wait for one that it has never heard of, so the old copy serves until the better one starts. No fix exists: its files and its silent peers
equal those of a true last survivor, for which the flag is meant. `TestForcedQuorumWithAnOldNodeListServesNoOldRows` is the expected failure.

**Cost.** `--unsafe-lost-nodes` must list every node that is down.

**Tests.** `TestFormerMemberAndEmptyDiskFormNoGroupWithoutALostNode`, `TestForcedQuorumWithAnOldNodeListStopsBesideTheBetterCopy`.
