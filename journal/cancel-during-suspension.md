# A suspension was taken for the confirmation of a cancel

**Found by** an independent model tester of the clients' fixes.

**Symptom.** A pipelined call was canceled while it left a draining node. It returned a plain `ErrCanceled`, and another transaction then became the victim of a cycle with its wait.

**Cause.** The reply to `SUSPEND` crossed the cancel. It leaves the wait queued, but both APIs took it as the cancel's answer.

**Fix.** That error also matches `ErrCancelUnconfirmed`, like every cancel without an answer. A suspended call has had its one reply, so the protocol has no confirmation to wait for.

**Cost.** None.

**Tests.** `TestSuspensionDoesNotConfirmACancel`.
