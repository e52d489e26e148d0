package seededbug

// Bugs of "edgechase recover".
const (
	ObeyOldGeneration Bug = "obey-old-generation" // P5: a recovered replica treats one of an earlier generation as a member
	KeepUndoneLog     Bug = "keep-undone-log"     // P5: a replica joins a later generation with commits that it lacks
)
