# A victim after a confirmed cancel

**Found by** an independent model tester. On a slow link a call returned CANCELED, and another member of its cycle was aborted up to 233 ms later.

**Cause.** The coordinator and the client each reported a cancel after a fixed 260-275 ms, while a pin can keep the wait for 1.25 s.
The coordinator also confirmed at once when it saw a new epoch, whose predecessor's pins may still run, and after a resume, while the earlier owner's wait may exist.

**Fix.** Only a shard confirms the end of a wait that may be in a cycle. The coordinator waits while the leader answers, withdraws at the new epoch,
and after a resume uses the failure lookup, which no shard answers while the wait exists. A silent shard gives UNAVAILABLE.
The Go client waits for a responding node, and otherwise adds `ErrCancelUnconfirmed`: a call that must return during a partition cannot know more.

**Cost.** A canceled call can return up to 3 s after its context ends. A canceled resumed call takes one more round trip.

**Requests that came after the confirmation.** With the new oracle, 10 of 4,000 simulated runs still failed. A request could follow its own withdrawal, or an earlier owner's request could
follow the cancel of a resume, and then wait. A withdrawal now fails a request that has yet to arrive. The query that confirms the cancel of a resume first replicates its owner, which costs a Raft round,
and the shard refuses new requests of earlier owners. A first attempt did so for every failure query; the query of a replaced owner then ended its successor's wait.
`TestRequestThatFollowsItsWithdrawalDoesNotWait` and `TestEarlierOwnerCannotWaitAfterAConfirmedCancel` show both.

**Tests.** `TestLongPinDefersTheConfirmationOfACancel`, `TestCancelIsNotConfirmedWhileAnIsolatedLeaderHasAPin`,
`TestCanceledCallWaitsForTheConfirmationOfARespondingNode`, the simulator's oracle at every abort, and `CONFIRM_WITHOUT_SHARD` in `pins.pml`.
