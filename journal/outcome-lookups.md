# Outcome lookups with any key

## Problem

Only the primary records a commit, and a lookup trusted its key to name the primary. Lookups of one ID also shared one query. Of 200
concurrent lookups of a committed transaction with four different keys, 195 said "not committed" on 300e835.

## Options

| Option | Result |
|---|---|
| Participants record commits too | Not built. It costs 8 bytes per written shard, and a key that was only read or is unrelated still gives a false answer. |
| The ID names the primary | Not built. The ID is issued at the first lock, before any write is known. |
| The caller asserts that the key is right | Not built. A wrong assertion is an argument that gives a false answer. |
| **Ask the key's shard, and then all** | Chosen: 0 of 200 wrong, and no cost per commit. |

A shard without a record cannot tell a lost commit from one on another, unreachable shard. So "not committed" for an arbitrary key must
depend on all shards. To keep recovery independent of them, the response also states the weaker fact, true for any key, that the
transaction did not commit *with this first write*. The client that sent the commit knows its first write, and needs no more.

All shards are asked twice. During one round, a transaction that is still open can lock a row on a shard that has answered, and commit there.

On 400 shards, one such denial takes 8-14 ms, against 1-3 ms. 200 at once for one ID take 2.3-2.7 s, against 0.1 s, because each loop
limits these queries to about 80,000 per second.

Read-only commits leave no record, and recording them would cost a Raft round. The answer is therefore defined as "wrote nothing".
