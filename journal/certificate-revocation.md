# A removed node kept all its access

- **Found by** a review of the documented limits.
- **Symptom.** The certificate of a removed node was still accepted on the peer port, where a node can lock and write any row and forward any admin call, and on the admin port. Only a new authority and a restart of everything ended that.
- **Cause.** Nothing but the role and the expiry of a certificate was checked.
- **Fix.** `revoked.txt` beside the certificates lists common names. All three ports refuse them, and open connections end.
- **Rejected.** Refusing every unlisted node: a removed node must still hand over its replicas, and learn after a restart that they have moved. A revocation list by serial number misses renewed certificates.
- **Cost.** One more file read per second. The operator must copy the file to each node.
- **Test.** `TestRevocationEndsAccessOnEveryPort`.
