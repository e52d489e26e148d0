# A second stream for floods of values

## Problem

A node stops reading a stream whose commits it cannot keep up with. HTTP/2 then delays every call behind them, so one class's flood stopped the other classes of its `Client`.

## Options

| Option | Judgment |
|---|---|
| A `Client` for each class | It was the documented workaround, and needs the application to foresee the flood. |
| A stream for each class | Streams are per event loop already, and each write then batches fewer calls. Not built. |
| A second stream for commits of 16 KiB or more | Built first. It left floods of smaller rows on the main stream. |
| A second stream for a class with 256 KiB of unanswered values | Chosen. It needs no size of a row, and a load below capacity rarely reaches it. |

## Measurements

Three local processes on four cores, with disks capped at 60 MiB/s. One `Client` locks many rows, one per goroutine, and then commits them all at once, with incompressible values.
It also runs 100 small transactions a second of another class. Their p50 and p99, one run per pair:

| Flood | One stream | By size | By class |
|---|---|---|---|
| 400 x 1 MB | 6.2; 17.6 s | 17; 925 ms and 28; 211 ms | 21; 171 ms and 18; 151 ms |
| 12,000 x 32 KB | 0.46; 3.4 s | 23; 597 ms | 17; 543 ms |
| 50,000 x 8 KB | 10.6; 36 s | 1.6; 4.0 s and 0.7; 3.8 s | 36; 701 ms and 15; 614 ms |
| 150,000 x 1 KB | not measured | over 30 s for the flood | 54-109; 401-884 ms in 12 runs |

The remaining p99 was not profiled; the client and the nodes share the cores. Two classes that both flood still delay each other.

## A client that took its own backlog for a node's silence

Some floods ended with failed transactions and without a fault: three of the earlier runs, whose errors were not printed, and the last row in 2 of 6 runs by class, as `OUTCOME_UNKNOWN`.
In those that were traced, the client had left a node for silence 0.5-0.8 s after the burst began, and resumed 50,000 commits elsewhere. The flood then took 14 s or more instead of 3 s.

| Change | Runs in which the client left a node |
|---|---|
| None | 2 of 4 |
| The health check yields first, so that it waits behind the runnable goroutines, as a socket's reader does | 2 of 8 |
| Also, a check does not count while the last ping waits for the stream's mutex or a CPU | 0 of 12 |

The second change was not measured alone. One of the untraced runs, with 97 failures among 400 commits of 1 MB, had too few goroutines for this cause, and is unexplained.
With both changes, six such floods and three of 8 KB had no failure. The small transactions' p99 was 159-243 ms and 739-840 ms.
