# Large key sets

Eight transactions each locked 9,000 keys of 900 bytes on one shard, and then deadlocked in pairs. With five nodes on ten cores,
this caused about 80 elections, or single `LOCK_LOST` outcomes, without a fault.

The first guesses were wrong: a lock request has at most 256 keys and is not repeated, and no profile showed quadratic work.
The event loop instead spent its time copying into newly allocated memory, in three places.

| Cause | Effect | Change |
|---|---|---|
| The grants filled a 64 MiB event log segment. The next one restates the lock table in one iteration, in a slice that grew by 25% at a time and was then copied twice. | 0.53 s of loop time in `FlushEvents`, and elections | `chunkedBuffer` shares full chunks between the sink, the stream and the file: 0.13 s. |
| The coordinator grew each call's key buffer key by key, and copied each key to find its shard. | 0.40 s in `startCall` | One allocation: 0.12 s. |
| A fence has all of its victim's keys. The leader appended four 8 MB entries in one flush. | 0.28 s in `handleReady`. Clients resumed elsewhere, which fails above 1 MiB of keys. | A fence is encoded once, and an entry of 2 MiB or more is applied before the next is appended. |

Submitting the restated records in several blocks would have been shorter, but a crash could then leave half a table in the log.

With only the allocations removed, one of five runs still had a `LOCK_LOST`. With the paced entries, twelve runs had no election and no `LOCK_LOST`.
Two of them refused one or two unrelated transactions as `OVERLOADED`, as one of four runs had before.

Restating a table still takes one iteration, about 2 ms per MB here, so a loop with several hundred MB of locked keys would probably still stall.
