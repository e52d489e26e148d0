package lockreplay

import "slices"

// holderStride is a prime above any number of holders, so its multiples visit each index once.
const holderStride = 2654435761

// findCycle returns a shortest cycle that starts with closing and has only older
// waits after it, or nil. isUsable, if not nil, further restricts those waits.
func (g *waitGraph) findCycle(closing *waitEdge, isUsable func(*waitEdge) bool) []dependency {
	canFollow := func(wait *waitEdge) bool {
		return !wait.lock.table.superseded.IsSet() && (isUsable == nil || isUsable(wait))
	}
	origin := closing.owner
	if origin == nil || len(origin.holds) == 0 || !canFollow(closing) {
		return nil
	}
	for _, hold := range origin.holds {
		hold.lock.originHold = hold
	}
	var steps []dependency
	if last := g.findWaitForOrigin(origin, canFollow); last != nil {
		origin.reachedBy = dependency{last, last.lock.originHold}
		steps = tracePath(origin)
	}
	for _, hold := range origin.holds {
		hold.lock.originHold = nil
	}
	return steps
}

// findWaitForOrigin searches breadth first for a wait on a lock that origin holds. It stops
// one step before origin, because that last step would visit most holders of a dense graph.
func (g *waitGraph) findWaitForOrigin(origin *txnVertex, canFollow func(*waitEdge) bool) *waitEdge {
	g.searchID++
	origin.wait.lock.searchID = g.searchID
	g.searchQueue = append(g.searchQueue[:0], origin)
	for index := 0; index < len(g.searchQueue); index++ {
		wait := g.searchQueue[index].wait
		successors := wait.lock.successors
		// The order differs between searches. Otherwise all cycles would share
		// one holder, and each abort would repeat the search for all of them.
		for offset := range uint64(len(successors)) {
			holdIndex := (g.searchID%holderStride + offset) * holderStride % uint64(len(successors))
			next := successors[holdIndex]
			if next.lock == nil || next.sequence > origin.wait.sequence || next.lock.originHold == nil && next.lock.searchID == g.searchID {
				continue
			}
			hold := wait.lock.holds[holdIndex]
			if hold.owner == wait.owner || !canFollow(hold.owner.wait) {
				continue
			}
			hold.owner.reachedBy = dependency{wait, hold}
			if next.lock.originHold != nil {
				return hold.owner.wait
			}
			next.lock.searchID = g.searchID
			g.searchQueue = append(g.searchQueue, hold.owner)
		}
	}
	return nil
}

// tracePath follows the search marks from origin back to it.
func tracePath(origin *txnVertex) []dependency {
	steps := []dependency{origin.reachedBy}
	for vertex := origin.reachedBy.wait.owner; vertex != origin; vertex = vertex.reachedBy.wait.owner {
		steps = append(steps, vertex.reachedBy)
	}
	slices.Reverse(steps)
	return steps
}
