# Partly received requests had no memory bound

- **Found by** a model's review of the documented limits.
- **Symptom.** 400 streams that each sent all but one byte of a 16 MiB request took a real node to its limit of 1,280 MiB within 5 s.
- **Cause.** gRPC buffers a whole message before a handler sees it, and 4 MiB more for a stream that is not read.
- **Fix.** The gateway reads a request's size first, and waits for credit of its connection and of the node. The credit returns when the loop has handled the request. Requests of up to 128 KiB have credits of their own, so batches of small calls pass stalled uploads. The receive window is 512 KiB, and the node's memory limits the number of sessions. Reflection and health streams accept only 16 KiB.
- **Progress.** A request that stalls for `timers.session` ends its stream, but only while another waits. The request of a client that does not read its replies moves to the budget of unread replies.
- **Rejected.** Ending streams without transactions when too many wait: the Go client then closes its connection, whose other streams may have holders.
- **Result.** The same load peaks at 641 MiB. Beside it, a call of 50 KiB took 3 ms, and a holder's commit of 1 MiB waited 6 s. One run each.
- **Cost.** A stream uploads at most 512 KiB per round trip. Stalled uploads of four connections delay other large requests by `timers.session`.
- **Remaining.** A unary call whose client keeps sending after its request can hold one window.
- **Tests.** `TestPartlyReceivedRequestsOfStreamsAreBounded`, `TestStalledRequestEndsItsStreamOnlyIfAnotherWaits`, `TestSessionsBeyondTheLimitAreRefused`.
