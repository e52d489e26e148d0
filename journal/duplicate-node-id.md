# A second process with a node's ID cut that node off

**Found by** an independent model tester of the clients. A process with the ID of a running node ran for 2 s, on other ports. The node then served nothing until
its restart, while `status` showed it as `ok`.

**Cause.** Its peers switched from the node's incarnation to the duplicate's and back, and each time expected a loss notice. The node had seen no restart and sent none,
so they discarded all its frames as a gap.

**Rejected.** Answering the gap with a reset would repair the link, and lose commits: the duplicate may have voted and acknowledged entries as that node, and the
returning process would vote without them. The hang had hidden that. A machine that returns after `replace-node` is the same case.

**Fix.** A node refuses, on all lanes, each incarnation that it has seen replaced, and tells it so. That process exits with an error that names the cause, and its next start recovers as after a crash.

**Cost.** A duplicate that is started by mistake ends the real node, and two that are both restarted end each other in turn. The peer protocol has one more kind of packet.

**That was not enough.** The list is in memory, and an independent model tester of the fix restarted one peer after `replace-node`. That peer took the old process for the newer one.
With two more faults, the pair served without about 1,000 acknowledged commits. So the hello now has the revision of the sender's node list, and the two addresses in it.
A node whose address a higher revision has changed is refused, also after restarts.

**Nor was that.** An old process can have the successor's address in its list: it reloads the file, or both machines have one address. A restarted peer then accepted it, and ended the successor.
So a node keeps the incarnations that it has accepted, and those that were replaced, in `peer_incarnations.json`. A process that addresses the node's new incarnation has run after
all that its earlier runs accepted, and replaces them. That is the rule of a single run, so it needs no clock and no counter in the peer's directory.
It cannot lock a node out: each start draws a new incarnation, which no record has. It costs one small synced file per restart of a peer, and changes no format or protocol version.

**Rejected on paper.** Ordering the two by their uptime: a paused peer reads old packets late, and would end a healthy successor. Writing the record before the first frame is delivered: a node with a full or
frozen disk could not reach a restarted peer. Passing the lists between nodes: an emptied node could still take the old process's report for its recovery before another node's list arrives.

**An emptied peer** has no record, and took the old process for a restart of the successor. But the old process can tell. It has met the peer's previous run, so the current one started during its own.
If that run acknowledges frames of another incarnation, those cannot be a predecessor's. The process then exits, and does not send the answer that would replace the other.
If the old process reaches the peer first, the successor exits instead, and its next start replaces the old one. No packet changes.

**Not fixed.** A peer without a record that has not met the successor in its current run. Both ends see the packets of a cluster without a replacement, so only a third node can know.
Sharing records adds little: a node that has one ends the old process at its first packet, also through a relay. To be safe, the peer would have to wait for all nodes, and one dead node would stop it.
`TestReplacedIncarnationIsRefusedByAPeerThatHasNotMetItsSuccessor` is the expected failure. The check is also per lane, and needs an old process that has met an earlier run of the peer.
The replacement procedure therefore still requires that the old process cannot run.

**Tests.** `TestReplacedIncarnationIsRefusedOnEveryLane` and `TestProcessThatReturnsAfterItsReplacementIsRefused`; both fail without the fix. `TestHelloRefusesOnlyTheNodeThatANewerListHasReplaced` covers the second part; in that tester's script, the pair now serves nothing. The tester's script passes once it restarts the node, as a supervisor does.
`TestReplacedIncarnationIsRefusedAfterARestartOfItsPeer` and the third case of the process test fail without the record, and `TestStoredIncarnationsRefuseNoCurrentProcess` covers legitimate starts.
`TestReplacedIncarnationIsRefusedByAPeerWithAnEmptyDirectory` fails without the old process's own check.
The simulator replaces the transport, and the models assume one process per node, which this enforces.
