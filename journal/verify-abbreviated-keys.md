# verify rejected abbreviated keys

- **Found by** an independent model tester: `verify` reported a P2 violation for a correct ring of 2,001 transactions with 80-byte keys.
- **Cause:** certificates of over 2,000 members abbreviate long keys, but `compareCertificate` required the event log's full key.
- **Fix:** it also accepts the exact abbreviation, only above 2,000 members and never for the victim's edge.
- **Test:** `TestAbbreviatedCertificateKeys` failed without the fix. The ring now passes `verify` on three node processes.
- **Failed attempt:** importing the detector's limit breaks the verifier's package boundary. The verifier restates it, and the test checks both sides of the detector's value.
- **Cost:** none known.
