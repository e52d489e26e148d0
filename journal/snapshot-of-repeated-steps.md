# A snapshot with half of a repeated call

**Found by** an independent model tester of commits: a snapshot's rows summed to 170 instead of 100.

**Cause.** A cut names transactions by ID, but the leader watched table entries. A failed condition ended the entry, a resume committed under the same ID, and only unsealed views added those writes.

**Fix.** A cut fails if an included ID enters the table again before the seal is proposed.

**Cost.** The opener tries again in that case.

**Test.** `TestCutFailsIfAnIncludedTransactionRunsAgain`.
