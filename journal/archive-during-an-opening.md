# Archiving during an opening ended old holders

**Found by** an independent model tester of the fix for [old transactions](old-transactions-and-failovers.md).

**Symptom.** After 64,036 idle timeouts on a shard, its leader is killed. About 1,000 to 1,400 of 3,000 older holders get `LOCK_LOST`.

**Cause.** Restored claims filled the set of restrictions, and archiving raised the floor above the remaining claims. Those started a read, and their rows went to waiters meanwhile.
A checkpoint during the opening had the same effect, and so had any archiving while a claim waited for a recovered prepare.

**Fix.** Nothing is archived during an opening. A blocked claim keeps an entry that marks it as loaded.

**Cost.** The set can exceed 65,536 entries by those of one opening.

**Tests.** `TestArchivingDuringAnOpeningDelaysNoClaim`, `TestArchivingDoesNotEndABlockedClaim`.
