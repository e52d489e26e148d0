# Value files grew to seven times their live size

**Found by** an independent model tester of the storage, with compressible documents that stay and incompressible rows that are overwritten.

**Cause.** The sweep compared uncompressed sizes. A file that was 55% live by that measure was never collected, although 89% of its bytes on disk were dead.

**Fix.** It compares sizes on disk. Pointers lack the compressed size, so the sweep samples up to 16 live values of each file, at equal intervals of live bytes, and reads their blocks.
It does so only when the values that have died since the last estimate could make that wrong by an eighth of the file, so never for incompressible data.
Existing files are collected too, and no format changes.

**Rejected.** The compressed size in each pointer is unknown until its block is full, and would not help with existing files.

**Cost.** Up to 16 block reads for a file at the end of a sweep. The bound is statistical.

**Test.** `TestValueFilesStayBoundedWithMixedCompressibility`.
