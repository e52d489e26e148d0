# Programs with many classes

## Problem

Default classes are call stacks, so a program has many. A loop kept 16 apart, evicted any idle one for a newcomer, and merged the rest into `other`.
Congested classes are never idle. Once there were 16, every bystander therefore joined the backlog of the remaining ones.

The loads ran on three nodes and three cores, one run per figure. A row is held for 12 s, beside 1,000 transfers and 20 cycles a second in two other classes.
*Fee* is 1,000 bookings a second that lock a customer and one of 8 fee rows. *Stall* is 2,000 transactions a second that read five of 1,000 rows and write one.
Each of them takes a random class.

## Options

| Design | Fee, 30 classes: transfers' p99 | Stall, 30 classes | Stall, 200 or 300 classes |
|---|---|---|---|
| 16 classes, then `other` | 545 ms | Transfers fall to 1 a second; no recovery in 10 s | |
| A second `other` for the names with marks | 19 ms | Transfers' p99 72 ms; no recovery in 10 s | |
| And congested classes share their lowest windows | | Recovery in about 5 s | Transfers wait 23 s; no recovery |
| And only a more used class evicts another | 17 ms | The same, but cycles wait up to 5 s in one of two runs | Transfers' p99 72 ms; recovery in about 5 s |
| **256 classes, of which only the congested ones beyond eight are merged** | 16 ms | Transfers' p99 64 ms, cycles 70 ms; recovery in under 5 s | Transfers' p99 89 ms; recovery in about 6 s |

With 100,000 names, the chosen design recovers in about 5 s, and transfers have a p99 of 62 ms. One class alone recovers at once.

## Why the others failed

- Each limiter admits a few transactions a second at its lowest window. Those of 17 classes kept the table full.
- A class whose transactions all waited without a slot counted as idle. Its successor started with an open window, so 300 classes were not limited at all.
- A shared limiter learns which names are congested only by admitting them, and their marks close its window first. A class that was rarer than the congested ones
  waited behind them. Growing that window for each transaction that left it did not help.
- A use count that colliding names shared let rare names evict a much used class.

A table still fills further with many classes than with one, because each name needs one mark on each loop before it is merged.

## Bystanders in the same class

Transfers' p99 in the 5 s after the fee row is released, one run each:

| Load | Before | Congested classes share their contended keys; four times as many keys | And marks of transactions over 1 s old remove at most a quarter per 250 ms |
|---|---|---|---|
| Bookings and transfers use the same 50 classes | 713 ms | 31 ms | 28 ms |
| One class; transfers begin with a new key | 808 ms | 822 ms | 69 ms |
| A class per transaction | 312 ms | | 15 ms |

In the second load, hundreds of waiters were marked at the release, and took the window from over 50 to 0.4.
