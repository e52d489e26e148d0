# Splitting the coordinator's transaction

## Problem

`coordinator.transaction` had 40 fields for several jobs. A first split only grouped them in seven embedded structs. That left 47
directly accessible fields and most methods on the whole, so any function could still assign any field without naming its part.

## Options

| Option | Result |
|---|---|
| Embedded parts | Tried first. No call site changed, so no part owned an invariant. |
| A pointer or a package per part | Reasoned only. Pointers add allocations per transaction, and packages would export most names. |
| Named parts, stored by value | Chosen. Each has its own file, and methods that assign its fields. |

The transaction has 19 fields. It keeps the 8 queries and the 11 transition methods that involve several parts.
`lifecycle` checks which state may follow which, and each transition asserts its precondition on the other parts.
The drivers still read the parts' fields. They also assign the commit fields of a `participant`, and a few fields of `lockCall`
that only one driver uses, such as its overdue timer.

## Cost

The struct shrank from 848 to 832 bytes. A test that opens a session, locks a row and starts a commit makes 15 allocations, as before.

600 simulator runs gave the same counters before and after, and `simulate --trace` the same output on 20 seeds. The first
comparison of the traces failed, also between two runs of one binary: they print the address of `LockRequest.Hint`, which must be masked.
