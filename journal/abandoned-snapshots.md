# Snapshots whose BeginSnapshot was canceled

## The problem

gRPC discards a response that arrives after its call was canceled, and the server does not learn of that. Nobody can end that snapshot, so it
takes one of a shard's 256 until its timeout, which may be 2 hours.

## Options

| Option | Result |
|---|---|
| The node closes the snapshot if the call is canceled before it answers | Kept, but not enough: with deadlines under 1 ms, 204 of 1,012 canceled calls of a plain gRPC client leaked. |
| The Go client lets the call finish, and then ends the snapshot | Kept: 0 of 1,000 leak. It does nothing for other languages or for programs built on the previous release. |
| The caller chooses the snapshot's ID | Not built. Existing callers would still leak. |
| A short timeout until the first use | Not built. It would break callers that begin a snapshot and read later, even on an idle cluster. |
| **At the limit, close the oldest snapshot that has had no read or renewal for its first 2 s** | Chosen. Below the limit nothing changes, and the victim gets an error, never a wrong row. |

A shard sees only its own reads, so the Go client renews each snapshot that is still open after 0.5 s. That is one more log entry per shard.

Closing the newest candidate would protect old snapshots, but while leaks keep the shard at its limit, each new caller would evict the previous one.
