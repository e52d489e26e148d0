# An immediate restart ended transactions that were being resumed

**Found by** an independent model tester of recorded histories. A coordinator was killed and started again at once, and 45 to 50 of 60 waiting pipelined calls got `LOCK_LOST`.

**Cause.** The resume waited for an election on its primary. Meanwhile the other shards asked the new process about the old one's transactions, and it reported them as ended. The restart thus cut `timers.coordinator` to at most 500 ms.

**Fix.** For `timers.coordinator`, a restarted coordinator's answer ends only its predecessor's waits. The shards expire the locks as if the node were still down. A lookup still ends them at once, and so does a fence, because its transaction may be a victim whose release was lost.

**Failed attempt.** With plain silence, a simulated cycle through such a wait lasted over 2 s after the restart.

**Cost.** Locks that nobody resumes stay for `timers.coordinator` after a quick restart too.

**A later correction.** That time first began with a shard's first query, the locks stayed until the next sweep, and a blocker of an earlier incarnation always counted as open.
So they lasted up to 3 s, and the simulator found no-wait calls that conflicted with an ended transaction over 2 s after the restart. The time now runs from the start of the process,
and at its end the coordinator answers each shard's last query again. Fixing only the answer about a blocker would not suffice, because a no-wait call waits just 260 ms for a release.
The cost: after a stop of all nodes, the election counts toward that time, so a client has less of it to resume a prepared commit.

**Tests.** `TestLocksOutlastAnImmediateRestartOfTheirCoordinator` and `TestLocksOfARestartedCoordinatorEndAtItsTimeout`.
