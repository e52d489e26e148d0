# `append` to a row of an `AsyncTxn` corrupted other rows

- **Found by** an independent model tester of the clients.
- **Symptom.** A handler committed `append(row.Value, suffix...)`. The second row was stored with the first one's suffix over its start. With 200 transactions, `Pipeline.deliverReplies` panicked.
- **Cause.** Values were slices of the pipeline's inbox, with a capacity that reached over the later rows and replies.
- **Fix.** `Pipeline.decodeReply` copies each value. Clipping the capacity would not do: `Row` says that the caller owns `Value`, and later replies overwrite the inbox.
- **Other buffers,** checked by reading. `Txn`, `CommitSteps`, `ConditionError` and `Snapshot.GetMany` return copies. Scans return clipped slices of a page that is never reused. `Put`, `AsyncTxn`'s calls, `Restore` and `SetAddresses` copy or encode their arguments before they return. Package `deadlock` was not checked.
- **Cost.** One allocation and copy for each value that an `AsyncTxn` reads. Not measured.
- **Test.** `TestAsyncHandlerOwnsItsValues`.
