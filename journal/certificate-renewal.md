# Renewing certificates without a restart

**Problem.** At 300e835, with certificates valid for 9 s and renewed on disk, `bench` kept committing on expired
connections, while the dashboard could reach no node.

**Where to reload.** `tls.Config.GetClientCertificate` is the usual hook, but it overrides `Certificates`, so a program that
replaces the certificate from `LoadOptions` would silently keep the old identity. It also cannot replace the authorities. Instead the
private key refers to its files, and `pki.Refresh` returns a current copy of any configuration that still has that key.

**Expiry.** Closing a connection at expiry would end the transactions of a client that has renewed in time. So the Go client opens
new connections at renewal and retires the old ones. Peer links need nothing, because they replace a connection without loss.
The timer is monotonic, so a later step of the wall clock closes no client or peer connection.

At 2,000 transactions a second, three runs across a renewal and the old expiry (nodes once, the client twice) had only `COMMITTED`
and `DEADLOCK` outcomes. An earlier run that renewed both, on a busier machine, retried 356 attempts. Its logs were not kept. The
probable cause is that transactions of 5.5 s outlasted the old client certificate.

**Health checks** share the admin port, where the client certificate is optional. A fourth port would have changed every
`cluster.yaml`. Their result is cached for 50 ms, which bounds the work that an anonymous caller causes on the event loops.
