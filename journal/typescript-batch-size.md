# A large batch ended the TypeScript session

**Found by** an independent model tester of the clients.

**Symptom.** 100 concurrent commits of 500 KB ended the stream, and with it unrelated transactions.

**Cause.** All calls of one event loop iteration shared one message, whose limit is 16 MiB.

**Fix.** A batch closes at 64 KiB. A single call over the limit ends only its transaction.

**Cost.** Each call is encoded twice.

**Tests.** "concurrent commits of over 16 MiB in total succeed" in transaction.test.ts.
