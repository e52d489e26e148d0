# Splitting the replica

## Problem

`replication.replica` had 114 methods and embedded five structs, so any method could change any field. Phases were implied
by a nil `RawNode` and several booleans. Heartbeats carried disk latency in `RejectHint` and `LogTerm`, and one `Code`
method defined both the stored and the transmitted membership.

## Options

| Option | Result |
|---|---|
| A package per job | Reasoned only. The parts share the log and the peers, so most names would be exported. |
| Interfaces between all parts | Reasoned only. Each would have one implementation, and message pointers would escape to the heap. |
| Concrete types that name the parts they use, with callbacks toward their owner | Chosen. Only the library adapter, `raftnode`, is its own package. |

A `leadership` is allocated per term, so its lease, proposals and follower state need no reset.

## Cost

`BenchmarkEntry`, 400,000 entries, both binaries at once on one core, in user seconds. The new binary also has the changes
of [lost-data.md](lost-data.md). Both make 2 allocations per entry.

| Variant | Before | After |
|---|---|---|
| As committed, on a busy machine | 5.35, 3.88, 4.69, 5.49 | 5.90, 4.26, 5.03, 5.98 |
| With the first two peers stored inside the replica, on a quieter one | 2.22, 2.17, 1.98, 1.84 | 2.42, 2.46, 2.16, 1.99 |

That is about 9% more, or 0.45 µs per entry on three replicas. The profile shows no single cause. The guess that the peer
lookup's cache misses mattered was wrong, so the second variant was dropped. An idle second allocates 310 KB instead of 690.

## A bug found on the way

A follower that already held a snapshot's position accepted it without installing. The leader counted that as an
acknowledgment, although the entries might be only in memory. Such a snapshot is now refused, and an ordinary append
finds the position. This was found by reading, and was not reproduced.
