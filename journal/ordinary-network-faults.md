# Ordinary network faults between clients and nodes

An independent model tester ran each fault against the seventh release in network namespaces. Each figure is one run.

| Fault | Before | Cause | Fix | After |
|---|---|---|---|---|
| The first of two name servers is silent | No new client connected, and `status` reported an outage | Each lookup takes 5 s, inside timeouts of 0.5 s (commands), 1 s (peers) and 5 s (clients) that also canceled it | `internal/base/dial`: a lookup outlasts its dial, a dial uses the previous records after 100 ms, and the first lookup precedes the timeouts | Clients connect after 5 s, and `status` is healthy |
| One address record is dead | Not run | `net.Dialer` gives it a share of the whole timeout | Attempts 150 ms apart | Unit test only |
| A node drains behind a load balancer | No commit until its last transaction ended | The pool never dialed the address of a draining node again | It does so if it has no other node | 597 commits in 15 s beside an open transaction |
| 100 revoked clients | 800 handshakes a second | A fixed delay of 250 ms | A delay of up to a quarter of the time for which the address has refused | 77 a second after 20 s |
| `timers.session: 1s` | Idle clients were closed | gRPC pings at most once a second | The timeout allows for the later ping | 0 of 50 in 45 s |
| An intermediate authority | The node did not start | Its check of its own certificate passed no intermediates | It does | It starts |

**Rejected.** A resolver with a shorter timeout needs Go's own resolver, which ignores parts of a machine's name service configuration.
A backoff that doubles per failure delays the return after a short outage by as much as the outage itself. A node that is down gets no backoff, because a refused TCP connection costs it nothing, and a failover should not wait.

The Go client lets open transactions finish on a connection whose node certificate has expired. The node has normally renewed it by then, and a new connection would be accepted.
