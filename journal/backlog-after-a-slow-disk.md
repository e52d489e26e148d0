# The backlog of a slow disk outlasted its avoidance

**Found by** the simulator: the case "8 MiB disk" of `TestSlowNodeIsAvoided` failed for 1 seed of 16. The node was avoided after 2.05 s, and transactions queued for admission until 3.3 s.

**Cause.** A window stays congested for a second after its last mark, and grows at an eighth of the usual rate. The marks came from a disk that no commit waited for any more,
so the backlog drained at twice the offered rate, without a single new mark.

**Fix.** A node that learns from a probe that a peer is avoided returns the windows with that bottleneck to slow start, and ignores that peer's capacity marks for a second.

| Seeds | Last delayed arrival after the avoidance | After the disk became slow, at most |
|---|---|---|
| Before, 24 | 0.34-1.13 s | 2.93 s |
| Only the return to slow start, 24 | 0.10-1.13 s; late marks undid it in five | 2.93 s |
| Both, 32 | 0.10-0.70 s | 2.46 s |

**Cost.** Beside a dead replica the slow disk is still needed, and only byte credits limit it for that second. Nodes that exchange no probes with the slow one wait as before.

**Tests.** `TestCongestionEndsWhenItsNodeIsAvoided`. `TestSlowNodeIsAvoided` has its original condition again.
