# Only a returned probe declares a cycle

## Problem

Two paths aborted a victim without a probe of its cycle. Two upgraders of one lock were paired by their shard, and a shortcut cycle inherited
the probe of the longer cycle that contained it. Pins made both safe, but the requirement is that only a returned probe declares a cycle.

## Decision

Sweep plans already sent a routed probe round each planned cycle. Upgraders and shortcuts now use the same message, `suspectedCycle`.
The flag `needsProbe`, whose zero value permitted an abort, became `isDeclared`, which only `declareCycle` sets. Pins wait for it, and the decision asserts it.

By count, an upgrader costs two more messages, both from its shard to itself, and two more edge checks. A shortcut costs one more hop per member, up to 16.
Neither cost has been timed.

## The check

A record written at the declaration would be the detector's own claim: the upgraders' path called `declareCycle` too, and would have written it.
So `verify` has no such check. The oracles of the simulator and of `deadlocktest` instead see the path in each delivered probe message
(`Options.ObserveProbe`), and require one that equals the cycle of each abort. The seeded bug `no-probe` shows that the check can fail.

A probe still skips members of a long cycle: a jump skips those that an earlier probe visited, and a routed probe visits at most 16.
Visiting all would make a ring of 1,000 take 1,000 hops instead of about 130. The pins check every edge.
