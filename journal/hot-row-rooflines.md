# Hot rows against their rooflines

`scripts/measure-hot-rows.sh` measures each case; [past-measurements.md](past-measurements.md#hot-rows) and [comparison.md](../docs/comparison.md#one-hot-row) have the results.
The kernel has no `netem`, so a proxy adds the 2 ms. Its wake-ups add about 0.8 ms more, and it takes three cores at peak.

| Case | Roofline | Reached |
|---|---|---|
| Pipelined | One event loop runs all commits of a row, so 50,000 a second allows 20 µs each. | 13-14 µs on a private machine, 20-23 µs on a shared one |
| Interactive | One round trip: 130 µs for bare TCP between two Go processes (once 40 µs), or 7,700 a second | 420-440 µs. The target is 250 µs. |
| The same with a second shard | Two round trips, because the coordinator is on the first row's node: 3,800 a second | 650-680 µs, or 430-460 µs with `RoutingKey`. The target is 333 µs. |
| Lock call on many shards | Two round trips, and 5-10 µs of CPU for each shard | 1.9-2.4 round trips for 6 shards and 2.4-2.8 for 400, with 2 ms added |
| Rows with 100 locks a second | A mean hold below 10 ms | See the last section. |

## One interactive hand-off

Two consecutive hand-offs in a runtime trace of the leader, on a busy host:

| Step | µs |
|---|---|
| gRPC's reader reads the commit, and wakes the session's receiver | 75, 95 |
| The receiver decodes it, and wakes the loop | 60, 45 |
| The loop commits, grants, steps Raft and wakes the log writer | 330, 135 |
| It writes to two followers | 130, 90 |
| It wakes the sender, which wakes gRPC's writer, which writes the grant | 130, 70 |
| The client and the kernel, until the next commit is readable | 260, 510 |

Each wake-up is a futex call of 10 to 50 µs on this virtual machine, and the client has as many. A hand-off costs about what an idle lock call does.
4,000 a second therefore needs a client protocol without gRPC's goroutines; no earlier release can give it. That was not built.

Commits a second with 64 clients, on a shared machine, in three alternated runs of 0.7 s. Each of the last five rows adds to the second only.

| Variant | One shard | With a second shard |
|---|---|---|
| [Staged commits](staged-commits.md), with the client's writes paced at 500 µs | 1,589; 1,744; 1,645 | 1,088; 1,154; 1,044 |
| **Calls of a contended row's holder are not paced** | 1,699; 1,935; 1,673 | 1,134; 1,128; 1,261 |
| Replies before the writes to peers | 1,807; 2,075; 1,953 | 1,117; 1,193; 1,201 |
| The same, and the loop yields to the sender | 1,971; 2,019; 1,725 | 1,101; 1,244; 1,104 |
| One unapplied entry instead of four | 2,089; 1,962; 2,073 | 1,168; 1,143; 1,136 |
| Two | 2,081; 2,210; 1,723 | 1,184; 1,189; 1,121 |
| The loop spins for 400 µs before it sleeps | 1,468; 1,923; 1,757 | 880; 1,343; 1,154 |

Pacing was a hard limit of 2,000 a second, which a private machine now exceeds. I expected it to explain most of the gap, and was wrong.
The others gain up to a quarter on one shard, and nothing consistent with two. All but spinning lengthen the median commit call by up to 13%, and would apply at peak too, so none was kept.

`TxnOptions.RoutingKey` removes the hop between coordinator and row: 126-137 commits a second become 243-281 with 2 ms added. A client could instead learn
its most contended shard. That would move all its transactions to one loop's admission gates, so it is left to the caller.

## Pipelined

The loop's profile is flat: 20% shard messages, 20% coordinator messages, 18% grants and Raft, 13% client calls, 12% socket writes and 4.5% reading the clock.
The row passes on once per round of the loop, and an iteration had four rounds. With 32, three alternated runs went from 31,400, 39,200 and 48,300 a second to
50,600, 51,200 and 50,800. Rounds now continue for 400 µs instead, which bounds the delay of other frames. A round without new input no longer reads the clock.

## Peak with 2 ms added

The generator, the proxy and the nodes use 94% of the 32 cores, and the median lock call takes 12-15 ms. An interactive hold is one such round trip, so a row
with 100 locks a second is above its capacity, and waiters grow. Pipelined calls hold the row for no round trip, and meet their target.

On loopback and a private machine, one run met the target with 56 ms. On a machine that also ran builds and simulations, the transfers' p99 was 240 ms in one run, and 1.6 to 6.5 s
in six later ones, in which the generator itself was 50 to 600 ms late at p99. Two such runs at 80,000 a second with 2 ms added had 4.1 and 6.2 s.

## Peak on separate machines

Seven servers and three generators of 8 cores at d5b6331, two runs of 40 s for each form. **Both forms miss their p99 target.** The median server used 3.3 cores,
and its tunnel and kernel 2 more. The UDP round trip rose from 3 ms to 7-9 ms between servers, and from 2.5 ms to 4-5 ms from a generator.

| Form | Transfers: p50, p90, p95, p99, ms | CPU per commit, µs |
|---|---|---|
| Interactive | 91, 297, 700, 4,140; and 98, 531, 1,870, 6,002 | 210-216 |
| Pipelined | 37, 108, 138, 234; and 35, 103, 135, 255 | 205-206 |

The median interactive lock call took 11-14 ms, which again exceeds the 10 ms that a row with 100 locks a second allows. In the second run, one generator
was 108 ms late at p99, and had a lock call of 21 ms and a transfer p99 of 8.1 s; the other two had 4.7 s.

Event loops reported overload in every run, and 0.3-1.2% of the attempts were refused and retried. The pipelined tail was not profiled, so the share of
those retries in it is unknown. The second pipelined run counted three elections, whose cause was not found.

## Cost at the ordinary peak

`gollard` at 120,000 a second for 7 s on that shared machine, alternately with staging, unpaced holders and extra rounds disabled and enabled. The ranges overlap.

| | CPU per commit, µs | Commit p99, ms | Lifetime of 2-6 members, p99, ms |
|---|---|---|---|
| Disabled | 172, 168, 171 | 51, 29, 41 | 44, 21, 30 |
| Enabled | 169, 168, 158 | 27, 41, 226 | 21, 29, 234 |

The third enabled run outlasted its reservation of the machine, and probably overlapped another load. It was not repeated.
