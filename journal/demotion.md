# Demotion of a silent voter

**Problem.** A restarted replica cannot tell whether its disk is old, so it [waits for both other voters](replica-recovery.md). With one machine dead, a crash of another stopped their shards until an operator acted.

**Design.** The leader makes a learner of a voter that has been silent for 10 s. Every quorum of the other two includes both, so a restarted one needs only the other's report.
[docs/replication.md](../docs/replication.md#demotion) has the rules, and [docs/safety.md](../docs/safety.md#demotions-and-five-voters) the argument.

## What the model found

`spec/membership.pml` has a `BUG_` macro for each row.

| Rule | Without it |
|---|---|
| The demoted voter's acknowledgment does not commit its demotion | The leader and that voter commit it, the leader's disk is rolled back, and no voter has the entry. |
| Nor does its vote count while the demotion is pending | A term that only it knows is used again. |
| A restarted replica awaits the voters of pending memberships | A lost commit |
| Nobody who knows of the commit votes for the former voter | Two leaders in a term |

**Wrong guess: a majority of both memberships suffices.** The last row appeared only with a second restart, or with four voters. The former voter campaigns with its own removal pending, and gets a vote from X.
X is rolled back, and does not ask it. One more vote elects it, also under a joint quorum, and X votes again in that term. Removals had this bug before there were demotions.

We also expected that a witness must have known the newest membership at its report. The model passes without that rule, because the first round has already reached the former voter, so the rule was removed.

## Options

| Question | Choice | Rejected |
|---|---|---|
| Joint quorums | Drop the responses of the leaving voter. For one step that equals a majority of both. | The library's joint configuration. It takes effect only once applied, and forbids the changes that reset a restarted follower's progress. |
| When is a voter promoted again? | After its first acknowledgment. Two of three is never harder to reach than two of two. | After it has caught up. A death in that time, minutes for a large shard, would need an operator. |
| Narrow only the commit quorum, and elect with two of three | | The survivor and the learner could then continue after the other voter's death. But they could also commit without it, so its report would again prove nothing. The price is inherent. |
| A voter that stopped cleanly | Stays, because its token lets it replace a dead voter | Demoting it protects against a crash instead. A planned stop usually ends soon. |
| A demoted voter that a rebuild replaces | Stays a learner until then, and is promoted if it returns first | Removing it at once deletes a copy before its replacement exists. |

A test of tokens found a race. A node that starts has used its token, but answers no heartbeat for a moment. The leader demoted it just then, beside another voter that had just died. A start now delays a demotion by 1 s.

## Evidence

- `chaos --nodes 3 --faults restart-beside-dead`, 1,500 txn/s: four rounds, with the node's own, an empty and an old disk, passed `verify`. All shards served at most 1.6 s after the second kill, which includes its downtime.
- 4,000 simulated runs had 2,129 demotions. One failed, on a single node and for another reason.
- `TestRandomFaultsWithDemotions` and `TestRandomChangesOfTheReplicaCount` passed 700 seeds each. They do not detect the removal of the first rule within 20 seeds; the scripted test does.
