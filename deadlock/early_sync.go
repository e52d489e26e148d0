package deadlock

// syncEdgeRecords starts the sync that a pin of wait would need, so that it overlaps the rest of the
// probe's traversal. Callers pass only waits that may be in a cycle: one that merely extends a chain or a
// queue costs no sync. See journal/resolution.md.
func (g *lockGraph) syncEdgeRecords(wait *waitState) {
	if wait.isSyncStarted || wait.vertex.isWidelyShared() || !wait.isPending() {
		return
	}
	wait.isSyncStarted = true
	holders := g.listHolders(wait.vertex)
	if wait.vertex.isWidelyShared() {
		return // The cost would be the product of its holders and its waiters.
	}
	var lastRecord Timestamp
	for _, holder := range holders {
		if edge, exists := g.env.host.DescribeEdge(wait.ID, holder); exists {
			lastRecord = max(lastRecord, edge.WaitedAt, edge.GrantedAt)
		}
	}
	if lastRecord != 0 {
		g.env.host.SyncRecords(lastRecord, func() {})
	}
}
