# Idempotent calls

## Problem

A Python client needed a stream, resumes and lookups, and still stalled for 12 s on a paused node. We wanted one unary call that any stub can repeat.

## Who runs the call

| Option | Verdict |
|---|---|
| The Go client inside the node | Not built. It routes to the primary's leader, but each node would need a client certificate and a connection to every other, each call would be encoded twice, and the simulator could not run it. It also cannot write the results of a pipelined call in that call. |
| A session of the node's own coordinator | Chosen. With a record, every failure has one answer: send it again. So the runner needs no resume, lookup or reserved ID, and is about 150 lines. |

The record is step 0 of an ordinary pipelined call. An existing record fails that step, so a duplicate takes the existing path of a failed condition, which validates its read.

A failed condition must commit the record and nothing else. A shard that has prepared ahead would apply its writes with that commit, so these calls never prepare ahead.
We expected that to cost the hot row its rate. It did not show: staging and delegation remain, and the CPU limits first.

## The key space

Any 1 to 1,024 bytes are a client's key.

| Option | Verdict |
|---|---|
| A reserved short prefix | Refuses keys that a release has accepted, and puts a hole in the range of every scan. |
| A flag beside each key | Touches every message, lock and row, for all transactions. |
| Keys above 1,024 bytes that sort last | Chosen. Scans, exports and old data need no change, and `FindShard` has one more comparison. |

The price is a key of 1 KB in each message and log. Small transfers, 256 callers, three nodes and the generator on six cores, three alternating runs:

| Variant | Calls a second | Node CPU per call, µs | Allocated per call |
|---|---|---|---|
| Pipelined call on a session | 20,300-25,200 | 125-151 | 5 KB |
| Idempotent call | 8,500-10,600 | 344-380 | 42 KB |
| With a prefix of 16 bytes (an experiment) | 9,100-10,600 | 310-328 | 17 KB |
| With the record on the shard of the last row | 10,200-12,500 | 279-316 | 32 KB |

So the long key costs about 12% of the call, and the additional shard about 20%. The profile is flat otherwise: gRPC's streams take about 14%, and the sort of long keys in the row store 6%.
That sort now passes a common prefix once, and takes 0.14 µs per record and replica instead of 3.3-3.8.
On a hot row the profile is as flat: the event loops have 44% of 238 µs, gRPC's goroutines 19%, and the Go scheduler 10%. No single change would close the gap.
A row store that abbreviated the prefix is the next step, if records ever dominate a cluster.

## Expiry

An index by time would add a write to each call. Instead a leader reads all its records four times per retention period, and deletes through ordinary transactions, so
snapshots, backups and the event log need no special case. The model shows that the deletion must expect the value that was read: a former leader's late deletion otherwise removes a new record.

## A paused node

Its calls hold their record and rows until `timers.coordinator`. A repetition ended 2.8 s after the pause, and the Python example's slowest payment took 3.0-3.5 s through kills and pauses of each node.
A duplicate could end its original at once, since both are the same request. That needs a new shard message, and would not free the rows of the node's other calls. It was not built.

## Calls that wait

Other unary calls are short, and the bounds that this one inherited assumed that.

| Case | Result | Now |
|---|---|---|
| 2,000 blocked calls of 9,999 steps, 80 KB each | 6.7 GB on the node. 6,000 calls of 1,500 steps were below the size that is charged, and took 2.5 GB. | Each step is charged before it is decoded. A node with 512 MiB stays within them. |
| 1,024 blocked `RunStepsOnce` on one connection | Their holder could not open the stream for its large commit. No detector sees that cycle. | The client leaves 256 streams free. A connection of their own would double the connections and their health checks. |

## Wrong guesses

- A gateway that started the runners itself broke a test that counts its callbacks. They belong to the engine.
- A call cannot reserve memory for its response while it waits for locks, as snapshot reads do. But it can be repeated, so a large response that finds no memory is discarded.
