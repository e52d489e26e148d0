# Time limits that ran during a slow transfer

**Found by** an independent model tester of the clients, on a client link of 64 KiB/s.

**Snapshot reads.** `Snapshot.Get` and `Scan` of a 1 MiB row ended as `UNAVAILABLE` after 30 s. Each attempt had 15 s, including the transfer, and the next one began it again.

**Fix.** That timeout now ends with the response's header, which a node sends with the rows. The connection's health check still ends a stalled transfer.
The node no longer gets the timeout as a gRPC deadline, only the cancel.

A read whose response waited behind another one's transfer still timed out, which a reading of that fix predicted and a test then showed. The timeout now excludes the time during which its connection receives the rows of any snapshot read.
The cost is that a read which its node never answers moves later while such transfers fill the link.

**Tests.** `TestSnapshotReadsOfALargeRowFinishOnASlowLink`, `TestSnapshotReadWaitsBehindALargeRowOnASlowLink` and `TestReadTimeoutExcludesOnlyTheTimeOfTransfers`.

## A snapshot read behind a transaction's reply

The replies of transactions did not extend that timeout, so a read behind a large one ended as `UNAVAILABLE`. gRPC reports no start of a message on a session's stream.
Counting all received bytes instead would let steady traffic keep a read on a node that never answers it.

**Fix.** The client's codec sees the end of every message. The time from 64 KiB without such an end until the next one counts as a transfer, so steady small messages extend nothing.

**Tests.** `TestSnapshotReadWaitsBehindALargeReplyOfATransaction` and `TestOnlyALargeMessageCountsAsATransfer`.

## Open: the upload of a call counts as idle time

A commit that is sent at once ends as `CANCELED` if its upload outlasts `IdleTimeout`. gRPC passes the node only whole messages, so it cannot tell which transaction an unfinished one belongs to.
Suspending the timeouts of the whole connection would let any steady upload keep an abandoned transaction's locks. A fix needs a notice ahead of the call, which is a protocol change, and none was attempted.
`TestUploadOfACommitIsNotIdleTime` is the expected failure.
