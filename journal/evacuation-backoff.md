# After three stalls, the client stayed on a paused node

**Found by** an independent model tester of the clients.

**Symptom.** Three short stalls of the client's links were followed by a node's pause. About half of 36 open transactions got `LOCK_LOST`.

**Cause.** The silence that starts an evacuation doubled each time without a bound, and reached 3 s. Shards expire a coordinator after 2 s.

**Fix.** It doubles once, to 0.75 s. That exceeds a round trip of 500 ms, and leaves time for the resumes.

**Cost.** Where nodes are repeatedly silent for over 0.75 s, transactions keep moving.

**Tests.** `TestRepeatedStallsDoNotDelayAnEvacuationUntilLocksExpire`.

## The next move took 0.75 s

The doubled silence applied to every node for 1.5 s, also if the first one had really failed. The client now pings the other nodes at an evacuation.
An answer within 125 ms rules out a slow network, and ends the backoff. `TestEvacuationBackoffEndsWithAFastAnswer` shows it; it was not timed on real processes.
