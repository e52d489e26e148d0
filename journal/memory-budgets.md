# Memory budgets

## Problem

A node's buffers had constant limits that added up to gigabytes, and the writes between two checkpoints had none but 1 to 3 MiB for each replica.
Only the row cache followed the memory. With 400 replicas in a container of 512 MiB, 32 writers of 256 KiB values took a node to 1,029 MiB.

## Options

| Option | For | Against | Kept |
|---|---|---|---|
| One counter that every buffer charges | No overcommitment | The owners react differently: one stops reading a stream, one spills, one discards values. A buffer that a lock holder needs must not wait for one that its waiters fill. | No |
| Limits that shrink with the measured live heap | Uses all memory | The heap is known only after a collection, and the gateway's semaphores cannot shrink. | No |
| **One table of shares, and a soft limit for the collector** | Each owner keeps its mechanism | The shares add up to more than the memory. | Yes |

The first two were rejected by reading, not built. The limits belong to the process, like `GOMEMLIMIT`, so the simulator always has the largest.

Dirty rows needed two rules. Replicas checkpoint earlier, so that their sum stays near a quarter of the budget. The sum also causes debt, because a replica is examined only once a second.

## Results

Three nodes with 400 shards and two processors each, on a busy machine; one run each. The container's limit is read from mock files, and nothing enforces it.

| Load | Limit | Peak or final resident MiB | Commits in 30 s |
|---|---|---|---|
| 256 KiB values, bd8051b4 | Container of 512 MiB | 1,029 | 8,000, which is all |
| The same, now | | **416** | 5,386 |
| `gollard` with documents, overloaded, with 90,000 transactions in its backlog | `GOMEMLIMIT` of 400 MiB | 394-403, sampled | |
| `uniform` with documents, 3,000 clients | The same | 405-418, sampled | |

Such a node is slow: its checkpoints have about 100 KB. In the last case, ingestions, compactions and file creation took 29% of the CPU time instead of 4%, and collections 4%.

## Overload

The row cache had doubled the peak memory under a flood of 1 MiB writes, by caching values that nobody read. A value of 32 KiB or more now replaces only a row that is already cached.

`measure-overload.sh --seconds 8` on 8 cores per case of an otherwise idle machine; 0fdc673b against 27b8e584, three alternated runs. No run had a violation or a `LOCK_LOST`.

| Case | Capacity, commits a second | Goodput | Peak memory, MiB | Bystanders' p99, ms | Cycle p99, ms | Runs that pass |
|---|---|---|---|---|---|---|
| `disks-writes-1048576B-200%` | 29-43; 53-55 | 91-100%; 88-100% | 848-1,058; 834-1,046 | 157-1,288; 264-541 | 52-415; 36-182 | 3; 3 |
| `disks-writes-1000B-200%` | 9,000-10,300; 10,300-10,600 | 130-165%; 139-145% | 625-739; **829-908** | 73-142; **124-182** | 21-44; **63-97** | 3; 3 |
| `link-writes-65536B-500%` | 65-66; 63-75 | 82-104%; 88-100% | 291-311; 295-316 | 399-441; **570-581** | 125-168; 168-203 | 2; 3 |
| `shard-writes-1000B-200%` | 7,600-9,000; 8,500-8,800 | 118-147%; 185-193% | 385-530; **509-640** | 71-125; **135-170** | 49-63; **117-211** | 2; 1 |

With 1 KB rows the memory is still a third higher, probably because a shard's cache may now exceed 64 MiB. The higher latencies were not isolated.
In the last case, one run of each version had an avoided node that returned, and one of the later version had an election.
