# A pin that followed its unpin kept a victim's locks

**Found by** the simulator: `TestSlowNodeIsAvoided` with a 300 ms round trip failed P3 after an unrelated change had shifted its timing.

**Symptom.** A cycle was decided after 1.6 s, but its victim kept a lock for another 774 ms.

**Cause.** During a leader move, the pin request of an expired attempt was forwarded to the new leader after that attempt's unpin. Nobody ended that pin, and it deferred the release until it expired.

**Fix.** A resolver answers a late pin reply with another unpin. It does so only for attempts of its own lock table, because a deposed leader must not end the pins of its successor.
The model already lets any ended attempt be unpinned at any time.

**Cost.** One message per late pin reply.

**Test.** `TestPinRequestThatFollowsItsUnpinDoesNotDeferTheVictimsRelease`. `TestExpiryThatAPinDeferredSparesACommit` used such a pin in its set-up, and now withholds the reply to keep it.
