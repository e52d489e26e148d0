package verify

import (
	"slices"
	"sync/atomic"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/storage/eventlog"
)

// waitGraph is the global wait-for graph at the Timestamp of the last change. A waiter
// waits for every other holder of its lock: directly if their modes conflict, and
// otherwise through an exclusive request that is ahead of it in the queue.
type waitGraph struct {
	*verifier
	waiterCount int
	openCycles  map[*cycle]bool

	prefetchSum int // keeps the loads of prefetchEdges from being optimized away
	searchID    uint64
	searchQueue []*txnVertex

	attempts        map[model.AttemptID]*attemptPins
	attemptOrder    []model.AttemptID // oldest first
	openAborts      map[*eventlog.Record]*abortCase
	oldestOpenAbort atomic.Uint64
	// lostVictims were aborted by a decision whose record is in a torn tail.
	lostVictims        map[model.TxnID]bool
	orphanCertificates map[model.CertificateID]*model.Certificate

	unbrokenCycles []unbrokenCycle

	lifetimes, unaffectedLifetimes, victimlessLifetimes, phases samples
}

// dependency is one step of a cycle: a wait, and the next member's grant of the same lock.
type dependency struct {
	wait *waitEdge
	hold *holdEdge
}

func newWaitGraph(v *verifier) *waitGraph {
	v.victims = make(victimIndex)
	return &waitGraph{
		verifier:           v,
		attempts:           make(map[model.AttemptID]*attemptPins),
		openAborts:         make(map[*eventlog.Record]*abortCase),
		lostVictims:        make(map[model.TxnID]bool),
		orphanCertificates: make(map[model.CertificateID]*model.Certificate),
		openCycles:         make(map[*cycle]bool),
		lifetimes:          newBucketedSamples(), unaffectedLifetimes: newBucketedSamples(),
		victimlessLifetimes: make(samples), phases: make(samples),
	}
}

// prefetchCount is the number of elements whose memory is loaded ahead of their processing.
const prefetchCount = 64

// prefetchEdges loads the objects that changes refer to. The loads are independent,
// so their cache misses overlap, which those of applyChange cannot.
func (g *waitGraph) prefetchEdges(changes []change) {
	for index := range changes {
		var e *edge
		switch c := &changes[index]; {
		case c.wait != nil:
			e = &c.wait.edge
			g.prefetchSum += len(c.wait.cycles)
		case c.hold != nil:
			e = &c.hold.edge
			g.prefetchSum += c.hold.index
		default:
			continue
		}
		g.prefetchSum += len(e.lock.holds)
		if e.owner != nil {
			g.prefetchSum += e.owner.holdCount
		}
	}
}

func (g *waitGraph) applyChange(c *change) {
	switch c.kind {
	case waitStarted:
		g.addWait(c.vertex, c.wait, c.instant)
	case waitEnded:
		g.removeWait(c.wait, c.instant, c.cause)
	case holdStarted:
		g.addHold(c.vertex, c.hold)
	case holdEnded:
		g.removeHold(c.hold, c.instant, c.cause)
	case tableSuperseded:
		g.supersedeTable(c.table, c.instant)
	case edgePinned:
		g.addPin(c)
	case edgesUnpinned:
		g.observeUnpin(c)
	case victimAborted:
		g.checkAbort(c)
	case victimHolds, victimReleased, victimCleared:
		g.updateVictimLocks(c)
	case victimRowGranted:
		g.checkRegrant(c)
	case deadlockReported:
		g.checkDeadlockRelease(c)
	case certificateLogged:
		g.checkCertificate(c.record)
	}
}

func (g *waitGraph) addWait(owner *txnVertex, wait *waitEdge, at instant) {
	// A transaction has one pending wait. If it seems to have two, the record that ends the earlier one is missing.
	if previous := owner.wait; previous != nil {
		if previous.request > wait.request {
			wait.ended = at
			return
		}
		g.removeWait(previous, at, endedByFault)
	}
	g.report.Waits++
	owner.wait, wait.owner, wait.sequence = wait, owner, g.report.Waits
	g.waiterCount++
	g.report.PeakWaiters = max(g.report.PeakWaiters, g.waiterCount)
	g.trackCycle(wait)
}

