# Commits that queue in a client

## Problem

On three 8-core machines, `bench --workload load` at 1.5 times capacity ran with about 60 admitted transactions per node, and then suddenly with 1,000 to 1,800.
Commit calls took up to 38 s. Counting the slots that expired after 250 ms showed bursts in which their transactions were waiting for the client.
Admission replaces those, because a slow client must keep its rate.

The first guess was a queue of large commits in the client's upload, which no node can see.

## Option: announce each large commit

The client sent a small call on its main stream for each commit that it queued on the bulk stream. The transaction then kept its slot, and was marked
if it had waited behind earlier commits. One run each, with the generator's link capped at 200 Mbit/s, 300 transactions a second with 64 KB rows, and a second generator
on that link that sent 100 small transactions a second of the same class:

| | Commit call: p50; p99 | Small transactions: p50; p99 in the worst 5 s |
|---|---|---|
| Without announcements | 10; 24 s | 0.4; 1.2 s |
| With them | 3.3; 19 s | 17; 26 s |

A class is shared by all clients, so one client's slow link delayed everybody's transactions. It did not change the first load either: there, one thread of the generator,
which builds the documents, was saturated, so the client really was slow.

## Decision

Not kept. A client's own link and CPU are its own to limit, and no promise depends on them. The manual lists this among the limits of admission.
