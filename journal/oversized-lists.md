# Calls with millions of elements were decoded before they were refused

- **Found by** an independent model tester of the server.
- **Symptom.** 16 calls of 16 MiB, each with 3.3 million one-byte writes, took a node to 4 GiB. Pipelined ones were accepted, and kept that memory while they waited.
- **Cause.** A decoded element is up to 60 times its encoding, and counts were checked after decoding. A pipelined call checked its writes only after its last lock. `GetRows` and the first request of `SendBulkCalls` had the first defect too.
- **Fix.** The gateway truncates each list to one element over its limit before it decodes, so the usual refusal follows, for that transaction only. The coordinator checks counts, and the writes of a pipelined call, before it copies anything. The first bulk request is refused at its first call.
- **Rejected.** Ending the stream would end the client's other transactions.
- **Cost.** One more pass over calls above 20 KB. The errors no longer name the exact count.
- **Tests.** `TestOversizedListsOfACallAreNotDecoded`, `TestOversizedKeysOfGetRowsAreNotDecoded`, `TestCallsOfTheFirstBulkRequestAreNotDecoded`, `TestPipelinedCallWithExcessWritesIsRefusedBeforeItLocks`.

## A later field was not truncated

- **Found by** an independent model tester of the clients. Sixteen calls with 5 million empty `previous_txn_ids` each took a node to 6 GiB.
- **Cause.** The gateway had a list of field numbers, and that field was added later.
- **Fix.** It truncates every repeated field in the descriptor of a call or a unary request.
- **Test.** `TestEveryListOfEveryRequestIsTruncated`, which also fails for a future list inside a nested message.