func (g *waitGraph) removeWait(wait *waitEdge, at instant, cause endCause) {
	if wait.ended.isSet() {
		return
	}
	broken := g.breakCycles(wait, nil, at)
	g.waiterCount--
	wait.owner.wait, wait.cycles = nil, nil
	wait.ended, wait.owner = at, nil
	g.replaceCycles(broken, at, cause)
}

func (g *waitGraph) addHold(owner *txnVertex, hold *holdEdge) {
	hold.owner, hold.index = owner, len(hold.lock.holds)
	hold.owner.holdCount++
	hold.lock.holds = append(hold.lock.holds, hold)
}

func (g *waitGraph) removeHold(hold *holdEdge, at instant, cause endCause) {
	var broken []*cycle
	if hold.owner.wait != nil {
		broken = g.breakCycles(hold.owner.wait, hold, at)
	}
	holds := hold.lock.holds
	last := holds[len(holds)-1]
	holds[hold.index], last.index = last, hold.index
	holds[len(holds)-1], hold.lock.holds = nil, holds[:len(holds)-1]
	hold.owner.holdCount--
	hold.ended, hold.owner = at, nil
	g.replaceCycles(broken, at, cause)
}

// supersedeTable ends the cycles through table. Searches skip its waits from now on.
func (g *waitGraph) supersedeTable(table *tableVertex, at instant) {
	var broken []*cycle
	for _, c := range g.listOpenCycles() {
		if index := slices.IndexFunc(c.steps, func(step dependency) bool { return step.wait.lock.table == table }); index >= 0 {
			broken = append(broken, g.breakCycles(c.steps[index].wait, nil, at)...)
		}
	}
	table.superseded = at
	g.replaceCycles(broken, at, endedByFault)
}

// findCycle returns a shortest cycle that starts with closing and has only older
// waits after it, or nil. isUsable, if not nil, further restricts those waits.
func (g *waitGraph) findCycle(closing *waitEdge, isUsable func(*waitEdge) bool) []dependency {
	origin := closing.owner
	if origin == nil || origin.holdCount == 0 {
		return nil
	}
	g.searchID++
	g.searchQueue = append(g.searchQueue[:0], origin)
	for index := 0; index < len(g.searchQueue); index++ {
		vertex := g.searchQueue[index]
		wait := vertex.wait
		lock := wait.lock
		if wait.sequence > closing.sequence || lock.searchID == g.searchID || lock.table.superseded.isSet() ||
			isUsable != nil && !isUsable(wait) {
			continue
		}
		if vertex != origin { // if origin upgrades, another waiter of its lock leads back to it
			lock.searchID = g.searchID
		}
		for _, hold := range lock.holds {
			holder := hold.owner
			if holder == vertex || holder.wait == nil || holder.searchID == g.searchID {
				continue
			}
			holder.searchID, holder.reachedBy = g.searchID, (dependency{wait, hold})
			if holder == origin {
				return tracePath(origin)
			}
			g.searchQueue = append(g.searchQueue, holder)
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

// finishReplay checks what is still open at the end of the logs, and fills in the report.
func (g *waitGraph) finishReplay() {
	for _, c := range g.listOpenCycles() {
		g.finishOpenCycle(c)
	}
	for _, abort := range g.listOpenAborts() {
		g.closeAbort(abort)
	}
	for _, certificate := range g.orphanCertificates {
		g.checkOrphanCertificate(certificate)
	}
	g.report.TornTails.Aborts = len(g.lostVictims)
	for _, p := range g.survey.processes {
		// Of the possible shifts of p, only the one nearest to 0 is proven.
		skew := max(p.shift+p.correction, -p.shift-p.uncertainty)
		g.report.ClockSkew = max(g.report.ClockSkew, convertToMilliseconds(skew))
	}
}
