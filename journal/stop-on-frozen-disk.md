# SIGTERM waited silently for a frozen disk

- **Found by** an independent model tester of earlier fixes.
- **Symptom.** With its volume frozen, a node logged "drain finished" and then waited without a message until the thaw.
- **Cause.** Closing the storage had no timeout.
- **Fix.** Three times `timers.disk_stall` after the drain timeout, the node logs the likely cause and exits with status 1. It does not unlock its data directory first: a blocked write could otherwise land after another process has opened the files.
- **Remaining.** The kernel keeps a process until its threads have left their writes to a frozen file system. No program can change that.
- **Cost.** None.
- **Test.** `TestOnlyABlockedStopTimesOut`.
