# A failed read of the archive left a request unanswered

**Found by** an independent model tester who read the code. It was reproduced in a unit test only.

**Symptom.** A lock call or a commit of an old transaction never returns, if its shard's records are damaged and no intact replica can take over.

**Cause.** A failed read dropped the messages that waited for it. Coordinators repeat lock and commit requests only to another leader.

**Fix.** Such a lock request gets `UNAVAILABLE`, and such a commit `UNKNOWN`: at once without an intact follower, and otherwise after `timers.unavailable` without a handover.

**Cost.** None.

**Test.** `TestRequestsAreAnsweredIfTheArchiveCannotBeRead`.
