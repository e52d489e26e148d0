# A resume failed after a step of the wall clocks

**Found by** a review of the documented exceptions: a node refused a resume whose ID was over a minute ahead of its own clock, although it had only missed the cluster's step.

**Fix.** The shards judge instead, and ignore a claim from their future. One that knows the transaction answers, which advances the new node's clock.

**Cost.** The resume of an ID that no node has issued fails after `timers.coordinator`, and not at once.

**Tests.** `TestResumeSucceedsOnANodeThatHasMissedAClockStep`, `TestResumeOfAnIDThatStaysInTheFutureFails`, `TestClaimOfAnIDFromTheFutureIsNotRecorded`.
