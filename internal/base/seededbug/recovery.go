package seededbug

// Bugs of "edgechase recover".
const (
	SealOnlySource       Bug = "seal-only-source"       // P5: the other survivors can still commit with a lost node that returns
	HideLoss             Bug = "hide-loss"              // P5: a plan without a survivor of each quorum claims to lose nothing
	ReclaimAfterRecovery Bug = "reclaim-after-recovery" // P6: a new generation restores locks that lost entries have ended
	AbortForgottenCommit Bug = "abort-forgotten-commit" // P5: a recovered prepare aborts although its primary has committed it
)
