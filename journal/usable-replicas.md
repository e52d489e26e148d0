# `check-stop` approved a stop that halted every shard

**Found by** an independent model tester of the operator's tools.

**Symptom.** With one of three disks full, or one node still copying its replicas, `check-stop` approved another node's stop, and no shard then served. `/readyz` of the full node was 200.

**Cause.** Each check had its own rule. That of `check-stop` counted every voter that answered heartbeats, and `/readyz` looked only at recovery.

**Fix.** `ReplicaStatus.IsUsable` is the rule of `status`, `check-stop`, `cluster wait`, `/readyz` and the degraded-shards metric. The leader's heartbeat also names a voter that lags for 1 s or is damaged, which corrects the critical-replicas metric and the drain's warning. `check-stop` asks all nodes, because one node knows neither its peers' disks nor, during an election, their absence.

**Cost.** `check-stop` needs a current node list and the other voters' admin ports, and waits 0.5 s for a silent node. A lagging or damaged node is not ready.

**An idle node.** Its disk counted as full only after a write had failed, so all checks still passed. Each status query now asks the file system for free blocks and inodes, and `status` lists critical nodes by the rule of `check-stop`. An exhausted user quota shows only at the first write: a probe write in each query would hang on a frozen disk. `TestExhaustedQuotaOfAnIdleNodeIsReported`, which simulates the quota, is expected to fail.

**Tests.** `TestFullVolumeOfAnIdleNodeIsReported`, `TestNodesAreCriticalBesideAFullDiskThatNoLeaderHasNoticed`, `TestReplicasAreCriticalWhileAnotherVoterAnswersButCannotAcknowledge`, `TestStopIsRefusedBesideAnUnusableReplicaThatNoLeaderHasReported`, `TestNodeIsReadyOnlyWithUsableVoters`.
