# Unknown outcomes after an upgrade with a lagging node

**Found by** an independent tester of upgrades: after an upgrade from the first release, lookups of earlier transactions were `UNKNOWN` if a node had needed replica copies.

**Cause.** A checkpoint of that release has no epoch. The flag that tells it from a new shard was not saved again, so a copy took its first `Open` for the start of the history.

**Fix.** Until the shard has an epoch, its saved state starts with the first release's retention command. That costs nothing. A floor that an earlier upgrade has set stays, and stops mattering after `limits.outcome_retention`.

**Test.** `TestCopyOfAFirstReleaseStateGetsNoOutcomeFloor`.
