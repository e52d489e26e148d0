# Pipelined and parallel calls

**Problem.** A hot row was held for a client round trip and up to two Raft rounds, and a multi-key call took one round trip per shard.

## Where the steps run

The first design sent the steps with the last lock request, and ran them on the primary. That needs commits without a token, deduplication
there, and steps in handover images. Running them on the coordinator needs none of these. Clients already begin on the event loop that leads
their key, so the extra exchange stays in one goroutine. A call that begins elsewhere pays one node-to-node round trip per hand-off.

| Question | Choice | Rejected |
|---|---|---|
| ID of a call whose only reply is lost | Ranges of the loop's clock, reserved in ping answers | Client-made IDs, which can collide and then give a lookup another call's answer |
| A lookup that overtakes its call | A replicated refusal, in a set of its own | The set of revocations, whose floor rises with deadlocks and would end slow calls |
| Lock order | That of the steps | Canonical order, which cannot put the hot row last |
| Read-only shards | Vote after the last grant | Replicating their locks |
| Serial order for `verify` | Lock points from the replies | Times of commit calls, at which a pipelined call holds nothing |

A reply first pointed into a reused frame. The simulator does not reuse frames; the balance check of `bench` found it.

[early-release.md](early-release.md) has the hot-row rates. Pipelining alone gains 5% on one shard and doubles the rate with a second.
CPU per commit at 120,000 a second of `uniform` did not fall: 132 to 138 µs with `--pipeline`, and 126 to 134 µs without, against a target of 75.
The shards get the same requests and Raft entries in both modes. It was not profiled.

## Parallel calls

Tries go only to shards where the transaction holds nothing, so a return is a whole release, and needs no new record type and no downgrade.
The price is that upgrades on many shards stay sequential.

Treating a try of an ended epoch as returned was wrong. An epoch is announced before the old lease ends, so a victim could still hold the tried
lock: one of 3,000 simulator seeds violated P7. The return now goes to the new epoch, which answers only after that lease.

Median lock call on loopback, on a busy shared machine, in one run: 0.74 ms for 1 shard, 1.6 ms for 6, and 5.2 ms for 400.
