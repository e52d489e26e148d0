# A connection that had sent nothing delayed a node's exit

- **Found by** an independent model tester of earlier reports.
- **Symptom.** After SIGTERM, the node exited after 10 s instead of 3 s.
- **Cause.** gRPC's `Stop` waits for connections in their handshake, and only the session timeout closed them.
- **Fix.** The gateway closes every accepted connection when it stops.
- **Cost.** None.
- **Test.** `TestStopClosesAConnectionThatHasSentNothing`.
