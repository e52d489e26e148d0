# Restore requests had no memory budget

- **Found by** an independent model tester of the server.
- **Symptom.** 600 concurrent `RestoreShard` calls of 3 MiB on one connection took a node past 2 GiB.
- **Cause.** Only `SnapshotService` was registered through the request budget.
- **Fix.** All unary methods are. A restore request also stays charged after its client cancels it, because the driver keeps its rows until the shard answers.
- **Cost.** A client with over 64 MiB of pending requests gets `RESOURCE_EXHAUSTED`, which the Go client retries.
- **Test.** `TestRestoreRequestsAreChargedUntilTheirShardAnswers`.
