# A starved leader lost its lock table after another node's crash

**Found by** `verify`, in one of four two-minute soaks with `FAULTS=kill,slow-nodes` (seed 9502). Node 4's CPU was starved, and node 1 was killed 1.6 s later.
After another 0.9 s, node 4 lost a shard's lock table while that shard moved to node 3, and with it one transaction's locks. That violates P9, because slowness excuses nothing.

**Cause.** Not known. The holder had just resumed on another node, and its claim reached the new leader 0.17 s before the loss. The run's event logs were not kept.

**Not fixed,** and no fix was tried. `TestTransactionsSurviveACrashBesideAStarvedLeader` is an expected failure with the same two faults. It ends a few more transactions than the crash alone, but for another reason: in eight seeds, with the crash 1.1 to 1.8 s after the starvation, no running leader lost its table.
Five of them ended two to four transactions within about a second of the crash. Four of those 14 had read a lost staged commit, and the others were not traced.
