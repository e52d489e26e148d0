# An immediate restart ended transactions that were being resumed

**Found by** an independent model tester of recorded histories. A coordinator was killed and started again at once, and 45 to 50 of 60 waiting pipelined calls got `LOCK_LOST`.

**Cause.** The resume waited for an election on its primary. Meanwhile the other shards asked the new process about the old one's transactions, and it reported them as ended. The restart thus cut `timers.coordinator` to at most 500 ms.

**Fix.** For `timers.coordinator`, a restarted coordinator's answer ends only its predecessor's waits. The shards expire the locks as if the node were still down. A lookup still ends them at once, and so does a fence, because its transaction may be a victim whose release was lost.

**Failed attempt.** With plain silence, a simulated cycle through such a wait lasted over 2 s after the restart.

**Cost.** Locks that nobody resumes stay for `timers.coordinator` after a quick restart too.

**Test.** `TestLocksOutlastAnImmediateRestartOfTheirCoordinator`.
