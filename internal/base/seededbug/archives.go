package seededbug

// Bugs that "chaos --changes" finds on real processes.
const (
	StopAtLaterChange  Bug = "stop-at-later-change" // P5: a replay skips the rest of a frame after a change with a later commit time
	SendAbortedPrepare Bug = "send-aborted-prepare" // P5: the feed has the writes of a prepare that has aborted
	ReverseChanges     Bug = "reverse-changes"      // P5: the client yields each batch in reverse order
	DropFirstChange    Bug = "drop-first-change"    // P5: the client omits a change of each batch
	RepeatFirstChange  Bug = "repeat-first-change"  // P5: the client yields a change of each batch twice
)
