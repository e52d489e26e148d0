# A replica that cannot checkpoint retains the node's log

**Problem.** Segments are released oldest first. A replica without rows, one that waits for a dead witness, or one with an uncommitted
entry and no quorum never truncates, so the other shards' entries fill the disk.

| Option | Verdict |
|---|---|
| Drop its entries | Loses commits that a restored table or a returning node needs. |
| Release segments in the middle | Changes the format: a missing segment is how damage is found. |
| The log's writer copies the entries | Reads old segments on the commit path. |
| The replica appends its entries again from memory | Built. One append is atomic, so a crash loses nothing. |

Five nodes, 20 shards, a 16 MiB limit, node 5 dead and node 1 restarted, one run each. `raft/` of nodes 1 to 4, in MiB:

| Version | Sizes |
|---|---|
| Before | 94, 175, 201, 176 |
| Only recovering replicas and those without rows (the first guess) | 29, 166, 198, 169 |
| Also uncommitted entries | 20, 22, 26, 25 |

**Remaining.** Entries that are only on disk still retain the log: those that do not continue the checkpoint, and those that a replica
without rows has dropped from memory.
