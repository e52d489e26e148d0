# What a busy node can batch

## Problem

With 400 shards a Raft entry carries one or two commits, so the messages, iterations and system calls of each entry seemed to be the cost. Which of them is worth removing?

## Method

Five nodes and the generator on one otherwise idle 32-core virtual machine. All nodes changed a setting every 0.7 s, in random order, and each figure is the median of 9 to 16 windows.
Two measurements of one setting differ by up to 3%. The switches were a few lines each, and were not kept.

## Options

Small rows. The closed loop has 16,000 clients of `uniform`, and takes 99-110 µs per commit; `gollard` at 80,000 a second takes 229 µs, with loops that are 64% busy.

| Setting | Closed loop: CPU; commit latency | `gollard`: CPU; commit latency | Kept |
|---|---|---|---|
| The second follower gets entries every 25 ms: 37% fewer Raft messages | -4%; +13% | +1%; +9% | Only in large clusters, as before |
| Every 10 ms | -2%; +7% | +3%; +18% | No |
| `GOMAXPROCS` equal to the cores, not 1.5 times | -6%; -8% | -1%; -4% | No: see [noisy machines](noisy-machines.md) |
| Three times the cores | +5%; +8% | +3%; +18% | No |
| Each loop locked to a thread | -5%; +6% | +1%; +22% | No |
| No commit waits behind an unapplied entry (`minBacklogDelay`) | 0%; -6% | It does not apply at this load | |
| The client writes every 0.5 ms, whatever the round trip | 0%; +2% | +1%; +2% | No |
| Sockets are written once a millisecond, by another goroutine | +2%; -13% | +2%; +4%, with documents at 70,000 | No |
| Iterations at least 0.7 ms apart | -7%; +3% | -4%; **+31%** | Only when busy |
| At least 1 ms apart | -7%; 0% | -2%; +2%, with documents at 70,000 | Only when busy |
| The same, but any completed sync or heartbeat ends the wait | -1%; -3% | +2%; +11%, likewise | No |
| At least 1 ms apart, and the second follower every 25 ms | -8%; +13% | -1%; +20%, likewise | No |

**Wrong guess: Raft's messages are the cost.** The library takes 3% of the profile, and all of replication without its applies 7 to 10%. A commit then waits for one given follower, which costs more latency than it saves time.

**A saturated loop does not make large batches by itself.** Its load comes in waves, and it spends the gaps on short iterations. Each begins with a wake-up, usually on another core.

## The busy interval

The interval rises from 0 to 2 ms as the mean utilization of a node's loops rises from 65% to 80%. It lowers that utilization, so it limits itself. One hot loop does not start it, unless it is the node's only one.

| Largest interval | Closed loop: CPU; rate; commit latency | `gollard` at 115,000: CPU; commit; cycle |
|---|---|---|
| None | 99 µs; 181,000; 22.5 ms | 169 µs; 11.9 ms; 8.9 ms |
| 1 ms | 92 µs; 189,000; 23.0 ms | 166 µs; 11.5 ms; 7.3 ms |
| 1 ms, for which urgent messages wait too | 93 µs; 191,000; 22.2 ms | 162 µs; 12.4 ms; 8.4 ms |
| **2 ms** | 88 µs; 195,000; 24.0 ms | 160 µs; 12.0 ms; 7.2 ms |

**That version halved a hot row's rate** on nodes with one loop, from 16,000 to 8,200 commits a second. The row passes on with each message of the loop to itself, and those waited too. They now end the wait.
In three runs on a machine whose host took half of the time, the row then had 6,400-7,300 with the interval, 6,300-7,500 without, and 6,700-8,500 at 0fdc673b.
On a quiet machine bd8051b4 had 13,300-16,000 against 15,600-17,300 at 0fdc673b, so the loss of 15% in [hot-row-fixes.md](hot-row-fixes.md) showed in one run of three.

The kept version, on a quiet machine and a later commit, in the closed loop with small rows:

| Setting | CPU, µs | Commits a second | Mean commit call, ms |
|---|---|---|---|
| No interval | 91.5 | 213,000 | 17.8 |
| **Kept** | **80.6** | 229,000 | **20.4** |
| Kept, and log syncs 4 ms apart instead of 2 | 79.1 | 230,000 | 22.0 |

