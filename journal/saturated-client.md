# A saturated client took its own delay for a silent node

- **Found by** a model's overload check: 1 in 500 calls with a lock timeout ended as `UNAVAILABLE` without a fault. With 100,000 goroutines on one core, 18% and 39% did.
- **Cause.** After a call's limit, the client pings the node and sleeps. A goroutine that a timer wakes overtakes the others, so it found no answer while the ping or its answer still waited for the client's CPU.
- **Fix.** It yields before and after that sleep, which shows how long other goroutines wait. A ping with 50 ms of such delay is repeated, up to 20 times.
- **Result.** None of 263,000 and of 321,000 calls ended as `UNAVAILABLE`, on real processes.
- **Cost.** A saturated client notices a paused node later than 300 ms after a call's limit.
- **Test.** `TestLimitedCallIsAnsweredInASaturatedClient`.

## Two overloads that did not recur

| Load, on three real nodes for 30 s | Result of one run |
|---|---|
| One shard, rows of 64 KiB at twice the capacity of disks of 32 MiB/s | No late loop and no election; cycles of at most 86 ms |
| Forty clients with pipelined calls of 512 KiB, on full links of 200 Mbit/s | No election; cycles of at most 678 ms |

`verify` found no violation in either. The cause of the earlier stall of 800 ms stays unknown, so it has no test.
