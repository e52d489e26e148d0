# An empty directory stayed bound to the first history that it heard

**Found by** a review of [history identity](history-identity.md), and reproduced in the replication tests.

**Symptom.** An emptied node first heard a peer that had the wrong volume. After that peer had its own again, the shard stayed in conflict until the emptied node was restarted.

**Cause.** The first peer with data bound the whole node to its history, although the node had taken nothing from it.

**Fix.** A replica without data binds its node only when it joins its group. Until then it changes to another history once the first has been silent for 3 s.

**Failed attempt.** Changing at once made two peers pull the replica back and forth, and each change sent more queries.

**A foreign membership.** If the foreign shard had moved, its membership still bound the node, also across restarts. A membership without entries now binds nothing, and yields to another cluster's entries in the same way.
Peers see the same claim as before, so the membership still keeps them from starting empty. It does bind at a start with `--unsafe-accept-data-loss`, because all shards that then start empty must share a cluster.
Keeping it only in memory was rejected on paper: after a restart beside a dead former member, nobody would know where the shard belongs.

**Limit.** A node that has routed to a serving history keeps that history. Restart it with an empty directory.

**Tests.** `TestEmptyDiskIsNotBoundByTheFirstHistoryThatItHears`, `TestEmptyDiskIsNotBoundByTheMembershipOfAnotherHistory`.
