# What a hidden pause, clock drift or a false sync can break

**Found by** argument: the Clock rate and Syncs assumptions of the guarantees. Neither fault was produced on real processes.

## Closed: stale reads that commit

**Symptom.** A leader whose clock hides a pause still trusts its lease after a successor has committed. It could vote for a transaction that had only read there,
validate a failed condition, or open a snapshot, all from stale rows. None of these needs a Raft entry, so Raft did not stop it.

**Fix.** Each now waits until a quorum has answered a heartbeat that was sent after the request. Commits, prepares and lookups already needed an entry. So no commit or snapshot depends on a clock's rate.

**Failed attempt.** Heartbeats to both followers cost simulated leaders that were limited by packets 8% of their rate. They now go to the fastest.

**Cost.** One or two round trips to a follower, without a sync, for each read-only vote and each snapshot that needs no entry. A shard has one such round in flight.

**Tests.** `TestReadsAreConfirmedOnlyAfterTheLeadership`, `TestLeadershipIsConfirmedByAQuorumAndNotByTheLease`. The Spin models and the simulator have no hidden pause.

## No fix exists

| Effect | Why |
|---|---|
| Two holders of one lock | A pause can fall between any confirmation and the grant's use. A new leader must either wait for the silent holder forever, or grant again. The stale holder cannot commit. |
| A false victim | The members' timeouts and cancels must take effect while a resolver is silent, so its pins must expire. A resolver that is paused unnoticed after its last check then decides on a cycle that has ended. Only pins without expiry avoid that, and one dead resolver would then block its members forever. |
| Commits lost by a false `fdatasync` | If a majority loses power, no disk has the entry, and no call could have told. [Watermarks](rolled-back-majority.md) stop the shard if another node knows of the commit. |
