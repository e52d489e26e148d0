# Retry storms after an outage

## Problem

`scripts/soak.sh` on one 8-core machine never recovered from two kills of all nodes. For two minutes without a fault it committed about 300 of
4,500 transactions a second, with 20,000 waiters. The backlog grew to 540,000, although 20 refusals should end a transaction within 15 s. So
calls probably waited in a queue. The metrics and profiles are from a later restart, and cannot confirm that.

## Changes

1. After a refusal, the load generator waits up to 0.5-4 s instead of 0.05-1 s.
2. It obeys the client's retry budget, which `Client.RetryBudget` now offers to all callers with their own retry loop.
3. Refusals do not count toward a loop's 200 µs for client calls, only toward a limit of 2 ms. Reordering a stream's calls instead would need a second
   queue and a bound on it, and would not reach the calls that wait in the client.

## Results

The same trace with 25 s of arrivals at once and two kills of all nodes, on 6 cores of a busy machine. One run each:

| | Waiters at 22 s | Open at 57 s | One node's refusals |
|---|---|---|---|
| Before (4031174) | 29,800 | 39,900 | 246,000 |
| Change 1, with other commits since | 6,500 | 2,300, the usual number | 89,000 |
| All three | 3,300 | 14,800, and 5,500 at 67 s | 46,000 |

With 80 s of arrivals at once on 3 cores, seconds 27-47. The machine's load average was about 60, and its noise outweighs every option in commits:

| Changes | Commits/s, by run | Waiters | One node's refusals |
|---|---|---|---|
| None | 5,650; 2,720; 1,330 | 15,000-45,000 | 189,000-249,000 |
| 3 | 1,410; 8,270; 1,080 | 13,000-28,000 | 217,000-284,000 |
| 1 | 6,080 | 11,500 | 171,000 |
| 1 and 2 | 2,330 | 2,900 | 62,000 |
| All three | 5,250; 1,450 | 2,500-3,200 | 53,000-70,000 |

## Limits

The lasting collapse was not reproduced, and change 3 had no measurable effect. The nearest run had only change 3, 28,000 waiters and 400-1,100 commits a second.
A sweep's plan took 27% of the sampled node's profile there. Any such work for admitted transactions counts as overload, so one table's
contention can make a node refuse all tables.
