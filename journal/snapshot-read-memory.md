# The memory of snapshot reads

## The problem

600 concurrent reads took 11-16 GiB. Nothing bounded the pages in flight, the results being built, the unsent responses, or the pages of a client's scans.

## Options

| Option | Result |
|---|---|
| Limit the number of calls | Not built. A call has from a few bytes to 5 MiB, so no one count suits both. |
| Refuse calls above a budget | Not built. A burst would fail although waiting serves it. |
| **Byte credits for each stage on the node, and a shared page budget in the client** | Chosen. Client pages shrink instead of waiting, because a scan may run inside another. |
| **Later shard reads of a page end before its last row** | Added. Without it, each shard sent its first row, of any size, for a page of one row. |

## Measurements

One run each of 600 concurrent calls, on 3 nodes and 400 shards, sharing 8 cores of a busy machine. Memory is peak RSS. The nodes start at 0.6-0.7 GiB, and their peaks are cumulative.

| Calls | Largest node | Client | Time |
|---|---|---|---|
| `GetMany` of 4 MiB | 1.1 GiB | 0.3 GiB | 2 s |
| `ScanPage` of 100 rows of 1 KB | 0.8 GiB | 43 MiB | 7 s |
| `ScanPage` of one row of 1 MiB, without the end bound | 2.1 GiB | 55 MiB | 476 failed after 30 s |
| The same, with it | 1.7 GiB | 76 MiB | 16 s |
| `Scan` of rows of 1 KB, stopped after three | 1.1 GiB | 1.7 GiB | 13 s |
| `Scan` of rows of 1 MiB, stopped after three | 2.1 GiB | not measured | over 60 s |

The last row is a miss. A `Scan` receives the first row of every shard, and drops values above its share only afterwards. The API has no way to ask for keys without values.

## Pending requests

The credits covered results only. 600 `GetRows` calls of 3,000 keys of 1 KB waited for them with their decoded keys, which were 1,762 of 1,994 MB in a heap profile.

| Option | Result |
|---|---|
| Wait for credits before receiving | Not built. gRPC buffers up to the stream window, 4 MiB, for an unread stream, and sessions need that window. |
| Refuse after decoding | Not built. A client interleaves its streams, so all 600 requests are buffered before the first is complete. |
| **Charge the length prefix, and refuse the excess** | Chosen. It uses two methods of gRPC's transport stream that are not in its public API; every snapshot test fails if they change. |
| **Pace `GetMany` by key bytes, and copy keys after admission** | Added, so that the Go client rarely meets a refusal. |

Runs of 10 s on a new cluster, with 3 nodes and the client sharing 3 cores, and about 1% steal time where it was recorded. The nodes start at 0.3 GiB. The load's own keys are 1.7 GiB of the client's memory.

| Client | Largest node, MiB | Client, MiB | Calls served |
|---|---|---|---|
| gRPC, before | 5,842 | 3,283 | 86 |
| gRPC with a backoff | 683 | 4,013 | 90 |
| gRPC without a backoff | 320 | 4,262 | 0 |
| The same on 30 connections | 1,547 | 4,289 | 0 |
| `GetMany`, before | 1,587 | 5,184 | 72 |
| `GetMany`, two runs | 595, 556 | 4,027, 4,075 | 316, 184 |

The rows without a backoff are a miss. The probable cause is that the client spends its cores and its connection on requests that are refused.
