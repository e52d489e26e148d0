# Abandoned first calls

When a node fails, a transaction without grants begins again under a new ID. Its first attempt may hold a row of a healthy shard, or get it
from the queue, and kept it until the coordinator expired.

| Option | Judgment |
|---|---|
| Expire a silent coordinator sooner | A shard cannot tell these holders from those whose clients are about to resume. |
| Resume the first call under its own ID | Resumes bypass admission, so all delayed calls of the failed node would start at once. |
| Look up the old ID | A lookup waits `timers.election` for the owner, ends no wait, and stores a refusal for a day. |
| The client names the old ID, and the shards of its keys expire it | Chosen, and the only one built. |

First calls now use reserved IDs, as pipelined ones did, so the client knows the ID without a reply. They take at most half of a range, and
go without one afterwards. The notice runs the code of an expiry, which is safe while the old coordinator runs. It is not repeated, because
the expiry remains. A pipelined call is named only after its lookup: ending a staged commit earlier would abort its readers (P9).

Five local processes on a noisy host, ten hot rows, no shard affinity, half of the rows pipelined. The longest time without a commit on any row:

| Fault | Callers per row | Before | Now |
|---|---|---|---|
| SIGKILL | 10 | 2.32, 2.92, 2.96 s | 0.81, 0.83, 0.62 s |
| SIGKILL | 100 | 2.44, 2.49 s | 0.72, 0.81 s |
| SIGSTOP | 10 | 2.93 s | 0.98 s |

Most rows now stop for under 0.2 s after SIGKILL; the longest times are about those of an election. Rows still wait for `timers.coordinator` if
the client fails with its node.

## Pipelined calls on a silent node

SIGKILL closes the connection at once. After a pause, a partition or a power loss, the client leaves only after 375-500 ms, and three delays followed:

| Delay | Change |
|---|---|
| The lookup waited `timers.election` for the owner. It ended no wait, so each queued call of that node got the row, and kept it until the next query, 100 ms later. A leader move restarted the wait. | The client names the call to its primary before the lookup. The reason against that was a staged commit, but only the primary stages, so it can ignore the notice. |
| The lookup went to a random node. Another one of the failed zone cost a timeout of 1 s. | The first request goes to another zone. |
| A new leader kept a busy row reserved for 700 ms, although no holder would return. | Without a long wait, the reservation ends after 200 ms without a claim. |

Six local processes in three zones on four cores, ten hot rows, 100 clients, `--pipeline --no-shard-affinity`, and the same faults in both runs.
The third change is in both. The longest time without a commit on any row, for each fault of over 1 s:

| Fault | Before | With the first two changes |
|---|---|---|
| SIGKILL of a node | 0.61, 0.65 s | 0.63, 0.65 s |
| SIGKILL of a zone | 0.62, 1.00 s | 0.62, 0.61 s |
| SIGSTOP of a node that leads shards | 1.01, 0.91 s | 0.64, 0.63 s |
| Partition of a zone | 1.05 s; 1.71 s, until the heal | 0.65, 0.63 s |

What remains is the election. One case exceeded 1 s: a leader began to hand a shard to a node that had been paused for 137 ms, and reopened it after
its transfer timeout, 1.14 s after the fault. That needs a planned move at the time of the failure, and is not fixed.

In four further runs with `--pipeline`, rows stopped for at most 0.66 s with 1 KB rows, and 0.88 s with small ones where each transaction writes two of 20. On seven 8-core machines at f27eb63, with 50 hot rows and a
power loss, the longest transaction took 0.76 s with pipelined calls and 0.85 s without, and none was lost. Those were one run each, and not verified.
