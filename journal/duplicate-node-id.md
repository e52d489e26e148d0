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

**Not fixed.** A peer without a record of the two: its directory is empty or an old copy, it has never met the old process, or it crashed before the write.
The replacement procedure therefore still requires that the old process cannot run. `TestReplacedIncarnationIsRefusedByAPeerWithAnEmptyDirectory` is an expected failure.

**Tests.** `TestReplacedIncarnationIsRefusedOnEveryLane` and `TestProcessThatReturnsAfterItsReplacementIsRefused`; both fail without the fix. `TestHelloRefusesOnlyTheNodeThatANewerListHasReplaced` covers the second part; in that tester's script, the pair now serves nothing. The tester's script passes once it restarts the node, as a supervisor does.
`TestReplacedIncarnationIsRefusedAfterARestartOfItsPeer` and the third case of the process test fail without the record, and `TestStoredIncarnationsRefuseNoCurrentProcess` covers legitimate starts.
The simulator replaces the transport, and the models assume one process per node, which this enforces.
