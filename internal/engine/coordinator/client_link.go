package coordinator

// clientLink connects a transaction to the session that gets its replies.
type clientLink struct {
	session *Session
	handle  uint64
	// isIDSent is set once a reply has carried the ID.
	isIDSent bool
	// isResumable means that the client keeps a copy of grants, and may resume the transaction on another node.
	isResumable bool
	// isSuspended means that the pipelined call has been answered without an outcome, and must not commit here.
	isSuspended bool
	// overlappingCallCount is the number of calls that the client made, wrongly, during the pending one.
	overlappingCallCount uint32
	// isReplaced is set once a later owner is known to have the transaction.
	isReplaced bool
}
