package bench

import (
	"cmp"
	"slices"

	"github.com/edgechase/edgechase/internal/base/model"
)

// waiter is a transaction that holds rows and requests one exclusively. Rows are numbered from 0.
type waiter struct {
	txn          model.TxnID
	priority     uint8
	age          uint64
	heldRows     []int
	requestedRow int
}

// compareWaiters puts the waiter that a cycle would abort last.
func compareWaiters(left, right waiter) int {
	return cmp.Or(cmp.Compare(right.priority, left.priority), cmp.Compare(left.age, right.age), left.txn.Compare(right.txn))
}

// plannedRow is a vertex of the survivors' wait-for graph.
type plannedRow struct {
	// successors are the rows that the surviving holders request.
	successors []int
	// holder and visitor are the last waiters whose search marked the row as held and as visited.
	holder, visitor *waiter
}

// countGreedyVictims takes waiters from best to worst in the victim order, keeps each that closes
// no cycle among those kept, and counts the others. It shares no code with the detector.
func countGreedyVictims(waiters []waiter, rowCount int) (victimCount uint64) {
	slices.SortFunc(waiters, compareWaiters)
	rows := make([]plannedRow, rowCount)
	for index := range waiters {
		candidate := &waiters[index]
		if closesCycle(rows, candidate) {
			victimCount++
			continue
		}
		for _, row := range candidate.heldRows {
			rows[row].successors = append(rows[row].successors, candidate.requestedRow)
		}
	}
	return victimCount
}

// closesCycle reports whether a path of survivors leads from the requested row to a held one.
func closesCycle(rows []plannedRow, candidate *waiter) bool {
	for _, row := range candidate.heldRows {
		rows[row].holder = candidate
	}
	for frontier := []int{candidate.requestedRow}; len(frontier) > 0; frontier = frontier[1:] {
		for _, successor := range rows[frontier[0]].successors {
			if rows[successor].holder == candidate {
				return true
			}
			if rows[successor].visitor != candidate {
				rows[successor].visitor = candidate
				frontier = append(frontier, successor)
			}
		}
	}
	return false
}
