# One backlog refused every class after a failover

Found by the [one-hour soak](one-hour-soak.md) with 1 KB rows at b586b751, while other work saturated the machine and its disk.

## Symptom

After second 780, 300,000 to 680,000 transactions stayed open, also between faults. In two minutes without a fault:

| | Nodes 1 and 5 | Nodes 2, 3 and 4 |
|---|---|---|
| Delayed transactions per node | 154,000-166,000, nearly all in `other` | Under 3,000 |
| Commits of `gollard/transfer` | 0 | 177,956 |
| `OVERLOADED` per node, sampled | About 2,000 a second | 0 on node 3 |

In the sampled 8 s, nodes 1 and 5 had no mark from a CPU, a disk or a link. The lack of CPU time had started the backlog, but did not sustain it.

## Cause

A limiter refused a transaction if its backlog exceeded the free part of the loop's 128 MiB. Calls that a failure has interrupted are exempt, so each kill
added the backlog of its node to those of the others. Nodes 1 and 5 had at least 188 MiB. The free part was then negative, and even an empty backlog exceeded it.
Those nodes refused every new transaction of every class, until a [contended backlog](merged-backlog.md) had drained. 1c38a0b has the same code.

## Fix

Each limiter may delay 256 KiB of calls, whatever is free.

**Cost.** At most 256 KiB and one call per limiter beyond the bound, because a limiter tests its backlog before it adds the call. If all 256 classes have two full backlogs,
that is 128 MiB and 512 calls per loop. A call can have several MiB, so those calls can outweigh the 128 MiB.

The interrupted calls still count toward `max_open_transactions`, at which a node refuses all classes. The soak's nodes reached 187,000 of 200,000.

## Tests

`TestBacklogAboveTheMemoryLimitRefusesOnlyItsOwnClass` fails without the fix.

On three real nodes, a contended class filled its backlogs with calls of 30 keys. Node 3 was killed and restarted, and then node 2. Of 4,500 uncontended transfers in another class,
747 ended as `OVERLOADED` before the fix, and none after it. Each ran once. The soak was not repeated.
