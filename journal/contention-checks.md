# Checks that find probe storms and collapses

The first release (300e835) had a probe storm that no workload, simulated run or conformance test showed. All three shared
one blind spot: simple cycles on rows with one holder. The simulator also had at most 28 clients and free computation, so a
flood of messages broke no promise in it.

## Workloads

A workload counts only if it shows its failure on 300e835. Single runs, 5 nodes and 400 shards on 10 cores of a busy machine:

| Workload | Result on 300e835 |
|---|---|
| `dense`, 300 on 50 | 11,110 messages per edge; 7 of the greedy plan's 219 victims before the 5 s drain timeout |
| `wide-victims` | Cycles of up to 16.8 s, 141 elections, 13 `LOCK_LOST` |
| `random-order` after a 2 s burst | 40 commits/s with 500 offered; no recovery in 15 s |
| 40,000 upgraders | 80 elections, and every transaction lost its locks |
| `deadlines`, Poisson arrivals (first version) | 40 commits/s, against 77 without deadlines |
| `deadlines`, regular arrivals | 0 commits/s in the median second |
| `hub`, all readers wait for one row (first version) | 1 victim, 2 messages per edge |
| `hub`, each reader waits for its own row | 800 victims where 1 suffices, 356 messages per edge |

Two first versions were thus too easy. With Poisson arrivals, a gap in the queue often leaves its head enough time to finish.
With one row, the hub's 1,000 cycles are a single cycle between two locks. A wrong guess on the way: making the hub's one
older reader the last holder changed nothing by itself.

The greedy plan uses the ages and grants that `bench` received, because the order of arrival at five coordinators is not the
order of the schedule. It sees the whole graph, whereas the detector must act while the graph forms, so the detector can
only be expected to come close. These workloads make one attempt, or retries would add cycles to the graph being measured.

Accidental cycles in `gollard` could not come from one shared table. With its size proportional to the rate, the share of
transactions in a cycle falls as the rate grows; with a fixed size, it thrashes at some rate. (Reasoned, not run.) Rebookings
therefore contend within voyages of 8 rows, whose number grows with the rate, and each is open for a second. At 20,000
transactions/s the mix had 9,857 waiters and 1,920 victims in 10 s, of which about 1,000 were planted.

## Searching in the simulator

The oracle fails a run above 50 messages per granted row plus 8 per member of each victim's cycle. The second term is
needed because a dense group that is closed through a 300-chain can have many victims with 300 pins each.

| Detector | Method | Failed runs |
|---|---|---|
| 300e835's | 256 independent random cases | 12 |
| 300e835's | Search, 256 runs | 37, with up to 243 messages per edge at the first check above the bound |
| First version with sweeps | Search, 512 runs | 0; the worst used 37% of the bound |
| First version with sweeps | Search, 1,792 runs, another seed | 51 |

Random cases are enough for a detector that is bad on most dense graphs. Mutation found the last row's cases, such as
*acyclic* layered graphs of width 64 to 150 in front of a 300-chain, which nobody had thought of as hard. A short search
proves little, so run a long one after any change to the detector. One worst case is kept per shape, fault mode and
objective, so that one easy family cannot take over the search.

Messages during a fault are not counted, since retries toward an unreachable shard grow with the fault's length.

## The conformance suite

The old suite judged an abort with the host's own `DescribeEdge`, so a host that misreported edges agreed with itself. The
oracle now derives waits and grants from requests and replies. It asks the host only about ended transactions, whose release
is deferred and has no reply, and it checks those answers separately when no message is in flight. The price is that a
host must report grants and aborts at once. `examples/lockmanager` has 19 wrong hosts, and each must fail with its own error.

Writing the timeout check found a gap in the documented duties. A probe that goes straight to a cached wait raises only that
wait's floor. If the wait times out and its transaction continues, the floor must reach the coordinator, as with a grant, or
a later cycle is missed. The store was not affected, because a timeout ends its transaction.
