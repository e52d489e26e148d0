# Failover time

## Problem

A shard served again 1.1-1.3 s after its leader failed. The target is 0.7 s, with no spurious election under load.
Read from the code, the time went to:

| Step | Before | Now |
|---|---|---|
| Election timeout | 600 ms | 500 ms |
| Rounding up to the next tick | 0-100 ms | 0: the last interval is measured by the clock |
| Deferring to preferred replicas, the dead leader included | 33-83 ms | 0-50 ms |
| Waiting for the old lease | 400 ms | Normally 0 |
| Collecting lock claims (new) | - | 100 ms |

## The lease wait

The lease (400 ms) is shorter than the election timeout, so it has normally ended before anyone campaigns.

- **Refuse votes during a lease,** as etcd's `CheckQuorum` does. Not built: transfers, `MsgForgetLeader` and restarts each bypass
  the refusal, and it would forbid a lease that is longer than the election timeout.
- **Each vote carries the rest of the lease.** Chosen. It restricts no election. A replica assumes a renewal at each
  message from a leader, at the end of its own term, and at its start.

`spec/leases.pml` passes with 8.5 million states. It fails if a restarted voter forgets the lease, or reports it before it votes.
I deleted each of the five code hooks in turn. The existing tests noticed only two, so `lease_bound_test.go` scripts two more.
No test needs the hook on appends, which covers two membership changes within one lease.

## Measurements

`chaos` on 6 nodes with 400 shards, on 10 cores of a machine with a load average of 30-90. It polls every 20 ms.

| Run | Kill | Pause | Partition | Zone |
|---|---|---|---|---|
| `election: 600ms`, 5,000 txn/s, longest of 2 | 765 | 748 | 740 | 1,023 |
| `election: 500ms`, the same | 648 | 636 | 663 | 938 |
| `election: 500ms`, 10,000 txn/s, faults above 1 s that hit a leader | 633-654 | 633 | 634-650 | 629-677 |

I first suspected that a zone's loss was slower as such. The per-fault times of the last run showed otherwise: the only two
above 0.7 s (721 and 820 ms) were faults that ended after 0.4-0.5 s, so the old leaders returned during the election.
I did not trace those; a restarted voter must assume a whole lease, which would explain the second.

In simulated time, the three savings without the shorter timeout and without the claims gave a median of 595 ms and a maximum of 625 ms.
I had hoped to keep 600 ms, but the claims need the rest of the budget. To see the margin, I overloaded 5 nodes with
100,000 txn/s at `election: 400ms` for 70 s (20 million `OVERLOADED` refusals, commit p99 1.1 s): no election and no step-down. That was one run.
