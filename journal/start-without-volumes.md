# A start without volumes served an empty store

**Found by** an independent model tester who followed the documents' own caveats.

**Symptom.** All nodes started with empty data directories and a read-only or new configuration directory. `cluster wait` and `status`
passed, existing rows read as absent, and 20 confirmed commits vanished when the volumes returned.

**Cause.** The absence of evidence counted as a first start. No evidence can be complete, because all of it can be on the missing volumes.

**Fix.** A group proposes a history only after `Host.CreateShard`, which only `cluster create` calls. The command needs an answer from every node, and
leaves out each shard that any of them knows. The permission lives in the memory of one replica, so no start can inherit it. That also closes
the twin: a shard whose replicas and eight observers were all wiped in a larger cluster.

**Rejected on paper.** A flag of `edgechase node` stays in the unit file. A command that succeeds on an existing cluster ends up in
deployment scripts, so this one fails there. `cluster up` could create whenever its node directories are missing, which is the same bug; it creates only with a new `cluster.yaml`.

**Cost.** One more step in a first deployment.

**Tests.** `TestStartWithoutDisksCreatesNoShard`, `TestNodesWithoutVolumesServeNothing`.
