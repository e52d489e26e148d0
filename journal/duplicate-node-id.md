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

**Not fixed.** An old process that has the successor's address in its list, and meets a restarted peer. Ordering the two by their uptime was
rejected, because a paused peer reads old packets late, and would end a healthy successor. The replacement procedure therefore still requires that the old process cannot run.

**Tests.** `TestReplacedIncarnationIsRefusedOnEveryLane` and `TestProcessThatReturnsAfterItsReplacementIsRefused`; both fail without the fix. `TestHelloRefusesOnlyTheNodeThatANewerListHasReplaced` covers the second part; in that tester's script, the pair now serves nothing. The tester's script passes once it restarts the node, as a supervisor does.
The simulator replaces the transport, and the models assume one process per node, which this enforces.
