# Idle connections exhausted a node's file descriptors

- **Found by** an independent model tester of the server.
- **Symptom.** With `RLIMIT_NOFILE` at 1,024, 1,100 idle client connections made the next read from disk end the node.
- **Cause.** No port limited its connections. Pebble's file cache also assumed 8,192 descriptors, whatever the limit.
- **Fix.** Each port closes a new connection whose descriptor is above its share of the limit. The kernel assigns the lowest free descriptor, so connections never occupy the top quarter. Pebble's cache takes at most an eighth.
- **Rejected.** `netutil.LimitListener` leaves excess clients in the backlog, where they cannot fail over, and hides the TCP connection from the raw system calls.
- **Cost.** One `getrlimit` per connection. A node accepts clients only up to 10/16 of its limit.
- **Test.** `TestIdleConnectionsLeaveDescriptorsForStorage`.
