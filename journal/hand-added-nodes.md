# Nodes added by hand formed a second group

**Found by** an independent model tester of the operator's tools.

**Symptom.** Three nodes were added to a file without `initial_nodes`. They reported lost data for healthy shards, and the advised flag made them
create a second, empty group. Rows read as absent.

**Cause.** `initial_nodes` defaulted to the length of the current list, so the new nodes computed another initial placement. Nothing compared the value.

**Fix.** Nodes and the `cluster` commands refuse a file with a revision but without `initial_nodes`. The peer handshake and the commands also compare the value, which
covers an edit without a new revision, and a wrong number. Clients do not use it, and still read such a file.

**Rejected on paper.** A new node could ask its peers for the value, but it needs it before it opens its data directory.

**Cost.** A hand-written file with a revision needs one more line.

**Tests.** `TestRevisedNodeListRequiresInitialNodes`, `TestHandshakeRefusesMismatchedDialer/initial_node_count`.
