# The TypeScript client ignored a drain

**Found by** an independent model reader of the code.

**Symptom.** It kept beginning transactions on a node that was about to stop, and that waits for its open transactions.

**Cause.** It did not read `SessionResponse.draining`.

**Fix.** A drain sets `session.failure`, the signal to open another session. New transactions get `UNAVAILABLE`, and open ones finish.

**Cost.** The session refuses new transactions from the start of a drain, not from its end.

**Tests.** "a draining node gets no new transaction, and the open ones finish" in session.test.ts.
