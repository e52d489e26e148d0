# The TypeScript example reported a hidden idle timeout as a retryable fault

**Found by** a model's review of whether the example needs `previous_txn_ids` ([a fault hid a cancel](cancel-hidden-by-a-fault.md)).

**It does not need them.** It never resumes, so only its one node can confirm a cancel, and that node then replies `CANCELED`. A reply is lost only with the stream, after which `runTransaction` does not retry.
An application that repeats the work on a new `Session` has no such protection, and the example's README says so.

**The bug.** A call that followed the idle timeout and met a fault threw `UNAVAILABLE` or `LOCK_LOST`, which invites the retry that docs/api.md forbids.

**Fix.** The example measures the idle time, as the Go client does, and throws `CANCELED`.

**Tests.** In examples/nodejs/src/session.test.ts: "a fault after the idle timeout is a cancel", and "an attempt that has lost its stream is not retried", which passed before too.
