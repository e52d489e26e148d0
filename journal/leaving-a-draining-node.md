# Leaving a draining node

SIGTERM waited for a node's open transactions. At `--drain-timeout` the gateway closed its sessions while the loops still ran, which rolled
them back. After SIGKILL, the same transactions were resumed.

Two changes fix this. A stopping gateway keeps the locks of resumable transactions. And the Go client moves its transactions one second
after the node announces the drain, so that short ones cost no resume.

| Option | Result |
|---|---|
| Evacuate the connection, as for a silent node | Not built. It ends pipelined calls after earlier locks, and transactions with over 1 MiB of keys. |
| Resume each transaction that can be resumed, and keep the streams open | A pipelined first call that waited for a moved holder kept the node running: over 60 s in the test. |
| Also cancel pipelined first calls, and repeat them once the reply confirms it | Chosen. The node still answers, so no lookup is needed and no result rows are lost. |

Five local processes on a noisy host, one run each:

| Load | Stop before | Stop now | Aborts now |
|---|---|---|---|
| `slow-holders`, holding for 15 s | 15.5 s | 3.1 s | 0 of 630 |
| `gollard --pipeline` at 3,000/s | not measured | 7.4 s | Only deadlock victims; `verify` passes |

Two of the three seconds let the resumes reach the shards before the old connection closes. The 7.4 s were a wait for pipelined calls after earlier locks,
which have since become [resumable](resumed-pipelined-calls.md).

## With `chaos --faults stop`

Five local processes on four cores. No attempt ended as anything but `COMMITTED` or `DEADLOCK`, and `verify` passes.

| Load | Stops | Time until the exit |
|---|---|---|
| `gollard --pipeline` at 2,000/s, small rows | 5 | 3.2 s; 0.3 s for one |
| `slow-holders` at 200/s, holding for 20 s, 1 KB rows | 4 | 3.2-3.3 s |
| `gollard --pipeline` at 2,000/s, 1 KB rows | 4 | 3.1-3.3 s |

On seven 8-core machines at f27eb63, one stop under `slow-holders` with 17,000 waiters took 5.2 s and lost none. That run was not verified.

The first run of `slow-holders` aborted nothing, but one node delayed first calls on free rows for up to 10.8 s. A resumed wait sent its holder a second `WaiterNotice`,
so the members of plain chains seemed to have two waiters, and were marked. A marked class in which nothing ends counts as stalled, and nothing ended for 20 s.
A wait that continues now sends no notice, and the longest transaction fell from 31.1 s to 20.4 s, as without faults. Failovers had the same effect on marks.

The node that a transaction had left counted it as `LOCK_LOST` or `UNAVAILABLE`, which raises an alert: 793 times in a run without a failed attempt. It now counts as `CANCELED`.
A late request or prepare of that node still got `LOCK_LOST` from a shard where the successor had already ended the transaction: 7 to 14 times per slow node in local runs. Such a shard now answers that the owner was replaced.
