# `verify` passed without a whole run of a node

- **Found by** an independent model tester of the operator's tools.
- **Symptom.** With the segments of a node's second run deleted, 97% of its records, `verify` printed `PASS`.
- **Cause.** It compared a node's activity only with its earliest logged run, and took the gap between two runs for a stop.
- **Fix.** Each segment header names the previous incarnation that has records (event log format 2; format 1 is still read). A header
  cannot show a missing last run, or one before an empty disk, so `verify` also takes each run's first transaction from the grants. One that
  began after a clean close and before the next logged start, or a second run's between two starts, is a loss.
- **Left open.** A last run that coordinated no transaction leaves no trace in other logs. After a crash, the logged run must have coordinated one too.
- **Cost.** 8 bytes per segment. Logs from which rotation has deleted a whole earlier run now need `--since retained`, like other rotated logs.
- **Tests.** `TestMissingRunIsUnverified`, `TestVersion1HeaderIsRead`.
