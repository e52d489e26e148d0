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
