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
the client fails with its node. So do those of a lost pipelined call's earlier locks, on shards without one of its steps.
