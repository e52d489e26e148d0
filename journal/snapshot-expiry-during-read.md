# A snapshot expired while its read waited for a paused node

**Found by** two independent model testers, of the clients and of recorded histories.

**Symptom.** With one of three nodes paused, `Get` blocked for 10 s. A snapshot with an `IdleTimeout` of 3 s expired meanwhile.

**Cause.** An evacuation moved transactions, but left unary calls until the connection closed. Only the start of a read renewed the snapshot.

**Fix.** An evacuation cancels the connection's unary calls, which are repeated elsewhere. A pending read renews periodically. The timeout on the nodes has 2 s more, because the renewals themselves wait for the evacuation and the election.

**Cost.** An idle snapshot lasts 2 s longer.

**Tests.** `TestSnapshotCallsLeaveAPausedNode`, `TestPendingReadRenewsItsSnapshot`.
