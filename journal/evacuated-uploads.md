# Evacuations kept a restore from finishing on a slow link

**Found by** an independent model tester of the clients' fixes.

**Symptom.** A restore of 878 KiB over 60 KB/s failed after 30 s or more. It had finished in 17 s before the fix in snapshot-expiry-during-read.md.

**Cause.** Pings waited behind the upload, so the node seemed silent. That fix made each evacuation cancel the connection's unary calls, which discarded the partly sent batches.

**Fix.** Restore requests, and reads with over 16 KiB of keys, end only with their connection.

**Cost.** Those calls wait for `NodeTimeout` on a paused node. Their snapshot is renewed meanwhile.

**Tests.** `TestUploadStaysOnASilentNode`.
