package wire

// LockStatus is the result of a LockRequest or a Withdrawal.
type LockStatus uint8

// Lock statuses.
const (
	LockGranted LockStatus = iota
	// LockFailed ends the transaction with LockReply.Failure.
	LockFailed
	// LockNotOwner means that another coordinator owns the transaction. The requester must release nothing.
	LockNotOwner
	// LockRestoring means that the shard's restore is incomplete.
	LockRestoring

	LockStatusCount
)

// ClaimStatus is the result of a Claim.
type ClaimStatus uint8

// Claim statuses.
const (
	// ClaimAccepted means that the transaction continues.
	ClaimAccepted ClaimStatus = iota
	// ClaimLockLost means that the shard has not restored the transaction's locks, and never will.
	ClaimLockLost
	// ClaimNotOwner means that another coordinator owns the transaction. The claimant must release nothing.
	ClaimNotOwner
	// ClaimCommitted means that the shard has committed the claimant's call.
	ClaimCommitted
	// ClaimOutcomeUnknown means that the shard cannot tell whether it has. The claimant must release nothing.
	ClaimOutcomeUnknown
	// ClaimCallMismatch means that an earlier owner has begun a commit that the claimant's call does not repeat.
	// That commit may succeed. The claimant must release nothing.
	ClaimCallMismatch
	// ClaimCanceled means that an operator or the idle timeout has ended the transaction.
	ClaimCanceled
	// ClaimReplaced answers ActionQueryOwner.
	ClaimReplaced
)

// CommitStatus is the result of a CommitRequest.
type CommitStatus uint8

// Commit statuses.
const (
	// CommitVotedYes means that the shard has prepared, or checked and released.
	CommitVotedYes CommitStatus = iota
	// CommitApplied means that the primary has committed the transaction.
	CommitApplied
	// CommitLockLost means that the shard will never commit the transaction.
	CommitLockLost
	// CommitKeyNotLocked means that the request writes a key that the transaction does not hold in exclusive mode.
	CommitKeyNotLocked
	// CommitNotOwner means that another coordinator owns the transaction. Only that one learns the outcome, and may release.
	CommitNotOwner
	// CommitOutcomeUnknown means that the primary cannot tell whether it has committed the transaction.
	CommitOutcomeUnknown
	// CommitPrepareMismatch means that the shard has prepared other writes, or for another primary.
	CommitPrepareMismatch

	CommitStatusCount
)