So it saves 12%, and a saturated node's commit call takes 14% longer, although whole transactions end 7% sooner. It was not measured again with `gollard`.

**It also halved an interactive hot row,** whose holder's commit waited for the next iteration. A loop now skips the interval for 4 ms after a grant with a contended key.
`hot-account` with 50 clients beside `uniform`, on three nodes and 8 cores, with the interval switched each second. Mean commits a second of the hot row, without and with the interval:

| `uniform`; loops busy | Before | After, in another run |
|---|---|---|
| 40,000 a second; 68-72% | 1,187; **570** | 783; 755 |
| 55,000; 77% | 522; **272** | 500; 589 |
| 70,000; 84-89% | 248; 216 | 171; 173 |

A shard's loop still waits if the holder's coordinator is another one. `gollard` has contended rows on most loops, so it now gains less from the interval; that was not measured.

## By stage

`perf` on five nodes with 32 cores, in percent; bd8051b4 and then 84f201d6, which also has [the uncontended path](uncontended-path.md). A sample counts for the first row that its stack matches.
Each is one run, on hosts of unequal speed, so compare shares and not times. Neither reached the 100,000 a second that `gollard` offered.

| Stage | Small rows, closed loop: before | After | Documents, `gollard`: before | After |
|---|---|---|---|---|
| Compression: log; value files | 2.2; 0 | 2.4; 0 | 7.1; 8.2 | 7.0; 7.4 |
| Page faults, allocation, pools and collection | 5.4 | 2.6 | 5.6 | 5.4 |
| Checkpoints: sorting, sweeps and tables | 1.4 | 2.1 | 5.9 | 5.5 |
| Their files, ingestions and compactions | 2.7 | 1.6 | 4.9 | 4.6 |
| Dirty rows and row cache | 5.7 | 6.6 | 3.1 | 3.3 |
| Event log | 1.7 | 1.7 | 2.1 | 2.5 |
| Raft log | 3.8 | 3.0 | 2.6 | 2.8 |
| Peer sockets and links | 7.5 | 6.8 | 8.1 | 9.2 |
| gRPC | 4.2 | 3.7 | 4.5 | 3.9 |
| Apply | 6.0 | 7.1 | 3.8 | 3.9 |
| Shard, coordinator and detector | 35.6 | 39.6 | 25.5 | 25.9 |
| Raft and credits | 9.4 | 8.8 | 7.2 | 7.1 |
| Loop and Go schedulers | 13.9 | 14.0 | 10.9 | 10.8 |
| Commits a second | 129,000 | 206,000 | 80,000 | 92,000 |
| **Per commit: µs; bytes allocated; bytes written** | 118; 4,500; 900 | 84; 1,500; 800 | 236; 9,400; 6,800 | 239; 8,300; 6,800 |

## Smaller changes

None was timed by itself, and the table of stages shows at most 1% for all. Each share is that of the code which it shortens, and so an upper bound.

| Change | Share before |
|---|---|
| A sweep pauses while the files are mostly live. That helps a store that inserts, and not one that only overwrites. | 2.1%; 5.4% on twelve machines |
| A checkpoint reads its pages in turns, and does not look behind each value for padding. | 1.2%; 3.2% on twelve machines |
| Value files are written in pieces of 128 KiB instead of 32. | 1.2% |
| The TLS records of a packet share one system call. | 4%, measured without TLS |

## What stands in the way

- **Compression is the only large item,** at 10 to 15% with documents. MinLZ without entropy coding takes 0.8 µs per KB instead of 1.8 in value files, and about the same in the log, but leaves 80% and 69% instead of 56% and 49%.
  Blocks of 16 KB take 1.5 µs and leave 53%, but double the bytes of each cache miss. Compressing once needs a dictionary, and Zstandard with one takes 11 µs per KB: about as much as all six passes.
- **No copy of a value has over 0.5%,** and all of them 5.8%. Dirty rows that refer to the log's buffers would move the write to cold memory, not remove it.
- **The runtime's monitor thread takes 2.7%.** It probably polls because blocking file calls make it take processors. Only a private function of the runtime avoids that.
- **Followers repeat the leader's sorting, sweeps and compression,** which is a tenth of the total by arithmetic. Shipping finished checkpoints would save that, and add a third to the bytes on the links.
- Not tried: packets per commit on hundreds of machines, and pacing the sockets on real links.
