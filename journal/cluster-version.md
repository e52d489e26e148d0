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

**Tests.** A second binary is linked with a highest version of 9. Three nodes under the `gollard` load go to it, one goes back and forth, and the version is raised, with no attempt ended and `verify` passing.
The previous binary is then refused on its own directory and on an empty one.

**Not covered.** Version 9 has no format of its own, so no code reads `GetActive` to choose a format yet. `timers` still change only with a stop of all nodes. The two rounds have no Spin model.
