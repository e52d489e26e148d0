# Stopping a shard that has lost data, and repairing damaged rows

## Problem

Recovery treated a first start and a wipe alike, so a shard whose replicas were all empty started as new. Three flipped
bits quarantined three nodes, and 45 of 48 shards then served as empty. With two wiped replicas, a shard silently continued
from the third, however stale. Rows older than the log made a replica discard its log too.

## Telling a wipe from a first start

| Option | Result |
|---|---|
| An explicit bootstrap command | Reasoned only. It is the only complete answer, but adds a step to the released procedure. |
| A token in `cluster.yaml` that the first start consumes | Reasoned only. An old copy of the file brings it back. |
| Clients present the identity of the cluster that they last saw | Reasoned only. The shard is created before a client connects, a restarted client knows nothing, and any client could stop shards. |
| Each leader notifies other nodes per shard | Reasoned only. Messages and links grow with the shard count. |
| A grow-only set of created shards, stored twice per node and sent to 8 observers | Chosen. 50 bytes at 400 shards, 8 messages a second per node, and every node knows every shard. |

A shard is registered at its first commit. Before that, a crash can legitimately leave it empty again.

Nodes that an old file does not list can only dial in, so a new group waits 0.5 s. Removed nodes were no longer dialed at
all. Keeping every removed address would dial retired machines forever. Any listed initial node already passes the set on,
so a node dials one removed initial node only once none is listed.

The price: `cluster up` with 3 nodes and 48 shards is ready after 1,181 to 1,248 ms instead of 532 to 551 (three
alternated runs), and a new cluster waits for nodes that hold no replica of the shard.

## The stop rule

Each replica stores `lost`, an upper bound on what it acknowledged and no longer holds: unknown after a start without
state, or the position that the log salvage reports. A voter has lost entries if the best reported log is behind that bound.
A replica does not join, or lower its catch-up target, while it belongs to a quorum of such voters. One rule thus covers
wipes and damaged logs, and two damaged logs do not stop a shard whose third log reaches both bounds.

## Damaged rows

The log is intact, so the replica stays in Raft and only its rows are replaced. It must be able to lead: if the one intact
replica lacks the newest entries, nobody else can pass them on. For the same reason the disk now keeps entries that a
member lacks. An intact replica that lags beyond both other logs cannot repair them. Merging rows from several damaged
copies would cover that, and was not built.

## Wrong guesses

- **A voter without state in a group with entries was wiped.** It may still be in its first start. One real wipe then
  stopped the shard, in 3 of 600 seeds. The first election now waits until all voters have durably joined.
- **A removed member has lost nothing.** A wiped voter can first hear of an outdated removal.
- **Only members report damage.** A late heartbeat response started a snapshot to a removed node, which blocked the
  loop's one transfer for 30 s (1 of 3,000 seeds).
- **The first stored entry can serve as the log's base.** It was the one entry that the intact replica lacked.
- **The rule holds before the first commit too.** In Spin, two wipes before it let a term repeat, and a delayed append of
  the wiped leader overwrite the new group's first entry. That needs both wipes within about a second of the creation, and a
  frame that outlives its sender by over 0.5 s. [A later fix](repeated-first-term.md) closed it.

## Evidence

Removing one mechanism at a time, with 100 seeds of the random wipe and damage tests:

| Removed | Random seeds | Scripted tests |
|---|---|---|
| Registry | 31 fail | fail |
| Lost quorum rule | 3 fail | fail |
| Campaigns of damaged replicas | 26 fail | fail |
| Stored `lost`, creation delay, observers, retention on disk, unknown loss after a removal, intact majority before a removal (each) | none fails | fail |

On 3 processes with 48 shards at 3,000 txn/s, one `chaos` run with 11 kills and disk faults passed `verify`, and stopped no shard.

## CPU time of stopped shards

Five nodes with 400 stopped shards used 1.1 cores in all under `gollard` at 5,000/s, which looked like a busy loop. The profile has none: half was there without clients, and the rest is
spread over receiving, delaying and ending 11,000 attempts a second. At 40,000/s the sum was 1.3 cores.

A stopped replica now repeats its survey once per election timeout, not on each tick, and discarded Raft log lines are not formatted. Without clients, a node that has lost its data fell from
0.10 to 0.06 cores. Under the load it stayed at 0.2.
