package waitgraph

// GetMessageBound returns the most detector messages that a graph may cost if it is built once, without a fault.
// edgeCount is the number of held rows, and cycleMemberCount the sum of the lengths of the victims' cycles.
func GetMessageBound(edgeCount, cycleMemberCount uint64) uint64 {
	const messagesPerEdge, messagesPerCycleMember = 50, 8
	return messagesPerEdge*edgeCount + messagesPerCycleMember*cycleMemberCount
}
