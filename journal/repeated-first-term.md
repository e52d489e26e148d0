# Two wipes before a shard's first commit repeated a term

**Found by** the Spin model of the recovery. It was not seen on real processes, where both wipes must fall within a second of the creation.

**Symptom.** The first leader and its voter lost their disks. The third replica had not heard of their term, and elected a leader in it again. It could still accept a delayed append of the first leader.

**Cause.** A replica revokes its own earlier messages before it joins. The emptied voter could join while the emptied leader had not yet reached the third replica.

**Fix.** While either of two voters has lost its log, each starts its second round of queries only after the other has finished its first. The term may still repeat, but nothing of its first leader then remains.

**Failed attempt.** Waiting only before the join was not enough in Spin: the append could arrive after the third replica's report, and before the revocation.

**Cost.** An emptied or new replica can join 100 ms later. A cut link between two other voters delays it if one of them has restarted too.

**Tests.** `TestEmptiedReplicaWaitsUntilEarlierIncarnationsAreRevoked`, and `EARLY_WIPES` in `spec/recovery.pml`.
