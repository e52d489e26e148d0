# Hot rows without a new lock mode

Five changes, each with its own entry. Each load below needs only the change in its row.

Three nodes and 400 shards (five nodes for the last add), with 2 ms added to each round trip, which makes it about 3 ms. Nodes, proxy and generator had 10 cores of a
busy 32-core machine. The seventh release and e73341b3, which also has other changes, ran alternately, three times each. All balances of the three-node runs were exact.

| Load | Change | Seventh release | Now | Goal; target |
|---|---|---|---|---|
| Hot row last, after a shared read on another shard, commits/s | [Staging limit](staging-limit.md) | 3,002; 2,904; 2,537 | 21,175; **19,042**; 20,633 | 10,000; 20,000 |
| Hot row first, commits/s | [Choice of the primary](primary-choice.md) | 87; 88; 80 | 399; 339; 402 | 250 |
| Hot row last, after an earlier call on another node, commits/s | [Delegated add](delegated-adds.md) | 334; 376; 343, of 10,000 offered | 19,919; 20,017; 19,898, of 20,000 offered | 9,000; 20,000 |
| p99 of 3,000 bookings a second, beside an updated tariff and its 2 s reader, ms | [Convoys](convoys.md) | 1,987; 2,010; 2,010 | 29; 61; 31 | 150 |
| Median settlement of 2,000 accounts in key order, ms | [Rounds](large-calls.md) | 3,695; 3,675; 3,445 | 25; 28; 28 | 300; 100 |
| Control: hot row last, commits/s | None | 23,933; 24,430; 26,322 | **21,574; 18,152; 21,893** | |

The control is about 15% slower. Builds directly before and after the first four changes gave 22,700-23,500, and 22,100-23,100 with one run of 18,900.
e73341b3 gave 20,200-26,900 in the same series. So those four cost a few percent at most, and the rest was not isolated. In the first and last rows, the hot row's event loop is 90-98% busy.

## Other interfaces

One run each, on 8 cores. `AsyncTxn.CommitSteps` equals `RunSteps`. The convoy's p99 is 36-47 ms and the settlement takes 33-38 ms through every interface.
An interactive transaction holds its hot row for its client's round trips, and none of these changes shortens that:

| Commits a second | `RunTransaction` | `AsyncTxn` with provisional reads | `Txn` with committed reads |
|---|---|---|---|
| Hot row first | 177 | 167 | 69 |
| Hot row last, after a shared read | 119 | 164 | 61 |

## The workload `ledger`, with exclusive locks

Three nodes on 8 cores, with 2 ms added, for 20 s. The hottest account is in 10.8% of the transfers, and is held for a round trip in half of those.

| Form | Offered | Median second | p99 of transfers | Sustained |
|---|---|---|---|---|
| Interactive | 600 | 599 | 64 ms | Yes |
| | 1,200 | 1,162 | 4.5 s | No |
| `--pipeline`, on 6 cores | 1,500 | 1,504 | 0.9 s | No |
| `--pipeline` | 3,000 | 3,019 | 2.3 s | No |
| | 4,000 | 3,938 | 3.5 s | No |
| | 5,000 | 4,651, with a growing backlog | 12.8 s | No |

Locks thus carry about 4,000 a second, of a target of 120,000. They miss the latency limit much earlier. The likely cause is a transfer that holds a hot account while it waits up to 2 s
for an account of a batch: the runs that were examined had a second in which commits fell by a third, and nothing else holds a lock that long. It was not traced.
