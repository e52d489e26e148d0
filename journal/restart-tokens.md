# A clean restart beside a dead node

## Problem

A starting replica [waits for all other voters](replica-recovery.md), because its disk may be old. With one node dead, a clean restart of another
therefore stopped 66-140 of 400 shards until the first returned.

## Options

Each rejected option is a `BUG_` variant of `spec/restart_token.pml` or `spec/recovery.pml`, except the first.

| Option | Result |
|---|---|
| A "clean shutdown" marker on the local disk | Reasoned only. Every copy of a stopped node has it. |
| A random token in a file, and at one peer | **P5.** The file and the log can be rolled back separately. |
| The last log position without the term | **Two leaders in a term.** An older disk can have the same log and lack a vote. |
| Both peers hold the token | **P5.** The replica restarts through one, commits with it, is rolled back to the disk of the stop, and restarts through the other. |
| The holder returns it to every start | **P5,** by the same rollback. |
| The holder accepts any copy of the offer | **P5.** A late duplicate revives a consumed token. |
| Membership is ignored | **P5.** The holder is removed, and misses a start. With five voters, three others can do that without its knowledge. |
| Term and last position, in the memory of one voter that every quorum without the issuer needs | Chosen. |

The token needs no file, so the data format is unchanged. The cost is up to 1 s at a stop, and a start waits for all voters if the holder has restarted too.
The argument is in [docs/safety.md](../docs/safety.md#restart-tokens).

## Evidence

| Exhaustive search | States |
|---|---|
| `restart_token`: any number of stops and rollbacks, 3 voters, 1 and 3 membership changes | 0.13 M, 42 M |
| The same with 4 and 5 voters, 2 changes | 4.2 M, 1.7 M |
| `recovery` with tokens: 2 terms and 1 restart; 1 term, 3 restarts and 3 issuers | 2.0 M, 15.7 M |

CI runs the small bounds, which add about 15 s of CPU time.

**The first random test proved nothing.** It passed 200 seeds with either seeded bug, because a wrongly accepted token loses a commit only if the dead voter
and the issuer alone held it. The oracle now checks the cause: a voter that joins without some report must have the log and term of its last incarnation.

| Build | Failed seeds of `TestRandomCleanStops`, before | With that check |
|---|---|---|
| `unconsumed-token` | 0 of 200 | 26 of 200 |
| `token-with-old-log` | 0 of 200 | 59 of 200 |
| Correct | | 0 of 1,500 on safety |

One of the 1,500 did not converge for another reason: a node stayed marked as slow, so its leadership did not return.
`simulate` passed 2,000 runs, in which 1,337 tokens replaced a report and 324 were refused for an old log.

## Real processes

Five nodes and `gollard` at 1,000 txn/s shared two cores, with 400 shards and 1 KB rows. Node 5 was killed, and stayed dead for the first two rows. One run; `verify` passed.

| Event | Result |
|---|---|
| SIGTERM and a start of each other node in turn | The stop took 3.3-3.5 s. All 400 shards had a leader 0.64, 0.78, 0.94 and 0.96 s after the start. |
| Node 1 stopped cleanly, and started with the log and rows of its previous clean stop | The 140 shards that it shares with node 5 stayed stopped. |
| Node 5 started | All replicas recovered in 3.5 s, and the final read was exact. |
