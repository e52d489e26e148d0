# The cost of a commit

## Problem

At 0fdc673b a commit of `gollard` with 1 KB rows takes 213 µs of CPU, summed over its three replicas, and allocates 38 KB.
A prototype with sockets, three synced logs and two-phase commit takes 18 µs. [cpu-per-commit.md](cpu-per-commit.md) has the earlier work, on small rows.

## Zstandard only with spare CPU

A node chose Zstandard whenever its background writes were slow. A busy CPU delays them too, so the switch fired when it hurt most: it raises compression from 19 to 117 µs per commit.
A node now keeps S2 once its cores are over 80% busy or stolen, or it uses 80% of its container's limit, until that falls below 50%. With a narrower gap it would oscillate, because Zstandard adds half to its CPU time.
