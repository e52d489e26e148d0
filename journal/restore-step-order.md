# A shard ended its restore while another was only reserved

**Found by** an independent model tester of the gRPC server.

**Symptoms.** A caller that loaded shard by shard made one shard serve before another had begun to load. And a step with the highest possible `run` left no higher one for the next import.

**Cause.** The step to `ENDED` checked only the decision shard. Any higher `run` was accepted.

**Fix.** That step first reads all shards. A loop remembers a positive result for the run, because it stays true. Above 2^63, `run` may only grow by one.

**Cost.** The first steps to `ENDED` on each loop read all shards.

**Test.** `TestServerEnforcesTheOrderOfRestoreSteps`.
