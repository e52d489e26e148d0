# Values with the value-file marker changed in an upgrade

**Found by** an independent model tester of upgrades. A value of the first two releases that starts with the marker lost 9 bytes, or read as damage on all replicas.

**Cause.** The third release interpreted the marker in all stored values, and did not escape the existing ones.

**Fix.** The first start converts each shard in one ingestion, to metadata version 2. In version 0 every value is plain. A version 1 shard whose history ID
shows that the third release created it needs nothing. In any other, a pointer is real only if its block has the row's key. A value of under 137 bytes that
starts with the marker, 0 and the marker has two readings: the node names these keys and refuses to start until `rows/ENCODINGS` decides each.
A damaged replica stays unconverted until its repair, and fails the read of an escaped value.

**Second attempt.** The message first told the operator to choose by the release that had written the row. An independent model tester of upgrades showed that this corrupts
rows that the third release had replayed from the Raft log, and thus escaped. It now shows both values, and the operator chooses the one that the application wrote.

**Cost.** The first start reads all rows of the shards that the first two releases created. A misread value that the third release has copied or written back cannot be recognized.

**Tests.** Those of `rowstore/conversion_test.go`.
