# The TypeScript client replaced bytes that are not UTF-8

**Found by** an independent model tester of the clients.

**Symptom.** A transaction that appended to a Latin-1 value committed U+FFFD in place of one of its bytes. Keys that differ in a lone surrogate named one row.

**Cause.** `Buffer` substitutes in both directions without an error.

**Fix.** text.ts checks each conversion, and throws a `TypeError` that names the key.

**Cost.** The example cannot read such rows.

**Tests.** "bytes and strings are never replaced" in session.test.ts.
