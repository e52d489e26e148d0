# Transactions that survive a node

One failed node of five ended 57% of the open settlements. The goal was 99.9% survival, with no Raft round per lock and at
most 3% cost without faults. docs/survival.md has the result. All figures here are from 5 nodes and 400 shards on 10 cores of a
machine with a load average of 20-110, under `gollard`. None is at peak rate.

## Continuity instead of unchanged values

The plan was to let a late reclaim succeed if the row's value is unchanged. That is serializable, but two clients can then
hold conflicting locks and both commit, which `verify` rightly reports as P6. So a reclaim needs proof that nobody else was granted
the row: the directly preceding epoch, no conflicting grant in this one, and no replicated revocation. This also removed the hashes.

Two planned rules went with it:

- *A reclaim issues a new token.* A redirected copy of a commit request with the old token would get `LOCK_LOST` while the copy with
  the new one commits. The token is kept, and requests follow the claim without waiting.
- *Nobody reclaims once a commit request was sent.* Every commit during the 0.6 s of a failover goes to the dead node. The model shows
  that reclaiming is safe if the primary first looks for the commit, and a resume goes to the primary first.

## The intent

A victim must not wait again after its resolver fails. Median lifetime in ms of 2-6 member cycles without fences, in alternating runs:

| Intent | Without | With | Commit |
|---|---|---|---|
| A Raft round, parallel to the pins | 1.90, 1.62, 1.70 | 2.87, 3.14, 3.71 | faddc6d |
| In every replica's memory, with a lazy Raft entry (8 times as many cycles) | 4.38, 2.13, 2.17 | 3.37, 2.44, 2.30 | 58aa04d |

The second still costs about 0.2 ms in the two quiet pairs, which misses the 3%. In the full mix, where half of the victims need
fences, even the first was within the noise: 3.67 and 3.01 before, 3.12 and 3.63 after. So was server CPU: 421 and 409 µs per commit
before, 402 and 418 after. The coordinator or the victim's other shard would be free witnesses, but often share the resolver's machine.

The witnesses have a price. A replica that restarted must assume the worst of recent transactions. At first it kept that
assumption even though the new leader knew better, and an isolation 7 s after a crash lost 94 of 9,099. Now the leader replicates
what it knows, and the same run lost 1 of 10,473. After a crash of all nodes nobody knows: half of the open transactions end, and
faults 5 and 12 s later lost 10% and 2%.

## What else failed

| Observation | Cause | Change |
|---|---|---|
| A simulated cycle was never found | The reply to a replaced wait carried a rank floor, and the new owner ignored it | Probe again at the owner's first request |
| About 90 of 16,000 lost at a second fault | The client knew only the epoch of the first grant | Shards log lazily which epoch restored a transaction |
| 37 of 10,288 lost at a pause | The client left after 625-750 ms, when new leaders had already granted the rows | Leave after 375-500 ms: 0-2 of about 9,000 |
| At 30,000 txn/s, above capacity, the cluster never recovered | Not profiled. Claims were repeated every 250 ms, restarted calls bypassed overload refusal, and each route change visited every transaction | With all three changed, the same fault schedule recovers |
| An idle holder missed an epoch | A shard with a short log was not announced when its initial leader returned | Only the first epoch is unannounced |
| 564 false P5 violations on 270 machines | Inferred from three samples: `verify` took the midpoint of a slow call as a host's clock offset, and that host's time ran backwards | Wide bounds only limit the offset |
| Still false P5 violations with 100 hosts and requests that take 10-20 ms longer than replies | An offset's error exceeds the time between two holders of a hot row | Within that error, each key takes the order that explains its reads |
| A script committed a write after a later transaction had read the old row (P5) | The replaced coordinator aborted a prepare lazily, that leader failed, and the new owner committed the recovered prepare | Such an abort is applied before the release |
| A node that receives but cannot send lost 245 of 1,644 and 229 of 1,544 | Any message counted as contact | Only answers count: 1 of 1,647 and 0 of 1,582 |

## Result

At 15,000 txn/s, single crashes, pauses of 1.1-3.9 s and isolations lost 0-2 of 6,000-10,500 open transactions. A partition of
two nodes loses about 30%: some shards keep their quorum on each side, so coordinators on the other side expire.

## At peak on seven machines

Unlike the figures above, these are from 50b541a on 7 servers and 3 generators of 8 cores, at 120,000 txn/s without retries. Each row is one run.
The cells count the lost attempts among those that were open or committing.

| Load | Pause | Isolation | Power loss | `verify` |
|---|---|---|---|---|
| Interactive | 4 of 86,603 | 6 of 88,647 | 7 of 90,143 | Passed |
| Pipelined, with zones, dense graphs and snapshots | 6,786 of 79,865 | 7,026 of 80,884 | A zone of two: 14,650 of 77,944 | Passed |
| Pipelined, with zones | 6,390 of 76,086 | 6,865 of 73,960 | | Passed |
| Interactive, with zones and snapshots | 15 of 94,448 | 4 of 92,969 | | **2,306 false P5 violations** |

**Pipelined calls miss the target.** `COMMIT_STEPS` is never resumed, and the client begins it again only if it was the first call. A member of a `gollard` chain
holds a row and then waits for seconds in that call. In the third run, the paused node had coordinated 6,385 of the 6,390, and 6,359 were chain members. This is not fixed.

The violations were an error in `verify`. Its watermarks ignored snapshots, so a sum that scanned for 5 s was replayed after its versions had been dropped.
A temporary program found one consistent instant within the begin call of each of the six sums, and the same records pass now that watermarks include snapshots.

In the second run, one cycle that closed just before the isolation lasted 2.8 s. `verify` excuses it, and it was not examined.
