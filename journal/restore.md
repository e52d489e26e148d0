# Restoring without transactions

Loading through transactions took 254 s for 100 million rows, wrote an event record per row, and showed clients a partial cluster.
A marker row would warn only the clients that read it. So each shard replicates a restore state, refuses lock requests while that is incomplete, and takes
rows as plain Raft entries. Ingesting table files on each replica might be faster still, but needs a second replication path; it was not tried.

With 10 million rows, five nodes and ten shared cores: restore 2.1 s, backup 3.4 to 3.8 s, import 7.0 s, export 7.5 s. No command used more than 191 MiB.
With 100 million rows on 32 cores, one run each: 13.1, 17.3, 65.9 and 75.8 s, and at most 268 MiB.

- Input is checked completely first. Finding a bad line during the load would leave a cluster that no input can finish.
- `import` converts its input to row files, partitioned by key hash. That parses once, works on a pipe, and finds repeated keys with 1/256 of the key hashes in memory per worker.
- Shard 0 changes phase first and ends last. Without that arbiter, two concurrent restores could each own some shards for good.
- The checksum is a sum, so it identifies the rows whatever their format, order or shard count.
