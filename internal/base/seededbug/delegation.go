package seededbug

// The bugs of calls whose primary stages them with their last grant.
const (
	AcceptLateDelegation Bug = "accept-late-delegation" // P5: a request that its recall has overtaken still stages its commit
	HoldWithoutRecall    Bug = "hold-without-recall"    // P5: a snapshot is told that a call waits although its primary may have staged it
	CancelDelegatedCall  Bug = "cancel-delegated-call"  // P9: a cancel aborts a call that its primary has staged
)
