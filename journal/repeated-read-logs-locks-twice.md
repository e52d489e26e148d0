# A deferred read logged its locks twice

- **Found by** an independent model tester of earlier fixes.
- **Symptom.** After a deferred read of 5,501 rows, a planned restart ended the transaction with "requests 11001 locks". With 600 KB of keys, a kill ended it as `LOCK_LOST`.
- **Cause.** The second read appended every key to the grant log again, and a resume counts that log.
- **Fix.** A key that is read again is not logged again. The locks are held throughout, so its token and its dependency cannot have changed.
- **Cost.** None.
- **Test.** `TestRepeatedReadLogsEachLockOnce`.
