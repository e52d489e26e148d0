# Fewer hops and syncs per cycle

## Problem

An idle two-member cycle must end in 2 ms. The starting design ran probe, trace, pin and fence, certificate, release,
acknowledgment and lift one after another: about 15 hops and two syncs. At 0.1 ms a hop and 0.3 ms a sync, that is over the
target before any queueing.

## Changes

These were designed in before the first commit, so each gain is a count of sequential steps, not a timed difference.

| Change | Saves | Why the promises still hold |
|---|---|---|
| The probe carries up to 8 members, and leaves full segments on the wait that ends them | The trace: n hops become n/8, and none up to 8 members | A path is only a claim until it is pinned |
| Release overlaps the certificate's Raft commit | 2 hops and a sync | The decision is already irrevocable, and its edges' records are durable. The client hears `DEADLOCK` only after the certificate |
| Shards tell each other of their release | 1 hop | The same confirmations lift the fence |
| No fence if the victim holds locks on one shard | A Raft round | One shard releases all its rows in one step, however it ends |
| A transaction begins on the leader of its first key | One network hop for that lock's edge | Placement only |

A two-member cycle now takes at most 8 hops and one sync: 4 for the probe, 1 to the resolver, 2 for the pins, 1 for the release.

## Simplifications

- **Fences are never canceled.** A fence per resolution needs a cancel message, which can be lost or overtaken. A fence per
  transaction blocks only what its locks block, and ends by the same rule whether it commits or aborts.
- **No back pointers and no set of seen probes.** A lock keeps the highest origin rank that it has forwarded. A probe at or below
  it may have been there, and is replaced by a new launch. One integer replaces a table with expiry.
- **Pins are not doubled on retry.** They cannot outlast the 400 ms lease anyway. A slow sync fails one attempt, and the next finds
  the records durable.

## Rejected

- *Deciding before the edges' records are synced* would remove the last sync, but a crash could then leave an abort without evidence (P2).
- *The whole path in the probe* costs O(n^2) bytes: about 12 MB per lap of 1,000 members.
- *Tracing segments in parallel* could save at most a quarter of a long cycle's hops. Not built.

## Early syncs (02b9b78)

A pin waited for its edge's records to be synced, after the probe's lap and two more hops. The sync now starts when a probe lifts the wait's lock or returns
through it, or when the wait of an already probed transaction begins. A wait at the tail of a chain does neither, so `gollard` syncs about as often as before.
At peak, alone: time to decide 1.78 to 1.04 ms at the median, lifetime 3.6 to 3.0 ms, and p99 11.0 to 10.5 ms. At 5,000 txn/s, deciding went from 0.97 to 0.59 ms.

The first version looked at every holder for every wait, and 3,000 upgraders of one lock stalled their loop ([bugs.md](bugs.md)). Locks with more than 8 holders are now left out.

Not built: pins that the origin requests on the resolver's behalf. They would save one hop when the victim waits elsewhere, about 0.9 of 6.5 hops on
average, but need a new message and a new argument for the pins' expiry.

Wrong belief: *the measured cycles include the fence's Raft round.* Each member of a `gollard` cycle holds one row, so no victim was ever fenced.
The parameter `extra_rows` now measures that path; the figures are in [urgent-messages.md](urgent-messages.md).

## Jumps for long cycles (91ed5fa)

I first judged a sequential lap good enough, because 1,000 members took under a second at peak. A fault soak showed otherwise: in the burst after a
restart, a hop took 3 ms, and rings of 469 to 955 members outlived 2 s.

Weaker probes have usually crossed most of a long ring before the winner does. Each now leaves its 8-member segments as jumps. The winner sends a copy to
each segment's end, and trails edge by edge, so the rank invariant is untouched. A jump is used once, because a stale one that stayed would spoil every
retry. A chain that only ever grew at its tail has no earlier probes, and gains nothing.

| | Before | After |
|---|---|---|
| Sequential hops for 1,000 members, simulated, 8 seeds | 1,134-1,140 | 480-554 |
| Messages per wait, worst 300-chain order | 14.0 | 14.3 |
| At peak, longest 300-ring in each of three alternated runs, ms | 4,848; 355; 236 | 2,553; 125; 200 |
| 1,000-ring | 2,921; 549; 656 | 1,960; 297; 427 |
| 2,000-ring | 3,317; 1,091; 1,930 | 1,396; 525; 641 |
| p99 of 2-6 members, which never jump, ms | 256; 19.7; 10.2 | 249; 10.8; 13.6 |

In the first pair of runs the virtual CPUs waited 800 s for their host, against 3 to 101 s in the others, and both commits violated P3.
