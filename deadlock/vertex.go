package deadlock

import (
	"slices"
	"time"

	"github.com/edgechase/edgechase/internal/base/timers"
)

// maxNarrowHolders is the largest number of holders for which work per holder counts as constant.
const maxNarrowHolders = 8

// vertex is a contended lock.
type vertex struct {
	id  vertexID
	key string
	// waits is in no particular order. The vertex is deleted with its last wait.
	waits []*waitState
	// holderCount and firstHolder are from the last listHolders. All holders have the same mode.
	holderCount int
	firstHolder TxnID

	// rank only rises. After each rise the lock probes its holders: at once, after a scheduled
	// launch, or when its suspension ends. Without that probe a cycle could seem to rise all the way round.
	rank Rank
	// highestOriginRank is the largest originRank among the probes sent from here. A probe at
	// or below it may have been here before, on a cycle that excludes its origin.
	highestOriginRank Rank
	isLaunchScheduled bool
	isLiftedByJump    bool
	failureCount      uint8 // of consecutive candidates that returned here
	returnCount       uint8 // since the last probe with roleClearing
	// branchedReturnCount counts the branched probes that have returned since the last suspension.
	branchedReturnCount uint8
	sharedFanOutCount   uint8 // since the last suspension

	budgets    lockBudgets
	suspension suspension
	upgraders  upgraders
}

// waitState is a Wait whose Floor rises with each probe that arrives through it.
type waitState struct {
	Wait
	vertex  *vertex
	index   int // in vertex.waits
	addedAt time.Duration
	// hasEnded is set once the wait has left lockGraph.waits.
	hasEnded bool

	segments      []pathSegment
	jump          []member
	isSyncStarted bool

	// resolutions have this wait as their victim.
	resolutions []*resolution
	fences      fenceRequests
	// presumedVictimUntil is when the search stops treating this wait as ended; see presumeVictim.
	presumedVictimUntil time.Duration
	presumptionTimer    *timers.Timer
	// otherVictimPinCount counts the pins of this wait for resolutions with another victim. While it is
	// positive this wait is not aborted, or their cycles could lose two members.
	otherVictimPinCount int
	// isDecisionDeferred is set while only those pins keep this wait from being aborted.
	// New ones are then refused: a resolution that can never finish must not starve this one.
	isDecisionDeferred bool
}

func (w *waitState) isPending() bool { return !w.hasEnded }

func (w *waitState) isPlannedVictim() bool {
	return slices.ContainsFunc(w.resolutions, func(r *resolution) bool { return r.isPlanned && !r.hasExpired })
}

func (v *vertex) isContended() bool { return len(v.waits) > 0 }

func (v *vertex) isWidelyShared() bool { return v.holderCount > maxNarrowHolders }

func (v *vertex) addWait(description Wait, now time.Duration) *waitState {
	wait := &waitState{Wait: description, vertex: v, index: len(v.waits), addedAt: now}
	v.waits = append(v.waits, wait)
	return wait
}

func (v *vertex) removeWait(wait *waitState) {
	assertInvariant(v.waits[wait.index] == wait, "a wait is not at its index in its vertex")
	lastIndex := len(v.waits) - 1
	last := v.waits[lastIndex]
	v.waits[wait.index], last.index = last, wait.index
	v.waits[lastIndex] = nil
	v.waits = v.waits[:lastIndex]
}
