# An unrequested reply to RESUME

**Found by** an independent model tester of the server: a failing `RESUME` with `keys` got a reply.

**Cause.** Any keys or steps started a failure lookup, which always replies.

**Fix.** A resume ignores the fields that its operation does not use. That costs nothing.

**Test.** `TestFailedResumeOperationWithKeysHasNoReply`.
