# A backlog stays in `other`

Found by the same soak as the [refusals after a failover](backlog-after-a-failover.md).

## Symptom

The soak has 17 classes. Five minutes after its restart, a node still delayed transfers from its first seconds, in a backlog of about 180,000 in `other`.
Earlier, row contention had limited another node with 166,000 in `other` to 160 commits a second over two minutes, and to 15 in a sample of 8 s.

## Cause

A node that starts under load marks nearly every class for its CPU, so those [beyond eight](many-classes.md) are merged. A delayed transaction moves from its own limiter
to `other`, but never back. When the CPU has recovered, new transactions of an uncontended class use their own limiter again. Its earlier ones
wait behind the older transactions of the contended classes, at the rate of those. 1c38a0b has the same code.

## First attempt

`admitDelayed` selected the limiter from the ticket's own class, and not from that of its present limiter. The test below then passes.
In a unit test of a stalled table with 200 classes, it admitted 196 transactions in 35 s instead of 99; with 30 classes, 120.

It was not kept, for a risk that follows from the code and was not measured. A class whose mark score is near 0 changes between congested and not congested every few transactions. Beside eight congested classes, each change could move its whole
backlog, of up to 200,000 tickets, in one iteration of the event loop. A move in one direction happens only once per ticket. A fix needs hysteresis, a bound on the moves
per iteration, and a repetition of the [runs with many classes](many-classes.md).

## Fix

A merged ticket selects its limiter from its own class, but only while fewer than eight classes are congested. Beside eight, no backlog leaves `other`, so a class
that changes its state there moves nothing back and forth. A ticket whose class was evicted from the table also stays.

A loop moves at most 1,024 tickets per millisecond, in either direction. The limiter then pauses for a millisecond, so 200,000 tickets take about 0.2 s.

In a unit test of a table that stalls for 120 s, with 9, 12, 30 and 200 classes, with and without new arrivals, the numbers of admitted transactions are the same as before the fix.
The soak and the runs with many classes were not repeated.

## Cost

A limiter admits nothing while it moves its backlog. With eight or more classes that stay congested, an uncontended class still waits for its earlier transactions in `other`.

## Tests

`TestMergedBacklogIsServedAfterTheCongestionOfItsClassEnds`: without the fix, none of 1,000 delayed transfers has been served a minute after the CPU marks.
`TestMergedBacklogMovesInBoundedSteps` fails without the bound.
