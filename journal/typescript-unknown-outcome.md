# The TypeScript client did not name an unknown commit

**Found by** an independent model reader of the code.

**Symptom.** `runTransaction` threw `UNKNOWN` without a transaction ID, so the application could not resolve it.

**Cause.** The error had only the outcome.

**Fix.** The error has the ID and the first write's key, for `Session.lookUpOutcome`.

**Cost.** None.

**Tests.** "an unknown outcome names the commit, which can be looked up later" in session.test.ts.
