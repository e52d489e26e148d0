# Fences of wide victims

Release notices went between all pairs of a victim's shards, and were polled from 10 ms on. Twenty victims on 400 shards
cost 20 million messages and 4-8 s. Every fence also stored the whole shard list, so the Raft logs were quadratic too.

| Option | Verdict |
|---|---|
| The resolver collects the notices | Not built. Its state is volatile, so every shard still needs the full list to recover. |
| A collector that broadcasts a summary and remembers it for a while | Not built. The same lists, and a retention timer. |
| **One of the victim's shards keeps the list in its fence; the others store only that shard** | Built. "I hold nothing and have no fence" is a stable fact that needs no memory, and the stored format is unchanged: released fences never have one shard. |

Fences of two waits of one transaction can coexist, so the collector is the minimum in a per-transaction order. With "the first shard
listed", two fences could wait for each other forever.

Measured on 5 nodes and 32 cores, one run: 18 ms and 5 messages per held shard. Up to four shards still exchange notices directly, which saves a hop.
