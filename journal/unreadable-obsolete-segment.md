# An unreadable obsolete log segment ended the node

**Found by** an independent model tester of the storage, from the source. It was not reproduced on a running node.

**Cause.** The allocator reads the size of an obsolete segment to decide on its reuse. An error of that read was fatal, and so was a file that disappeared just after it.

**Fix.** Such a segment is deleted, and a missing one is ignored. A failed deletion is a write error, and still ends the node.

**Test.** `TestObsoleteSegmentWithoutReadableMetadataIsDeleted`.
