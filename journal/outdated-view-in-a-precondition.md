# A precondition was refused on an outdated view

**Found by** an independent model tester, as a lead. Right after a node's SIGSTOP, `cluster drain` of that node refused after 10 s with "shards have no leader", although the elections took about 1 s.
`cluster add-node` did the same, and `remove-node` and `rebalance` share the code.

**Cause.** Each view waits 5 s for the silent node. The first had the other nodes' answers from before the elections, and the limit of 10 s interrupted the second just before its end.

**Fix.** The view that is being fetched at that limit is completed and checked. The fail-fast client was rejected: it would take a node that is slow for 500 ms as stopped, in the view from which moves are planned.

**Cost.** A refusal can come up to 5 s later. Each later step of the command still waits 5 s for the silent node.

**Test.** `TestPreconditionUsesAViewFromAfterTheElections`, on real processes.
