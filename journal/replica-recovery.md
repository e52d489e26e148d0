# Recovery from an empty or rolled-back disk

## Problem

Raft assumes that a replica remembers its votes and acknowledgments. One that returns with an old or empty disk can vote
twice in a term, elect a peer that lacks a committed entry, or extend a deposed leader's lease. It cannot detect this
itself. With etcd raft it also panics, because the leader's match index never falls. A follower's restart must not end
the leader's term, because that ends every unprepared transaction of the shard.

## Options

| Option | Result |
|---|---|
| A new replica ID after lost entries | Reasoned only. A rollback is undetectable, so queries are needed anyway. It adds three membership entries per shard, and after a power loss of all nodes any replica that is behind looks damaged. |
| The same ID, and an election to reset the match index | Rejected: it ends the term. |
| The same ID, with the match index reset in place | Chosen. One path serves first boot, restart, rollback and wipe. |

## Rule

After every start, replica X draws a random incarnation and runs no Raft. Its witnesses are all other voters of the
newest committed membership that it hears of, and of any later membership in a reported log.

1. **Revoke.** X queries every witness. A witness always answers, even while it recovers itself. On a new incarnation it
   replaces X's session token, which drops the old incarnation's messages, and as leader sets X's match index to 0.
2. **Collect.** Once all have answered, X queries them again for their terms and in-memory last positions.
3. X adopts the highest term and casts no vote in it. The best log of a committed voter is its *floor* (now `recovery.target` in the code).
4. X runs Raft. Below the floor it does not campaign, and votes only for logs at or above the floor. It keeps querying
   and lowers the floor to later reports, because a reported tail may have been unsynced and lost.

First boot needs no special case: all replicas report the initial position. A replica that a quorum reports as only a
learner needs no other answers, so it can replace a dead voter. If no other voter has any entry although the group
cannot be new, all configured nodes become witnesses. That covers a wiped founder of a one-node cluster that has grown,
and an old backup whose former peers have since been wiped.

etcd raft cannot lower a match index. The leader removes and re-adds the follower with `ApplyConfChange`, in memory
only. A placeholder voter keeps the quorum from shrinking in between.

## Why it is safe

The argument is in [docs/safety.md](../docs/safety.md#a-replica-with-an-old-or-empty-disk).

The price: with one replica dead, restarting another stops the shard, unless it [stopped cleanly](restart-tokens.md). `Override.LostNodes` skips a witness and so trusts
the local disk. `Override.ForceQuorum` makes the best survivor the only voter. Both are off because they can undo commits.

When a group may be new, and what happens beyond the assumption, is in [lost-data.md](lost-data.md).

## Wrong guesses

- **One round of queries suffices.** Spin (`spec/recovery.pml`) found two leaders in a term and a lost entry: reports are
  not simultaneous, and a leader may commit before its own sync. Two rounds pass the same model.
- **Every witness's log counts toward the floor.** A learner with an uncommitted promotion held the best log. It could not
  campaign, and no voter could reach it. Ignoring its log is safe only if a replica knows which membership committed its
  entries, so proposals now wait for a membership entry, at one commit latency per step.
- **A committed removal is safe to act on.** Going from three voters to two, the removal could commit on the leader and the
  removed node, which then deleted its copy. That voter's acknowledgments no longer count toward its own removal.

The last two passed the first 60 seeds, and together failed 19 of 2,500.

## Evidence

`TestRandomFaults` applies 80 random faults, heals and membership changes per seed to 6 nodes, with message loss,
duplication, reordering and clock drift. Removing one mechanism at a time, with 200 seeds:

| Removed | Random seeds | Scripted test |
|---|---|---|
| Floor | 55 fail | fails |
| Match index reset | not reached | panics |
| New session token | panics | passes |
| Lease from the send time | 13 fail | passes |
| Sync before acknowledgment | 4 fail | fails |
| Placeholder voter | 3 fail | passes |
| All nodes as witnesses | none fails | fails |
| Term adoption, second round, proposal barrier (each) | none fails | fails; written after this experiment |

On 5 processes with 400 shards at 3,000 txn/s, one `chaos` run with 9 faults passed `verify`. The longest replica
recovery was 0.7 s after a kill, 1.0 s from an empty disk and 1.7 s from an old disk.

## Snapshot exports that stalled their senders

In the check of ad744dd on [separate machines](separate-machines.md), event loops stalled for up to 750 ms just after an empty node started.
Each loop could export four shards at once, and each export first sorts the shard's dirty rows, so 20 busy goroutines competed for eight processors.

Exports now share the two slots of record scans, and a loop sends one snapshot at a time (ac28c11). The two changes were measured only together.
Three nodes with 130 shards ran 50,000 txn/s on 16 cores, and one returned empty after 15 s. Two alternated runs each:

| In the seconds after its start | Before | After |
|---|---|---|
| Longest 2-6 member cycle, ms | 256, 304 | 68, 76 |
| A sender's largest growth in 0.5 s, MiB | 257, 266 | 189, 169 |
| Its growth in 3 s, MiB | 306, 307 | 366, 376 |
| Replicas still recovering after 3 s | 0 | 0 |

This shows a stall from the same trigger, but not one as long as an election timeout, so that it was the whole cause is an inference.
Catch-up with large shards or long round trips may be slower now, and was not timed again.

## No fix for a crash beside a dead replica

Take a survivor A, a restarted B and a silent C. In one run, C died first, and B crashed with its disk intact. In another, A was cut off, B and C elected a leader and committed, C died, and B returned with a copy from before the cut.
A and B hold the same state and receive the same messages in both, and only the second has one bad disk, which P5 allows. Serving in the first therefore loses commits in the second.
Only a restart within one election timeout of B's last message to A would exclude the second run. A [demotion](demotion.md) excludes it too, from 10 s after the death on. `TestCrashBeforeADemotionLeavesTheShardServing` is the expected failure.
