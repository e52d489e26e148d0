# Realistic rows, and capped disks and links

Every published figure used values of a few bytes. With 1 KB rows on disks capped at 125 MiB/s, the same rate broke promises without
any fault, and no workload or test of the repository could show it.

## Rows

A row is a JSON document computed from its key, balance and size: 0.5 µs for 1,000 bytes. A reader computes it again and compares, so
histories, `verify` and the ledger still see only balances. A test holds the DEFLATE ratio over many rows and versions between 1.75 and 2.05.

Rejected without building: slices of a random pool, which a compressor would find again across rows; digests in the history, which the ledger
cannot check; and a blind put beside a numeric row for `--pipeline`, which would change the locks. The cost of the last choice is that
no workload sends large values in a one-call commit.

## Caps

The disk cap is a token bucket inside the node. Cgroups need privileges, and the seccomp filter of the write faults cannot tell a table's `write` from a socket's.
The operations per sync are assumed, not measured on a volume: one per 256 KiB, plus one flush for overwritten blocks (both logs), or three for a file that grew.
Row reads count as page cache hits, so the cap does not test cache misses. The link cap extends the partition proxies.

## Storage debt

`storage.GetDebt` is the largest of three linear ramps: log size, checkpoint backlog and level 0 depth. Their end points are reasoned, not measured.
The log asks for checkpoints at half its limit instead of three quarters, so that a log that keeps up has no debt.

## First runs under caps

`gollard` for 20 s on 3 nodes, 24 shards and six shared cores, without faults, one run each. The baseline is e513714 with only the workloads and caps added.
9772136 also has the admission limiter, and no byte credits.

| Cap and offered rate | Baseline | 9772136 |
|---|---|---|
| Disks at 16 MiB/s, 1,000/s | | Passes; short-cycle p99 87 ms |
| The same, 8,000/s | Passes; 1,373 ms | Passes; 1,408 ms |
| One link at 50 Mbit/s, 4,000/s | 143 P3 and 239 P9 violations | 232 P3 and 17,532 P9 violations |
