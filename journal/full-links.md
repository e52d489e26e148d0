# Goodput on full links

## Problem

Beyond the capacity of their links, three nodes kept 70-84% of the goodput of a closed loop. Every inbound byte is needed, so the roofline is their three inbound links:

| Load | Inbound bytes per transaction | Roofline | Closed loop | At twice that | Link use there |
|---|---|---|---|---|---|
| Two values of 4 KB, 100 Mbit/s | 8 KB from the client, 2.7 KB to the second leader, 16 KB to followers | 1,400/s; 1,310 without any credit limit | 1,227 | 888 | 77% |
| 64 KiB, 300 ms of think time, 200 Mbit/s | 197 KB | 381/s | 270 | 222 | 62% |
| Two of 256 KiB, 200 Mbit/s | 1.75 MB | 43/s | 32 | 27 | 66% |

So most of the loss was idle time. With 4 KB, a tenth of the bytes was also wasted.
The figures are single runs of 5-8 s on three cores, which the link's proxy and the client shared. Equal runs differ by about 5 points, and with large rows by 15.

## Causes

| Cause | Change | Alone |
|---|---|---|
| The health score's link benchmark sent up to 1.8 MB a second. On shared cores, the discount for CPU waits hid its delay, and so shortened its pause. | The pause follows the whole delay. | 4 KB: 77% to 83% |
| Clients' uploads and the batches of other windows made the delay exceed an allowance of 5 ms, with the link a quarter idle. | 10 ms | 83% to 86%; the cycle p99 rose from 116 to 198 ms |
| A sender that waited to send a large value missed the drain, and took the queue for its baseline. That had ruled out a larger allowance. | While a window is full, only a sample from a drain raises its baseline. | 32 modelled senders of 8 KB: queue p99 45 to 37 ms; 46 ms with the new allowance |
| A queue of over 330 ms outlasted each drain, and grew to a second. | A drain lasts at least two round trips. | Variants of the model that had a queue of 1.1 s had 60-150 ms |
| One or two large values are a long delay, so their marks kept the queues empty. | Six per node weigh as one mark. | Simulated 256 KiB: 21 to 23-24/s |
| Lock requests were marked for a delay that Raft entries caused, and so were bystanders. | Those entries count as the largest class. | Without any such marks, 64 KiB had 88 and 83% instead of 82 and 78% |
| An idle window held eight values of 1 MiB. One run **violated P3** with a cycle of 2.02 s. | It holds what a slow link carries in 30 ms, and at least 1.5 values. | Not measured alone. Cycle p99 was 0.3-0.6 s in four runs, against 0.7-2.6 s in three. |

The marks for large values were first counted per event loop. Twenty loops then admitted 70 MB, and a simulated case fell to 82%.

With all changes, goodput at two and five times the capacity was 92, 100% and 93, 85% for 4 KB; 88, 77% and 92, 84% with think time;
97, 94% for 256 KiB; and 99, 94% and 83, 77% for 1 MiB.

## Tried and not kept

| Design | Result |
|---|---|
| No marks for links, or no drains | No gain with 4 KB |
| Pacing a window over its round trip | 4 points on real processes, and 10% in the simulator. But a paced sender does not see its own burst, and takes the share of others: the 32 senders had a queue p99 of 55-300 ms. |
| Shrinking only after 50-100 ms of lateness; slower growth and shrinking | Within the noise, once the allowance was 10 ms |
| Fragments for every value that takes over 5 ms | 1 MiB: cycle p99 0.2-0.4 s, but 22-24/s instead of 31-37 |
| The same tolerance for large values in both windows; no pause on an uncongested link | No gain in the simulator |

## Large pipelined calls with a deadline

An `AsyncTxn` passed no upload window. With 300 KB a call and a deadline of 1 s, the link carried calls that were already canceled, and goodput at five times the capacity was 1%.
With the window it is 76%. The lookup of such a canceled call reported `LOCK_LOST`, and now `CANCELED`.

## Many clients

Twenty `Client`s ran `RunSteps` with 64 KiB on links of 200 Mbit/s. Each may upload the least size of its window, whatever the cluster serves.

| Least size | Goodput at 2 and 5 times | Result |
|---|---|---|
| 4 MiB | 83; 57% | **4 P3**, and a node avoided |
| 1 MiB (chosen), two runs | 91; 82% and 82; 80% | No violation; cycle p99 0.3-0.7 s |
| 512 KiB | 89; 80% | No violation |

Calls that wait for a row fill a smaller window sooner. Beside 125 stalled calls of 16 KB a second, pipelined calls of the same class and client had a p99 of 1.8 s.
Many more clients would need a share that the node grants in bytes.

## One slow link

Shared cores also hid a link of 100 Mbit/s from the score of its avoided node. Its leaders returned after 9 s, and goodput fell to 23%. Such a node now recovers only by its undiscounted time.
It then stayed avoided in both runs that found it slow, with at most 2 GiB on a node.

## Still open

- Thirty-two new senders on 25 Mbit/s, without an earlier sample, keep a queue of 430 ms in the model.
- With think time, admission stops and restarts: a new transaction needs 300 ms to reach the queue that has just drained.
- Replies to clients take no credit. Eight clients that read 128 KB rows filled the nodes' links, and the small transactions of one of them kept 13% of their rate.
