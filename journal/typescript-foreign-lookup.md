# The TypeScript client let another cluster deny a commit

**Found by** an independent model tester of the clients.

**Symptom.** The reply to a commit was lost, and another cluster or history took over the address. The client threw `LOCK_LOST`, which allows a retry, for a transfer that had committed.

**Cause.** It sent no ping, and so had no `cluster_id` or `cluster_history` to compare with those of the lookup.

**Fix.** The session pings with each batch until a placement names a history. A lookup counts only with the same cluster ID, and a denial only with the same history.

**Cost.** A commit is unknown if its stream failed before any placement named a history.

**Tests.** "only the transaction's own cluster and history can deny its commit" in session.test.ts.
