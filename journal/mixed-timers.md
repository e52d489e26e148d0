# Timers that differ between nodes

**Problem.** The handshake required equal `timers`, so changing one stopped the whole cluster. Each use of a timer was read for what it assumes about a peer.

| Timer | With different values | Change |
|---|---|---|
| `lease` | **Unsafe.** A voter counted the old leader's lease with its own value, so a successor could serve beside it (P1, P6). | See below |
| `lease`, `election` in the router | **Unsafe.** A route must not return to a lower epoch while that can still serve, and counted that time with its own values. | It waits 2 s, which bounds every valid lease with its extension. A leader uses no more of an inherited extension than its own timers allow. |
| `heartbeat`, `election` | Safe, but followers with a short timeout would depose a leader with slow heartbeats, again and again. Heartbeats also carry silences and delays in ticks. | A heartbeat has its period. A follower waits for three of those, and converts the ticks. |
| `pin` | Safe: the acknowledgment has the duration, which ends within the lease. | None |
| `coordinator`, `unavailable`, `session`, `disk_stall` | Safe: they end locks or calls, which the models allow at any time. The one retention by `unavailable`, of a vote's generation, ends in the refusal of a resume. | None |

## The lease

| Option | Why not |
|---|---|
| The heartbeat has the leader's lease, or the response the follower's | A voter that restarts with a shorter lease has forgotten the longer one, and that restart is exactly how the change is made. |
| A started replica assumes the longest valid lease | It adds up to 1.6 s to every election within 2 s of a start, also if no timer ever changes. |
| The witnesses' reports and the restart token carry it | A leader and a voter that both restart with the shorter value forget it, while a resolver elsewhere still relies on a pin. |
| A fixed lease of 400 ms, and the rest as the replicated extension | Shorter leases would lose their faster failover. |
| **The vote has only the age of the last renewal, and the log has the duration** | Chosen. |

Each `Open` entry raises the logged duration to its leader's. Only a leader whose table has opened lowers it, because a successor that fails during its wait must leave the longer value to the next one (`BUG_LOWER_LEASE_BEFORE_WAIT` in `spec/leases.pml`).
An extension now also counts from the last renewal instead of from the vote, so it delays a failover a little less.

**Tests.** The simulator draws each process's timers from four sets, with heartbeats of 30 to 240 ms and leases of 100 to 1,300 ms. A script shows two holders with the seeded bug `wait-for-own-lease`.
Five real nodes change five timers in a rolling restart under load, with no attempt ended.

**Limit.** `recover` waits for elections by the timers of the operator's file. With shorter ones than the nodes', it can print a plan for a shard that is about to elect a leader.
