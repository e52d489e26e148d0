# A one-node cluster waits silently after `add-node` and a restart

**Found by** an independent model tester who followed up earlier reports.

**Symptom.** The only voter served nothing until the added node started, and nothing said why.

**Cause.** A sole voter asks every listed node, because its disk may be a copy from before its shards moved.

**Not fixed.** A marker of a clean stop would be in that copy too, and no other voter can hold a restart token. The two cases have equal disks and an equally silent peer, so serving in
one would fork the shard in the other. The log and `status` now name the awaited nodes, and the flag that skips them.

**Test.** `TestSoleVoterRestartsBeforeAnAddedNodeRuns`, `TestStatusNamesTheNodesThatUnavailableShardsAwait`.
