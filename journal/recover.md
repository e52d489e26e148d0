# One command instead of three overrides

**Problem.** Each replica applied the `--unsafe` flags alone, at its start, from reports of different times. Branches, forks, disputes, unconfirmed removals, suspect memberships, checked acknowledgments,
row rebases, a record of the last flags and a permit file guarded the results, and six known issues remained. On six nodes, two kills and one return still needed a flag and a restart.

**Chosen.** A pure plan from one survey, a durable seal on all survivors, and one order to one replica ([docs/recovery.md](../docs/recovery.md)).

| Lines without tests | Deleted | Added |
|---|---|---|
| `replication`, 8,835 before | 609, with the generations already in place | 256 for seals, orders and reports |
| `replication/generation` | | 139 |
| `recoveryplan` | | 778 |
| `server/node` | 119 | |
| All product code | 1,333 | 2,320 |

So `replication` is 4% smaller, and the product 1,000 lines larger. The choice of a copy is now a pure function, and the command does what no flag did: it prints the loss, and covers prepares and restores.

**Evidence.** `generations.pml` passes with two overlapping runs (17 million states before the rule for two voters). 1,200 simulated runs with lost nodes passed all oracles and `verify`, before demotion was added.
On six processes under the `ledger` load, the command took 3.3 s after two kills and one return, and after the loss of a node beside a demoted one; `verify` passed. Beside two paused nodes it takes 8 s, because the first survey waits 5 s for them.

## Options

| Option | Why not |
|---|---|
| The generation in the high bits of the term | Lock tokens leave 24 bits for terms, and two runs that know nothing of each other would draw the same number. |
| Counting generations from 1 | The same. With the plan's time, the later of two such runs wins. |
| A seal in memory, with a timeout | A survivor whose seal has expired commits with a returning node, beside the new generation. |
| Giving the order to the other survivors first | The source can receive entries meanwhile, and would then delete them as undone. |
| Replacing every replica but the source | The only other good copy would be deleted, and a large shard copied, for a plan that loses nothing. A copy is kept if its commits are in the base, by the ends of their terms. |
| Keeping a returning replica stopped until its node is emptied, as branches did | After two kills under load, nearly every returning leader has a commit beyond the base. The operator has given those up. Only commits that no plan has given up seal a replica. |
| The command commits the prepares itself | It would need the sums of increments, and primaries that are lost too. Instead a recovered prepare marks its query, and the primary answers from the commit's record, which outlasts the decision. |
| Verifying upgraded data by a Raft entry | An undone voter can be elected before that entry. Each voter verifies itself when it has the reports of all others. |

## Wrong guesses

- **A quorum of intact survivors proves that nothing is lost.** Spin (`BUG_IGNORE_EARLIER_RUN`): a first run makes A the only voter, A commits and dies, and a second run finds B and C intact. A seal now records the candidates.
- **One of two voters suffices.** It has all commits, but so has the other: `TestRandomRecoveries` continued from each, in 3 of 1,000 seeds, and both plans announced no loss. Demotion makes two voters common, so asking for
  `--accept-data-loss` each time was rejected. Runs now seal all survivors, and half of the voters suffices only with most nodes.
- **A candidate without entries has lost its disk.** In 1 of 200 simulated runs it had only learned of its removal, and every later plan announced a false loss. Former members are no candidates now, and a removal keeps the seal.
- **A replica knows where its terms ended.** In 1 of 600 runs, a source crashed between its checkpoint and its log sync, and the next plan could not show that it contained the other copies. The generation's base now supplies those ends.
- **An empty plan needs no second look.** On real processes, a command that ran just after a kill saw a leader with its lease, and printed "nothing to recover".
- **A verified group may delete unverified replicas with an older membership.** Two undone voters and an empty node then deleted all three recovered replicas. No copy is deleted on such evidence now,
  so a former member that first learns of its removal in an upgrade needs the command.
- **A paused quorum meets a survivor before it serves.** After SIGCONT, two nodes renewed their lease and granted five locks from their socket buffers first; `verify` reported P6. A lease that has lapsed for 1.5 s now waits 0.5 s.
- **That wait can end when all members have answered.** A shard whose three members were paused started empty on a fourth node. After SIGCONT they acknowledged a commit, and deleted it 5 ms later.
  An only voter did not wait at all. The wait now ends early only if the members are all nodes.
- Listing each open commit printed 416 lines for 2 s of an outage at 500 transactions a second. The plan now counts them.

## Costs and limits

- A copy that a later generation excludes stays on disk, stopped, until one of that generation's members shows entries and rows. At first it was deleted on the word of any node that knew the generation, although it could be the last (`TestLastCopyOfASupersededGenerationIsKeptForARecovery`).
  Entries alone were not enough either, here or for a missed removal: members that had lost `rows/` made it delete the last rows. And beside emptied members, the kept copy made the command find nothing to recover (`TestLastRowsAreKeptBesideMembersWithoutRows`).
- The primary keeps no participants with a commit's record. If a resumed call has committed without a shard that an earlier owner had prepared, and that shard loses its abort, the prepare commits.
- A participant keeps no record of commits. If a primary loses a decision, its own writes are lost with it, and the remaining prepares abort.
- A run with an accepted loss that shares no node with a later run is invisible to it.

## The remaining rows of "Lost data and wrong answers"

| Row | Result of another attempt |
|---|---|
| An old node list | The command refuses a list that lacks a node which any survivor knows, and the better copy is now sealed instead of deleted. If no survivor knows the node, [the proof](overrides-on-former-members.md) stands. |
| Lost nodes that return with a quorum | Every node now stores the generation, so any observer stops restarted voters before they serve. Nodes that reach no survivor have the state of a restart beside dead nodes, and nodes that were only cut off that of a healthy majority. Both must serve. |
| A rolled-back disk beside an old one | [The proof](rolled-back-majority.md) stands: no remaining state differs from a run without those commits. |
| The process of a replaced machine | It is a second process with one ID. A generation does not help, because a replacement needs no recovery; see [the attempts](duplicate-node-id.md). |
| A marker value that the third release has copied | That release has overwritten the original bytes with others that are valid too. No stored data tells them from a value that an application wrote. |
| A hidden cancel, a resume after a failure, a lookup in another history, a hidden pause | Their proofs do not involve recovery, and stand. |
