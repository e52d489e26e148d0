# Credits for scans, restores and replica copies

## The problem

Bulk transfers had limits of their own, none of which followed a link or a disk: 1 MiB chunks of a replica copy, a refusal of restored rows
above 8 MiB per shard, and four scan pages of 256 KiB. Measured beside `gollard` on three nodes:

- On a link of 100 Mbit/s, a sum or a backup left it 38-72% of its goodput, and multiplied its cycle p99 by 5 to 6.
- 40 untagged listings a second on 400 shards collapsed: 190 of 320 failed, the slowest took 168 s, and each node grew to 4 GB.
- A chaos run on a link of 50 Mbit/s violated P9 in its final read.

## The P9 violation was the client's

The final read takes no-wait locks on 256 rows at a time. After such a call's limit, the client gave the node 150 ms to answer a ping, and that answer was behind
2 MB of replies. One reply of 4 MiB could likewise look like a silent node, and so could a large upload, with the ping behind it. The client now counts received bytes,
and a node sends a placement while it receives a large request. The price: if one event loop stalls while others of its node answer the same client,
a call with a limit waits for that loop.

## Where the credit of a read is

| Option | Result |
|---|---|
| The replica's `Link` window, as for lock replies | Not built. A queued read looks like silence, so its caller repeats it on other replicas. Pages would wait in memory. |
| **A window in the loop that asks, for each node** | Chosen. A queued read is a few bytes, and its timeout has not begun. The reply is the acknowledgment, and has the row store's time as the disk's delay. |
| `Window` as it is, with a page as one value | Rejected by arithmetic. It allows for the transfer time of its largest value, so a single stream would grow to any page size. `credit.Bulk` declares a piece as values of 32 KiB. |
| Any number of 1 MiB rows within the window | A modelled link of 8 MiB/s had a queue of 1.6 s, because the queue outlasted each drain and became the baseline. One at a time gives 125 ms, at 99% use. |

A reply never exceeds its credit by more than 16 KiB. It names the size of a row that does not fit, and the next piece asks for that much.

A replica copy has a `Bulk` window of its own. In the Raft window of its node, as catch-up traffic, its samples would have no sync delay, and would have
set that window's baseline to zero. Without samples it could not adapt toward a node that gets no appends.

## The client's link

Those credits alone did nothing for the sum on the slow link: 77% of the goodput, against 72%. The client reads from the shard's leader, so the pages cross
only the client's connection, whose queue no node can see. The client therefore has a window too. It follows the best sample of a second, as BBR does, and excludes the time
that the node reports. A window that shrinks on each slow sample was rejected by arithmetic: a round trip that varies from 3 to 8 ms would keep it at its minimum.
It gave 100% of the goodput, and a commit p99 of 26-49 ms instead of 370-390. Other clients are limited only by TCP.

## Restores

Rows take link credit and log credit like commits. The first version failed with rows of 1 MiB, on a link of 50 Mbit/s and on disks of 16 MiB/s: 64 calls had 64 MiB in flight,
and some timed out for 30 s. Calls now have 8 MiB together, and are repeated while any other succeeds. A leader drops rows that have waited for half of the timeout,
so repetitions cannot accumulate. The link also needed the transport to keep a connection on which a long frame is arriving.

## Listings and large rows

- A page of all shards ended where the first shard's 8 KiB ended. With the contiguous rows of a tag, a listing of 100 rows of 1 KB took 13 rounds of 400 reads. Each
  shard now names its next key, and only those with a row in the page are read again. With that, and credits, no listing failed.
- Each snapshot sorted all rows since the last checkpoint, which was 15% of a node's CPU at 5,000 txn/s and grows with the write rate. Views now share a sorted prefix.
- A `Scan` can ask a shard to omit a large row, whose value file is then not read. 600 concurrent scans of 1 MiB rows on 400 shards take 12 s instead of over 60, and 600 pages of one such row 1.7 s instead of 16.

## Results

Three nodes and 24 shards at 1,000 txn/s with rows of 1 KB, and node 1's link at 100 Mbit/s. Both versions ran at the same time, three times, on an overloaded host.
The later one also has that hour's changes to admission and the transport. `docs/performance.md` has the runs with 10 million rows.

| Beside | Commits/s before | After | Commit p99 before, ms | After | Cycle p99 before, ms | After |
|---|---|---|---|---|---|---|
| Nothing | 885-920 | 893-926 | 25-59 | 28-67 | 32-99 | 33-74 |
| Sums | 650-715 | 885-948 | 415-453 | 44-122 | 86-89 | 52-68 |
| Backups | 556-600 | 891-932 | 545-690 | 33-135 | 87-139 | 40-158 |
| Untagged listings | 345-882 | 906-936 | 429-686 | 113-258 | 145-394 | 86-108 |
| A flood of 256 KiB rows (two runs before) | 452-549 | 516-555 | 1,147-1,207 | 1,773-2,067 | 606-628 | 365-891 |

A sum takes 3.8-4.4 s instead of 2.5-2.8. On this link the cycle p99 more than doubled in three of the nine runs with snapshots.

**Open.** The flood is a transaction class, and none of this applies to it. It misses the target on a full link, on contended cores, and narrowly on a full disk; its cause was not profiled.
Untagged listings queue when cores are short, because each costs 400 reads. A granted no-wait call whose row is read slowly ended as `UNAVAILABLE` in one of
five chaos runs with emptied disks and caps (1 MiB rows, 32 MiB/s).

## Removed

`maxRestoreBacklogBytes`, `maxMetadataChunkBytes`, the fixed size of a copy's chunks on the link, and the client's dropping of large values that it had received.
The gateway's memory budget stays, because it bounds responses that a client does not read. So do the intervals between holds, which cost time and no bytes.

## Reads by key

`Snapshot.Get` and `ScanPage` had only the upload window of 4 MiB and more, so their responses queued before the same client's replies. They now pass the page window too.
Three nodes with links of 200 Mbit/s, rows of 256 KiB at twice the capacity, beside 100 transactions a second of the same `Client`; one run each:

| Responses in flight on a connection | Reads/s | Transactions: p50; p99 | Cycle p99 |
|---|---|---|---|
| The upload window | 234 | 1.8; 5.3 s | 1.9 s |
| Two or three: a response's own time counts as the round trip | 262 | 1.2; 2.7 s | 237 ms |
| **One: the round trip is that of the connection's first ping** | 211 | 43; 72 ms | 75 ms |

Two keep the link full, but its queue of over 20 ms shrinks the nodes' windows toward each other to their minimum. A longer round trip still gets several.
