# Cycles that span the move of a slow leader beside a dead replica

**Found by** the simulator, in `TestSlowLeaderMovesBesideADeadReplica`. With one replica dead, every quorum includes the slow node. At a round trip of 300 ms, 7 of 12 seeds had a cycle of over 2 s, at most 2.34 s.

| Cause | Fix | Test |
|---|---|---|
| Until its extension is applied, the slow leader's lease lapses briefly before each renewal. A pin reply that arrived then was redirected, came back 350 ms later, and missed the start of the move. | A leader in a full mesh defers messages for one heartbeat period of a lapse. Larger clusters already did. | `TestShortLapseInAFullMeshKeepsTheRoutes` |
| The new leader stored the victim's intent again, which took another round trip. | An applied revocation counts as the intent. The rule of the models is unchanged: the revocation precedes the abort. | `TestMovedVictimNeedsNoSecondIntent` |

**Cost.** A leader that has really lost its lease redirects 100 ms later, about when the election begins.

## Open

3 of 12 seeds then still had such a cycle, and 2 after [the change of lease extensions](repeated-lease-extensions.md), at most 2.17 s. P3 for the cycles that span the move remains an expected failure in that test.
The node is avoided after 1.1 s. The move then takes 1.05 s: a round trip each for pending proposals, the vote and the first entry, and half of one for the table. A new victim needs one more for its intent.
So a cycle that closes in the first 0.5 s and is not broken by 1.1 s is late.

Not built: a vote that the old leader sends with the table (300 ms), and a permit that is requested before the first bad score (200 ms).
The first changes Raft's election, and the second lets two nodes be avoided at once. Even both would leave no margin.

## The lost lock in the same test

With a CPU quota, every seed had a `LOCK_LOST`. In the traced one, the simulated client closed its old session 32 ms after its resume, and that rollback overtook the resume.
The clients of this test stand for package `client`, which keeps the session until the resume is confirmed. They now keep it for `timers.coordinator`, and all 12 seeds pass.
The clients of the random simulation still close at any time.
