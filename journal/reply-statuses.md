# Statuses of shard replies

## The problem

Lock, claim and commit replies, and event records, reused `model.Outcome` codes for other meanings: "restoring" was `COMMITTED`, and "not the owner" was `OUTCOME_UNKNOWN`.
So a resumed commit whose record had expired was told that it "was resumed on another node".

## Options

| Option | Result |
|---|---|
| More `model.Outcome` codes | Not built. Those numbers are the public API, and every reply would accept every code. |
| **A status type for each reply, and a `Subtype` for event records** | Chosen. A lock reply has an outcome only when it ends the transaction. |

Event logs keep their bytes: the encoder maps each subtype to its former code. `ReleaseReturned` shared its code with a real outcome of the same record type,
so a log on disk still cannot tell them apart. Only the simulator reads that subtype, from memory.
