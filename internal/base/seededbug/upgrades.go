package seededbug

// Bugs of rolling restarts. The last two also need the build tag "nextversion".
const (
	WaitForOwnLease Bug = "wait-for-own-lease" // P6: a new leader assumes that its predecessor had the same timers.lease
	EarlyFormat     Bug = "early-format"       // a node writes the formats of a cluster version that is not active
	ApplyByVersion  Bug = "apply-by-version"   // a replica applies a command only if its own node has activated that version
)
