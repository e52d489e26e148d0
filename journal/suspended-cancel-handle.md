# The cancel of a suspended call left its handle in the session

**Found by** an independent model tester, on a gRPC stream that sent `COMMIT_STEPS`, `SUSPEND` and `CANCEL` while the call waited for a row. With `max_open_transactions: 40`, the stream got only `OVERLOADED` after 39 such calls.

**Cause.** The cancel only starts the withdrawal of a wait, and left the removal of the handle to the call's reply. A suspended call has had its reply.

**Fix.** The cancel of a suspended call removes the handle at once. It has no cost.

**Test.** `TestCancelOfASuspendedWaitFreesItsHandle`.
