# One field that cannot be encoded ended the TypeScript session

**Found by** an independent model tester of the clients.

**Symptom.** A negative `timeoutUs`, or a `priority` of 2.5, ended all transactions of the session.

**Cause.** The transport encoded the shared batch, and its exception aborted the stream.

**Fix.** `runCall` encodes each call first. After a failure it rolls that transaction back, and answers `INVALID_ARGUMENT`.

**Cost.** Each call is encoded twice.

**Tests.** "a call that cannot be sent ends only its transaction, and releases its locks" in transaction.test.ts.
