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

Two of the three seconds let the resumes reach the shards before the old connection closes. A pipelined call after earlier locks cannot
be resumed, so the node waits for it, as for `gollard`'s chains. It still ends if it outlasts `--drain-timeout`.
