package liveness

import (
	"cmp"
	"slices"
)

const (
	// maxPingsPerSweep bounds the pings of an event loop. Each costs two packets, or four
	// if it is late, and a row's queue can have hundreds of coordinators. Their pings alone would keep a small leader saturated.
	maxPingsPerSweep = 96
	// waiterDelaySweeps postpones the turn of a coordinator without a lock, whose failure blocks nobody yet.
	waiterDelaySweeps = 8
)

// rotation lets coordinators take turns if a sweep cannot ping all of them.
type rotation struct {
	sweepCount int
	// lastSweeps has the sweep that last selected each coordinator, or first passed over it. It is nil while all are selected.
	lastSweeps map[uint32]int
}

// selectCoordinators returns those of coordinators that this sweep pings, and may reorder the slice. It includes every silent one,
// because only a ping on each sweep can show that its silence has ended. Those that have expired do not count toward maxCount.
func (r *rotation) selectCoordinators(coordinators []uint32, silentSweeps map[uint32]int, hasGrants map[uint32]bool, maxCount int) (selected []uint32) {
	if r.sweepCount++; len(coordinators) <= maxCount {
		r.lastSweeps = nil
		return coordinators
	}
	lastSweeps := make(map[uint32]int, len(coordinators))
	for _, coordinator := range coordinators {
		lastSweeps[coordinator] = cmp.Or(r.lastSweeps[coordinator], r.sweepCount)
		if count := silentSweeps[coordinator]; count > 0 && count < SweepsPerTimeout {
			maxCount--
		}
	}
	getTurn := func(coordinator uint32) int {
		if hasGrants[coordinator] {
			return lastSweeps[coordinator]
		}
		return lastSweeps[coordinator] + waiterDelaySweeps
	}
	slices.SortStableFunc(coordinators, func(left, right uint32) int { return cmp.Compare(getTurn(left), getTurn(right)) })
	for _, coordinator := range coordinators {
		if silentSweeps[coordinator] == 0 {
			if maxCount--; maxCount < 0 {
				continue
			}
		}
		selected, lastSweeps[coordinator] = append(selected, coordinator), r.sweepCount
	}
	r.lastSweeps = lastSweeps
	return selected
}
