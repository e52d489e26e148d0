# Ledger traffic on one commit

**Problem.** [Increments](increments.md) and the [hot-row fixes](hot-row-fixes.md) were each measured by their author, on different commits and on 7 to 10 shared cores.
No program in the repository could repeat those runs. `scripts/measure-ledger.sh` now does, and this entry has its results for a1568d4f.

## Rates

One quiet 32-core virtual machine; three nodes, 400 shards and 2 ms added. The script ran each case for 3 s on one cluster. A separately written generator
with the same transactions ran them for 5 s. Every balance was exact in both. Figures are commits a second.

| Step | Case | 0fdc673b | Script | Second generator | Required; target |
|---|---|---|---|---|---|
| `Increment` | Uniform | 40,500, with `Add` | 36,078 | 41,330 | |
| | Zipf 0.99; 1.2 | 4-10% | 39,170; 41,433 | 43,308 | 50%; 85% |
| | Near the minimum | 4-8% | 17,720, with a p99 of 505 ms | 18,194 | That of `Add`; 30% |
| | One fee: first; middle; last | 0.2% | 34,083; 34,724; 25,275 | 36,286 | 40%; 70% |
| | Two fees | 0.2% | **22,090** | **23,409** | 40%; 70% |
| | Two fees at 45 ms | 5 | 9,440 | 15,148 | 5,000 |
| | TPC-C's locks | 3,600 | 11,495 | 12,042 | 10,000 |
| `Add` | Uniform | 40,500 | 42,243 | | |
| | Near the minimum | | 3,377 | 4,157 | |
| | Hot row last | 21,700 | 21,256 | | |
| | After an earlier call | 260-390 | 30,152 | 19,982 of 20,000 | 9,000; 20,000 |
| | After a shared read | 2,770 | **15,361** | **16,861** | 10,000; 20,000 |
| | Hot row first | 80 | 367 | 368 | 250 |
| | Bookings' p99 in a convoy, ms | 1,900 | 30 | 32 | 150 |
| | Settlement, ms | 3,400 | 30; at most 43 | At most 44 | 300; 100 |

| Disturbance | `Increment` | `Add` |
|---|---|---|
| 3 holders, 3 readers and 3 deadlocks a second on the fee account: rate; slowest second; backlog drained after | 20,870; 20,199; 23 ms | 20,568; 20,404; 30 ms |
| `SIGKILL` of the fee account's leader: mean of 6 s; slowest second; longest call. No call failed or was retried. | 18,616; 1,691; 1.2 s | 15,224; 1,182; 1.3 s |
| 2,000 interactive holders a second, ten times the row's capacity: p99 of 3,000 other transfers a second | | 21 ms |

With the [rewritten client](client-core.md) and the servers of 88c64df2, the script gave 40,066 uniform, 38,840 at Zipf 0.99, 24,106 near the minimum (`Add`: 4,488), 28,217 with the fee last, 24,444 with two fees,
9,662 at 45 ms, 11,662 for TPC-C, 30,414 after a call, 19,873 after a read and 373 with the hot row first. The convoy's p99 was 30 ms, and a settlement took at most 41.

Three runs of b56f6f5b, which also has scans and paced loops, alternated with a1568d4f, met every required figure again: 37,400-38,300 uniform (a1568d4f: 37,800-42,200), 100-102% at Zipf 0.99,
17,200-21,300 near the minimum (`Add`: 3,800-4,000), 62-88% with one fee, 53-57% with two, 9,600-9,800 at 45 ms, 10,700-11,300 for TPC-C, 27,100-27,600 after a call, 14,700-15,400 after a read, and 338-352 with the hot row first.
The convoy's p99 was 33 ms, and a settlement took at most 51. Most rates are 3-9% lower than those of a1568d4f.

## The workload `ledger`

`scripts/measure.sh --workload ledger --duration 21s`, with five nodes and the generator on that machine. One run each; `verify` passes all.

| Offered | Median second | Transfers: p50; p99, ms | Server; generator, µs per commit | Loops busy | Sustained |
|---|---|---|---|---|---|
| 60,000 | 59,945 | 30; 84 | 353; 59 | 72% | Yes |
| 80,000 | 80,082 | 39; 100 | 270; 50 | 79% | Yes |
| 100,000 | 97,364 | 170; 2,867 | 226; 57 | 90% | No |

## Faults

- `chaos --faults all` passed `ledger` twice, on five nodes for 150 s, with snapshots. At 3,000 a second, 25 faults ended 225 of 450,000 attempts. With `credit_limit=1000`,
  which fails 95% of the transfers, it had 30 faults and 237 deadlock victims.
- The client of 0fdc673b added to 399 rows for 25 s while the current one incremented them. Proxies dropped replies and closed each connection about once a second.
  Of 6,436 and 8,891 commits, 285 of the former lost their rows with the reply. Every row had the exact sum.

## What stands in the way

- **Two fees, and a fee after a read,** are limited by one event loop: it was 93-95% busy in runs on 8 cores, and the others 31-69%. With two fees, the last one's shard is the primary and
  the coordinator of every transaction. Only less work per transaction on a loop can raise these.
- **`ledger`** is limited by CPU time: 226 µs per commit on the 21 cores that the nodes get. No row limits it; at most 73 transactions waited.
- **At 45 ms, the first 2.3 s are slow.** An admission window doubles once per round of transactions, so a burst of 4,096 needs eight rounds. That is the whole p99.
- **Near a bound, a slow holder stops the account.** A refused increment waits for all holders, and one of them may wait 2 s for a batch. With `credit_limit=1000` and faults, the p90 was 5.9 s.
