# Victims that waited for a stopped shard delayed other cycles

**Found by** an independent model tester of the core.

**Symptom.** 15,000 victims could not be fenced, because each held a row on a stopped shard. Unrelated cycles of two upgraders on their resolver then took 2.2 to 2.5 s, for as long as the shard was down.

**Cause.** A resolver had one first-in, first-out backlog, and the blocked victims rejoined it after each expiry.

**Fix.** Victims whose fences have timed out have a backlog of their own. The two take turns. That alone left delays of 3 to 5 s during the first attempts,
so the upgraders of a lock with few waiters now bypass the backlog, up to 32 attempts at a time.

**Test.** `TestVictimsWithoutAFenceDelayNoOtherCycle`.
