# A scan yielded rows after its context had ended

**Found by** an independent model reader of the code.

**Symptom.** A canceled `Scan` went on through all its buffered pages, and ended without an error if those were the last.

**Cause.** Only the read of a page checked the context.

**Fix.** The scan checks it before each row.

**Cost.** None.

**Tests.** `TestScanYieldsNoRowAfterItsContextEnds`.
