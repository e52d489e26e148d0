# A lock conflict named a row that nobody had locked

**Found by** an independent model tester of client histories.

**Symptom.** A call for two keys of one shard reached its lock timeout while the second had a value that was not yet durable. The error named the first key, with the second's writer.

**Cause.** The reply carried the holder but no key. The coordinator assumed that only a request's first key can wait.

**Fix.** `LockReply` carries the key. The shard keeps it while it may repeat the reply, also through a handover.

**Cost.** One byte per lock reply, and a new peer protocol.

**Test.** `TestConflictWithAProvisionalValueNamesItsRow`.
