# The causes of past waits

## Problem

After an incident, nobody could tell which code had caused the waits. Shards knew only a 16-bit hash of the class, and `locks top` showed only the present.

## The class on the shard

| Option | Verdict |
|---|---|
| Resolve the hash when reporting | 256 classes collide with a probability of 40%, admission merges classes, and certificates outlive the nodes' tables. |
| Ask the coordinator at each wait | A further message per wait, and another for the holder, whose class is the one that an operator needs. |
| Send the name in a transaction's first request to a shard | Chosen. A direct-mapped cache saves the allocation. |

## Where past waits are kept

| Option | Verdict |
|---|---|
| Read the event logs | They have every wait, but at peak a node writes gigabytes in minutes, and deletes them as fast. A query would compete with the incident's recovery. |
| Replicate sums | A Raft entry per interval and shard, for data that may be lost. |
| Sums in each loop's memory | Chosen. A restart loses that node's share, and the report says so. |

Buckets widen with age, so that 48 hours take under 300. A bucket is trimmed to its 64 largest causes after each merge. Keeping the first 64 instead would hide a cause that began late in an hour.

A row that is just being passed on has no holder. In a first run of `gollard`, 64 of 2,416 waits were therefore attributed to no class. They now count for the head of the queue.

## `--label`

`deadlocks` matched exactly, `txn list` by substring, and the status page by substring unless the text was quoted. All now follow the status page, because
labels usually contain an ID, so an exact label is rarely known. Scripts that need the exact match must add quotes.
