package seededbug

// Bugs of prefix locks.
const (
	UnconvertedWriter  Bug = "unconverted-writer"   // P6: a scan ignores the transactions that already hold a covered row
	QueuedWriterStays  Bug = "queued-writer-stays"  // P6: a writer that was queued before a scan is granted a covered row
	ScanBeforeApply    Bug = "scan-before-apply"    // P5: a scan misses a write whose lock was released early
	ReclaimUnderPrefix Bug = "reclaim-under-prefix" // P6: a claim ignores the overlapping locks of the new epoch
)
