package seededbug

// Bugs of archives, which show in the rows of a restore.
const (
	StopAtLaterChange Bug = "stop-at-later-change" // P5: a replay skips the rest of a frame after a change with a later commit time
)
