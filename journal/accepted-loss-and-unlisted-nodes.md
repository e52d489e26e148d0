# An accepted loss did not wait for an unlisted node

**Found by** an independent model tester of the recovery overrides.

**Symptom.** A shard had moved to node 4, and its first three nodes returned with older directories. With `--unsafe-accept-data-loss` they served at once, without the commits of node 4, which started 3 s later.

**Cause.** If one of the known voters had entries, only they were asked. A forced quorum and a lost voter already made a replica ask all nodes; this flag did not.

**Fix.** It does now.

**Cost.** The operator must start or list every node.

**Test.** `TestAcceptedRollbackAwaitsAnUnlistedNode`.

The same tester found [replicas that rejoin with an old log](replicas-after-an-override.md).
