# Byte credits

## Problem

With 1 KB rows the cluster admitted more than its disks or links took. The excess sat in sockets and logs, in front of fences and probes.
`chaos --nodes 3 --shards 24 --faults none --duration 20s` on e513714, single runs on a shared host:

| Limit | e513714 | With credits, the disk scheduler and the control lane |
|---|---|---|
| `--rate 8000 --disk-mib-s 16 --disk-iops 3000` | Cycle p99 1.4 s | 23 ms; credits alone gave 209-271 ms |
| `--rate 4000 --link-mbit-s 50 --link-cap-nodes 1` | P3 and P9 fail, 8 elections | 98 ms, no election |

## What it replaces

| Old mechanism | Now |
|---|---|
| 256 KiB in flight per follower, and the 4 MiB burst window | Deleted: the log window. Entries without values take no credit, so a burst needs no exception. |
| Commit window (2 MiB per loop, four positions, 64 MiB backlog) | Deleted: the link window and admission. |
| Reply window (2 MiB), read pacer (256 MiB/s) | Deleted: the link window. |
| Refusal above 32 MiB of unapplied proposals | Deleted: credits bound them. |
| One entry above 2 MiB at a time | Stays. It bounds the CPU time of one iteration, also for entries without credit. |
| Deferred reads of a session | Stay. They follow a client that does not read, which no peer can measure. |
| Staging only up to 1 KiB | 16 KiB. The old limit only kept staged commits out of the commit window. |

## Who sizes the window

The first plan had the receiver grant windows. That suits a disk, but a link's bottleneck may be the sender's own interface, which no receiver sees.
So each sender follows the delay, and the receiver only reports its sync delay, loop delay and debt. The price is that senders must agree on the unloaded delay.

`credit/window_test.go` has greedy senders on one FIFO bottleneck. The row is 32 senders, 1 KB values, 50 Mbit/s:

| Design | Queue p50 / p99 |
|---|---|
| One baseline for each doubling of the batch size; drain to 1/4 for one round trip | 1,175 / 4,694 ms |
| One baseline and a cost per byte; no adaptation during a drain; small windows tolerate more | 53 / 265 ms |
| Drain for two round trips | 16 / 200 ms |
| Shrink by target / delay instead of half of that | 14 / 26 ms |
| Drain to 1/8 for three round trips | 12 / 16 ms |

The first design looked fine on real processes, where all senders start on an idle link. The model's late senders take the queue for the baseline,
and a larger batch fell in a new size class, so even one sender ran away. A least window of 8 KiB was also too large: 32 of them are 41 ms of that link, and the
median cycle on real processes took 107 ms against 15 ms with 256 B.

## Large values

A 1 MiB value is one sample every second or so for each sender. From `simulate load --row-bytes 1048576`:

| Design | Disks: use, bystander p99 | Link: use, bystander p99 |
|---|---|---|
| Pause in proportion to value / window, up to 10 s; credit from a quorum only | 82%, 5.8 s | 39%, 20.8 s |
| Credit from every healthy follower | 97%, 41 ms | 66%, 20.8 s and a replica copy |
| Pause of at most 16 round trips; cost per byte remembered for a minute | 99%, 38 ms | 48%, 157 ms |
| At most 8 (chosen) | 100%, 58 ms | 66%, 168 ms |

With a quorum only, the slowest follower always had a backlog, and small commits waited for its paced catch-up. Waiting for it
has a cost: a follower that stops holds back a full window's commits for 100 ms.

These failed:

- Empty markers during a pause. All senders saw the idle link together, and a read load violated P3.
- No shrinking of a mostly unused window. The sum of many such windows filled the link, and 16 B rows violated P3.
- Ignoring small samples while a large value waits. The link's use fell to 40%.
- Counting only value bytes. With 16 B rows the headers filled a link, with a cycle p99 of 3.3 s; with 128 B per message it was 152 ms.

The remaining third of a link needs either fragments of values, or a grant from the node that owns the interface. [Fragments](fragments.md) came later, for P3, and did not gain it.

## The allowance

On seven virtual machines the round trip is 3 ms when idle and 8 ms under load, with the link far from full. One node queued 24,900 items in 20 s with an
allowance of 2 ms, 8,100 with 10 ms and 1,500 without a limit. On a simulated full link the cycle p99 is 34 ms with 2 ms, and 65 ms with 8 ms. It is 5 ms.

The Raft library sends one append per proposal, and anything above 64 KiB only after an acknowledgment. That cost a busy shard a round trip,
and made its entries look like a backlog. `raftnode.Node.Propose` now splits a flush into several proposals.

## Calls with a limit

A no-wait call or one with a timeout gets 260 ms for its answer. A granted reply that waited longer for credit ended as `UNAVAILABLE`, which violates P9.
A notice that extends the limit would break the promise that a call returns within 300 ms of it. So such work leaves its queue at the limit,
without credit, but after at least 20 ms, so that it is still marked.

## A limit on operations

A sync on a volume that has run out of operations takes equally long with any window. The baseline, though, is the rare sync that finds a saved
token. Every sample then exceeded its target, and the windows fell until a sync carried 14 KB. A receipt now reports the bytes that the log wrote during its
delay, and a delay with few of them does not shrink a window. Single runs with 4 KB random rows, on 3 nodes of a busy host:

| Rule | 20 MiB/s and 600 IOPS: MiB/s of values | The same, simulated: transactions/s | Simulated 4 MB/s, 1 KB rows: cycle p99 |
|---|---|---|---|
| None | 1.2-2.9 (8.1 without the IOPS limit) | 288 | 29 ms |
| Under 64 KiB | 3.6-7.7 | 746 | 33 ms |
| Under 128 KiB | 7.2-10.8 | 752 | 134 ms |
| Under 128 KiB and 20 ms (chosen) | 6.8-11.4 | 752 | 21 ms |

## Marks by share

With rows of 16 B to 1 MiB on a link of 100 Mbit/s, one value delays every class by hundreds of milliseconds. A class with 100 transactions a second of
100 B was marked for that delay like the flood, its window fell to the minimum, and its p99 grew to 6-11 s. Link and disk marks are now drawn in proportion to
a class's recent bytes, as CPU marks are. Its p99 is then 1.0-1.7 s, and does not grow. Three runs of each, on a busy host:

| Marks | Small class's p99 | Cycle p99 | Its calls with a 200 ms timeout that ended as `UNAVAILABLE` (P9) |
|---|---|---|---|
| By delay alone | 6.3-11.5 s | 369-756 ms | 3-26 |
| By share | 1.5-1.7 s | 493-727 ms | 10-34 |

The rest is probably the transfer of single values, which share the link with the clients' connections. At 400 Mbit/s no call failed.
