# Cycles that span the move of a slow leader beside a dead replica

**Open.** Found by the simulator: `TestSlowLeaderMovesBesideADeadReplica` failed for about one timing in ten, so any change of a message's size could fail it.

**Cause.** With one replica dead, every quorum includes the slow node. In a traced cycle of 2.5 s, at a round trip of 300 ms, the move took 1.0 s, the probe through the slow
coordinator 0.3 s, and the victim's intent 0.5 s. Two of twelve seeds have a cycle of over 2 s. The test counted the spanning cycles that ended after 3 s among the cycles after the move.

**Tried.** Only the trace was read. It shows no wait that does not involve the slow node.

**Test.** It requires the same limit of the cycles that close after the move. The old condition, and P3 for the cycles that span the move, are an expected failure in it.
