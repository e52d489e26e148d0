# `verify` passed without a whole run of a node

- **Found by** an independent model tester of the operator's tools.
- **Symptom.** With the segments of a node's second run deleted, 97% of its records, `verify` printed `PASS`.
- **Cause.** It compared a node's activity only with its earliest logged run, and took the gap between two runs for a stop.
- **Fix.** Each segment header names the previous incarnation that has records (event log format 2; format 1 is still read). A header
  cannot show a missing last run, or one before an empty disk, so `verify` also takes each run's first transaction from the grants. One that
  began after a clean close and before the next logged start, or a second run's between two starts, is a loss.
- **Second fix.** A last run that coordinated no transaction left no trace in other logs. Nodes already tell each other their runs for lookups, so each now writes
  the latest ones to `events/runs.json`, and `verify` requires a log of each.
- **Cost.** 8 bytes per segment, and one more small file write when a node hears of a run. Logs from which rotation has deleted a whole earlier run now need `--since retained`, like other rotated logs.
- **Tests.** `TestMissingRunIsUnverified`, `TestVerifyNoticesAMissingLastRunThatCoordinatedNothing`, `TestVersion1HeaderIsRead`.
