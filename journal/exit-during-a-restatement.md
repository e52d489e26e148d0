# A node that stopped during a restatement lost event records

- **Found by** reading the change that spreads the restatement of a large lock table over several loop iterations.
- **Cause.** Later records queue behind the restatement. A stop ended the loops and closed the event log without that queue, so the log had part of a table and none of the later records.
- **Fix.** The node appends the queue after its loops have ended. A crash still loses it, as it does any record that is not synced.
- **Cost.** A stop takes up to the rest of the restatement longer.
- **Test.** `TestExitDuringARestatementLosesNoRecord`. It was not provoked on real processes.
