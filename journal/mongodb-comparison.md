# Side by side with sharded MongoDB

## Problem

The goals are to break a cycle and drain a hot row twice as fast as any distributed peer, and to use half of PostgreSQL's CPU per commit.
The only distributed peer measured was [from 2020](cockroachdb-comparison.md), no hot row had been compared, and
[PostgreSQL](postgresql-comparison.md) had run only interactive transactions, without a balance check. That flattered us: its users write
`UPDATE ... SET balance = balance + 1`. [docs/comparison.md](../docs/comparison.md) has the method and the results.
`scripts/compare-systems.sh` replaces `compare-postgres.sh`, which the older entries name.

## Where the driver goes

- In `bench`, like PostgreSQL's: no new program, but the MongoDB driver would ship in every node.
- In a separate load generator: the schedule, retries and balance check would differ from ours.
- **Chosen:** a module, `tools/peerbench`, that plugs into `bench`'s runner through `ExternalStore`.

A bulk `$inc` returns no balance, and asking for them would cost MongoDB a statement per row. So the tool reads the table before the load,
answers a pipelined lock from that copy, and sends only the differences. A test drops one commit and sees the final read fail.

## Finding each peer's best form

One run of 2 s each, on the dedicated machine unless stated. Figures are commits a second.

| Question | Result | Choice |
|---|---|---|
| MongoDB 8.3.7 or 8.0.23? | Transfers: 1,872 and 2,159 with 256 clients. 2-cycle: 27 ms on both | 8.3.7; the difference is within the noise |
| Its clients, for transfers | 64: 2,126; 256: 1,872 | 64 |
| Its clients, for one `$inc` | 2: 606; 128: 2,543; 16, on a shared machine: 2,782 | 16 |
| The same with a second shard | 2: 84; 128: 75, with 8 aborts per commit | 16 |
| Lock by `findAndModify`, or read and let the update conflict (`FORMS=optimistic`)? | Hot row: 200 and 201 with 4 clients; with a second shard, 69 and 72. Transfers: 1,493 and 1,594 | `findAndModify`, which can form a cycle |
| 2 applier threads instead of the default, which took about a sixth of a profile | 1,254 at 12.1 ms of CPU each, against 2,126 at 10.6, but the host was busy | Default; no gain was shown |
| PostgreSQL's clients on a hot row, pipelined / interactive | 4: 3,100 / 1,801; 128: 2,598 / 1,349, at 7 times the CPU | 4 |
| Its clients for transfers, pipelined / interactive | 32: 22,683 / 13,083; 128: 38,723 / 19,672; 350: 37,537 / 19,237 | 128 |

PostgreSQL gets a `deadlock_timeout` of 1 ms only for cycles, because it makes every waiter search the graph. MongoDB runs without retryable writes,
compression or diagnostics, and with its allocator's per-CPU caches. It refuses to start with those on Linux 6.19 or later, so the script enables
them only on older kernels, such as the dedicated machine's.

## What the results show

- The hot-row goal is met in every form. Interactive transactions are still slower than on one PostgreSQL node, by 2.5 times with a second shard.
- The cycle goal is met only for two simultaneous requests. With a late request, MongoDB has already aborted the other member.
  In a ring of 50 it aborts 45 to 48 members, which retry in parallel, whereas our 49 survivors commit one after another.
- The CPU goal is missed at 1,000, 5,000 and 20,000 transactions a second. Pipelining saves us at most 19% there, and PostgreSQL half.

## Wrong guesses and failures

- "MongoDB aborts at once, so it breaks cycles at no cost." When both members request at the same time, each meets the other's write and
  **both** abort, and their retries collide again. If one requests earlier, it aborts before any cycle exists, and the other is not delayed.
- "PostgreSQL saturates at 11,000 commits a second, at about 700 µs each." That was version 15 with 200 connections and a mix with think time.
  Its single-call form halves the CPU per commit, so the goal is twice as strict as the 320 µs that was derived from the interactive form.
- Tuning on the shared machine failed: at load averages of 35 to 130, the `$inc` load gave from 87 to 2,782 commits a second.
- MongoDB's CPU time is suspiciously high, and is not explained. On the shared machine, 53% of a profile was in the kernel, mostly in the scheduler.
  A machine with cheaper wake-ups may narrow the gap.
- Vitess was not run. The script's `cockroach` target was not run again after the rewrite.
