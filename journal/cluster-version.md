# One cluster version

**Problem.** Every upgrade so far stopped all nodes: the handshake required equal protocol numbers, and the first start of a binary rewrote the data directory's format.

**Chosen.** One number for the peer protocol and the data directory, kept in each node's `identity.json`, raised by a command in two rounds, and passed on in each handshake (`internal/base/clusterversion`).
It starts at 8, above both the last peer protocol (7) and the last data format (6), so both kinds of earlier release refuse it with their own messages.

| Option | Why not |
|---|---|
| A field of the node list in `cluster.yaml`, which already has revisions and a way to reach nodes | Released clients refuse unknown fields. A node with an empty disk and an old file would receive new formats while its directory still admits the old binary. |
| A Raft command in each shard | Coordinators and links belong to no shard, and a shard without a quorum would block the upgrade. |
| One round | A node that has not stored the version yet would log the new commands of a leader that has, and could then be restarted with the previous binary. |
| Passing on each node's active version | A later binary on an empty disk starts at its own lowest version, and would raise the whole cluster without any check. Only the two numbers that the command has set are passed on. |
| Finalizing beside a node that is down | The command cannot tell a dead node from one that only the operator cannot reach. That one would get new formats over its open connections before it has stored the version. |

**A hole that the handshake left.** A relayed link has no handshake, and a connection between two emptied nodes can be older than the version that one of them learns from a third.
The other then logged new commands in a directory that still admitted the previous binary. `spec/versions.pml` finds this with `BUG_VERSION_ONLY_IN_HANDSHAKE`.

| Fix | Result |
|---|---|
| Close all connections when the version rises | Not built. It does not cover relays, and redials the whole cluster at each finalization. |
| Each packet has its source's active version | The model refutes it: a node that has only prepared the version can become leader, and pass on the new entries in its log. |
| **Each packet has its source's prepared version, which the destination stores first** | Chosen. It costs 2 bytes and two atomic loads. In an ordinary finalization, the second round never waits for a disk on the data path. |

That rule alone keeps new formats from the previous binary. The first round remains so that no node can return to that binary and be cut off once new formats exist.

**Tests.** A binary that was only linked with a higher number proved nothing, because it wrote no new format. The build tag `nextversion` now adds a field to heartbeats, and a counter to the replicated state that every replica compares with its leader's.
The current binary has no decoder for either. Three and five replicas go to it, back and forth under load, with no attempt ended and `verify` passing.
The simulator runs it with each node's activation up to 2 s apart, and again after each restart. It finds both seeded bugs within five seeds: a format that is written early, and a replica that applies by its own version.
The simulator cannot run two binaries, so it looks for the new formats' markers in the frames instead.

**Old identity files.** Beside a newer volume they admitted the previous binary, which panicked on the first unknown command. `raft/`, `rows/` and `retained/` now each store the prepared version.
A better message for that panic was rejected, because the binary would by then have opened, and perhaps quarantined, files of a later format.

**`status`** took the most common version as right, so after a return of most nodes to old disks it named the nodes with the newest data. It now takes the highest prepared one.
Above 16 nodes it named no mismatch at all, because its proxy has no link to a refused node. It now also asks up to 16 unreachable nodes directly.
