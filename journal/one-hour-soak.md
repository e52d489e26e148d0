# One hour of overlapping faults

`scripts/soak.sh DIRECTORY 8765 1h` at 4033916, on one 8-core machine. Each node had one event loop. **It fails.**

| Count | |
|---|---|
| Faults; commits; victims | 390; 15,527,751; 544,474 |
| Violations | P3: 383. P9: 78. None of another promise. |
| Unverified | The final read |

Goodput was at the offered rate at the end, so the [earlier collapse](retry-storms.md) did not recur.

**The run stopped itself after 3,571 s.** `chaos` allowed two minutes for the repair of latent damage. By then each node had 490 MiB of rows, which
the scrub reads at 4 MiB/s. The timeout now adds that time. The interruption cost the final read, and caused at least one of the P9 reports.

`verify` prints three samples of each violation, and only those were examined:

- The three late cycles took 2.1 to 2.9 s, and closed 2.4 to 3.8 s after all nodes had restarted. That suggests the [backlog after an outage](after-a-heal.md) again.
- Two attempts ended as `UNAVAILABLE` 3.4 and 6.2 s after the last fault. Both followed a corrupted disk on their coordinator that overlapped a pause of
  another node. Whether their shards recovered late, or `verify` ends the fault too early, is not known.

At 0e84fe9, ten minutes of the same script pass with the final read (seed 60417, 124 faults), as do ten of `chaos --faults all --overlap` (seed 60418, 143 faults).
That commit has later admission and detector fixes, but shorter runs had passed before too.

Next: repeat with only `kill-all`, and with only `corrupt-disk` and `pause`, on a store of that size.
