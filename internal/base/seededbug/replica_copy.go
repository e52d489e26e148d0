package seededbug

// SkipCopyChunk breaks P5: a replica copy omits all of its chunks but the last.
const SkipCopyChunk Bug = "skip-copy-chunk"
