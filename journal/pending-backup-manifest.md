# A killed backup blocked its repetition

**Found by** an independent model tester of the clients and tools.

**Symptom.** After SIGKILL during the manifest's write, the same command refused the directory as not empty.

**Cause.** The removal of an incomplete backup knew the row files, but not the manifest's temporary file.

**Fix.** It also removes `.manifest.json` followed by digits.

**Cost.** None.

**Tests.** `TestIncompleteBackupWithAPendingManifestIsReplaced`.
