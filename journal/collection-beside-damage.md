# One damaged value ended the collection of value files

**Found by** an independent model tester of the storage. A sole copy with one flipped byte kept 170 MiB of files for 10 MiB of rows.

**Cause.** No sweep ran while a shard had any damage, and only an import clears that.

**Fix.** Sweeps continue. An unreadable value counts as live, so only its file stays. A damaged table of rows still ends each sweep, because its pointers are unknown.

**Test.** `TestDamagedValueFileDoesNotStopTheCollection`.
