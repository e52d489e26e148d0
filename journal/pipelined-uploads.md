# Pipelined calls on a full link

## Problem

`RunSteps` sends its values with its first call, so admission comes after the upload. With two 4 KB values a call and all three links capped at 100 Mbit/s,
goodput fell to 49% of 1,250/s at twice that load, and to 40% at five times. After the backlog was canceled, its calls were still uploaded for over 9 s.

## Options

- Quotas from the node would need a reserved ID when a call leaves their queue, and its transaction has read that ID before.
- A node that stops reading the stream leaves canceled calls in the client's output, and holders' commits behind them.
- A window in the client, before the call has a stream or an ID (chosen). A fixed size does not do: a node refuses calls with a deadline at once, which would free it as fast
  as the link uploads. So it follows the committed bytes, and a refused call keeps its share for 500 ms.

One run each, on four cores of a busy host:

| Design | Goodput at 1, 2 and 5 times the capacity | Bystander p99 | Normal latency after the cancel |
|---|---|---|---|
| None (on an idle machine) | 83, 49, 40% | 1.0-1.4 s | Not after 9 s |
| The window (chosen) | 74, 83, 83% | 138-203 ms | In the first second |
| Also a link allowance of 12 ms instead of 5 | 100, 86, 87% | 86-306 ms | The same |
| The window, and a drain every 3 s; beside a background job | 85, 74, 76% | 140-160 ms | The same |

The remaining loss is in the cluster: 128 clients in a closed loop also get 80% of what 32 get. The larger allowance was not kept. From 8 ms on,
32 senders of 8 KB values exceed the queue limit of `credit/window_test.go`.

With 1 MiB values on disks of 125 MiB/s, goodput with the window is 95-103% at two and five times the capacity, with no election. Without it, another machine had 64%, and violated P3.

The same window raised interactive first calls with 19 KB of keys from 47% to 88% at five times a link's capacity. Beside as many `Snapshot.Get` calls of 256 KiB,
the same client's small transactions went from 5 to 81 of 100 a second, but still have a p99 of 5-8 s.

Commits of 3 MiB on links of 400 Mbit/s waited in the client's output for so long that the nodes took it for a slow client, and admitted more. That once violated P3 and P9.
Large commits now count against the window, and a first call reserves as much for 250 ms. At five times the capacity, the p99 of admitted transactions fell
from 7.7 s to 1.8 s, and that of cycles from 2.0 s to 1.0 s.

Those reservations kept a busy class's window from becoming idle, so it never forgot a large commit. With 200 goroutines that write 100 bytes, one commit of 1 MiB
cut the rate from 12,000 to 800-1,800 a second for good. Each small commit now reduces the estimate by an eighth, and a waiting reservation gets its size when it is admitted:
20,000 a second before that commit, and 17,000-25,000 after it. A reset by the first small commit was not tried: it would leave a class of reads and large writes unpaced.
