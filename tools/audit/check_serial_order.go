package main

import (
	"cmp"
	"hash/maphash"
	"slices"
)

// maxSearchStateCount bounds the search of one group. Reaching it fails the check.
const maxSearchStateCount = 5_000_000

// orderSearch looks for a serial order of operations that keeps real time, and in which the model gives each its results.
type orderSearch struct {
	// operations are sorted by their earliest effect.
	operations []*operation
	isOrdered  []bool
	// visited has the hash of each pair of ordered operations and table. A collision can only cause a false violation.
	visited map[uint64]bool
	// The longest order had maxDepth operations, led to deepestTable, and could continue with none of blockedLabels.
	maxDepth      int
	deepestTable  table
	blockedLabels []string
}

// checkSerialOrder checks the strict serializability of a group, and with it bounds, sums, scans, snapshots and that each commit applies once.
func (c *checker) checkSerialOrder(g *group) {
	s := orderSearch{visited: map[uint64]bool{}}
	for _, o := range g.Operations {
		if o.isSerialized() {
			s.operations = append(s.operations, o)
			for _, a := range o.Actions {
				c.report.Coverage["serialized "+a.Kind+" in "+o.API]++
			}
		}
	}
	slices.SortFunc(s.operations, func(a, b *operation) int { return cmp.Compare(a.getEarliestEffect(), b.getEarliestEffect()) })
	s.isOrdered = make([]bool, len(s.operations))
	if s.extendOrder(table{}, 0, 0) {
		return
	}
	if len(s.visited) >= maxSearchStateCount {
		c.addViolation("incomplete recording", "the search of group %q exceeds %d states", g.Name, maxSearchStateCount)
	} else {
		c.addViolation("P5 no serial order", "in group %q, none of %q can follow the longest order, which has %d of %d operations and the rows %q",
			g.Name, s.blockedLabels, s.maxDepth, len(s.operations), s.deepestTable)
	}
}

// extendOrder reports whether the remaining operations can follow the depth ordered ones, whose indexes hash to orderedHash.
func (s *orderSearch) extendOrder(rows table, depth int, orderedHash uint64) bool {
	if depth == len(s.operations) {
		return true
	}
	stateHash := orderedHash + rows.computeHash()
	if s.visited[stateHash] || len(s.visited) >= maxSearchStateCount {
		return false
	}
	s.visited[stateHash] = true
	candidates := s.findCandidates()
	if depth >= s.maxDepth {
		s.maxDepth, s.deepestTable, s.blockedLabels = depth, rows, nil
		for _, index := range candidates {
			s.blockedLabels = append(s.blockedLabels, s.operations[index].Label)
		}
	}
	for _, index := range candidates {
		next := rows.applyOperation(s.operations[index])
		if next == nil {
			continue
		}
		s.isOrdered[index] = true
		isComplete := s.extendOrder(next, depth+1, orderedHash+maphash.Comparable(hashSeed, index))
		s.isOrdered[index] = false
		// If any order exists, so does one that continues with a matching operation without writes.
		if isComplete || !s.operations[index].hasWrites() {
			return isComplete
		}
	}
	return false
}

// findCandidates returns the remaining operations that can take effect before all others were acknowledged, the earliest acknowledgment first.
func (s *orderSearch) findCandidates() (indexes []int) {
	firstAcknowledgment := infiniteTime
	for index, o := range s.operations {
		if o.getEarliestEffect() > firstAcknowledgment {
			break
		}
		if !s.isOrdered[index] {
			indexes = append(indexes, index)
			firstAcknowledgment = min(firstAcknowledgment, o.Acknowledgment)
		}
	}
	slices.SortFunc(indexes, func(a, b int) int { return cmp.Compare(s.operations[a].Acknowledgment, s.operations[b].Acknowledgment) })
	return indexes
}
