# A victim kept the rows of a call that its resume had omitted

**Found by** an independent model tester of recorded histories, with a gRPC client. The survivor got one of the victim's rows while the victim still held another.

**Cause.** A resume claimed only the shards of its state and of its own call, so the fences and the release missed the omitted call's.

**Fix.** The first coordinator's answer to the staging check lists the shards of its pending call, and the resume claims those too.
A second tester showed the same for a state without its last replies, so the list also has the shards of the grants.

**What remains.** Nobody names those shards if that coordinator does not answer in 25 ms, or the call went to a later one or arrives afterwards. `TestVictimReleasesTheRowsOfAnOmittedCallOfASilentNode` is an expected failure.
A complete fix must replicate each call's shards before it locks, which adds a Raft round to every later call.

**Failed attempt.** A resume claimed all shards when the first coordinator did not answer. That passes the test, but every crash of a coordinator takes that path, and its resumes then need every shard.
With 40 simulated nodes, 400 shards, 5,000 transactions a second and one crash, it added 70,000 records, and the longest cycle lasted 207 ms instead of 129 ms (one run each).
It would cost correct clients their survival beside an unrelated shard that is down, and it misses a call that went to a later coordinator.

**Cost.** One field in peer protocol 6.

**Tests.** `TestVictimReleasesTheRowsOfAnOmittedCall`, `TestResumeClaimsTheShardsOfRepliesThatItsStateLacks`.
