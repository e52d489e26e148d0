# The reply for a very long cycle ended its client's other transactions

- **Found by** an independent model tester of deadlocks.
- **Symptom.** A ring of 13,000 transactions with the largest keys and labels had no `DEADLOCK`. Thousands of members and all idle transactions of the client ended as `LOCK_LOST`.
- **Cause.** The reply listed every member and exceeded the 16 MiB of a message, which failed the stream. The victim then resumed on the next node, which sent the same reply.
- **Fix.** A reply lists up to 15 MiB of members. The new field `omitted_member_count` counts the others, which the certificate has.
- **Cost.** None for shorter cycles.
- **Test.** `TestDescriptionOfAnyCycleFitsAMessage`.
