package lockreplay

import (
	"slices"
	"sync/atomic"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/storage/eventlog"
	"github.com/edgechase/edgechase/internal/verify/findings"
	"github.com/edgechase/edgechase/internal/verify/report"
	"github.com/edgechase/edgechase/internal/verify/source"
	"github.com/edgechase/edgechase/internal/verify/survey"
)

// waitGraph is the global wait-for graph at the Timestamp of the last change. A waiter
// waits for every other holder of its lock: directly if their modes conflict, and
// otherwise through an exclusive request that is ahead of it in the queue.
type waitGraph struct {
	survey   *survey.Survey
	findings *findings.Collection
	report   *report.Report
	victims  victimIndex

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
	// excusedCycles is indexed by the closing wait.
	excusedCycles map[*waitEdge]excusedCycle

	lifetimes, unaffectedLifetimes, recoveryLifetimes, victimlessLifetimes, phases samples
}

// dependency is one step of a cycle: a wait, and the next member's grant of the same lock.
type dependency struct {
	wait *waitEdge
	hold *holdEdge
}

func newWaitGraph(logs *survey.Survey, found *findings.Collection, result *report.Report) *waitGraph {
	return &waitGraph{
		survey: logs, findings: found, report: result,
		victims:            make(victimIndex),
		attempts:           make(map[model.AttemptID]*attemptPins),
		openAborts:         make(map[*eventlog.Record]*abortCase),
		lostVictims:        make(map[model.TxnID]bool),
		orphanCertificates: make(map[model.CertificateID]*model.Certificate),
		excusedCycles:      make(map[*waitEdge]excusedCycle),
		openCycles:         make(map[*cycle]bool),
		lifetimes:          newBucketedSamples(), unaffectedLifetimes: newBucketedSamples(),
		recoveryLifetimes: newBucketedSamples(), victimlessLifetimes: make(samples), phases: make(samples),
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
			g.prefetchSum += len(e.owner.holds)
		}
	}
}

func (g *waitGraph) applyChange(c *change) {
	switch c.kind {
	case waitStarted:
		g.checkReturningVictim(c.wait, c.Instant)
		g.addWait(c.vertex, c.wait, c.Instant)
	case waitEnded:
		g.removeWait(c.wait, c.Instant, c.cause)
	case holdStarted:
		g.addHold(c.vertex, c.hold)
	case holdEnded:
		g.removeHold(c.hold, c.Instant, c.cause)
	case tableSuperseded:
		g.supersedeTable(c.table, c.Instant)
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

func (g *waitGraph) addWait(owner *txnVertex, wait *waitEdge, at source.Instant) {
	// A transaction has one pending wait. If it seems to have two, the record that ends the earlier one is missing.
	if previous := owner.wait; previous != nil {
		if previous.request > wait.request {
			wait.ended = at
			return
		}
		g.removeWait(previous, at, endedByFault)
	}
	g.report.Waits++
	wait.owner, wait.sequence = owner, g.report.Waits
	owner.setWait(wait)
	g.waiterCount++
	g.report.PeakWaiters = max(g.report.PeakWaiters, g.waiterCount)
	g.trackCycle(wait)
}

func (g *waitGraph) removeWait(wait *waitEdge, at source.Instant, cause endCause) {
	if wait.ended.IsSet() {
		return
	}
	broken := g.breakCycles(wait, nil, at)
	g.waiterCount--
	wait.owner.setWait(nil)
	wait.cycles = nil
	wait.ended, wait.owner = at, nil
	g.replaceCycles(broken, at, cause)
}

func (g *waitGraph) addHold(owner *txnVertex, hold *holdEdge) {
	hold.owner, hold.index, hold.ownerIndex = owner, len(hold.lock.holds), len(owner.holds)
	owner.holds = append(owner.holds, hold)
	hold.lock.holds = append(hold.lock.holds, hold)
	hold.lock.successors = append(hold.lock.successors, owner.getSuccessor())
}

func (g *waitGraph) removeHold(hold *holdEdge, at source.Instant, cause endCause) {
	var broken []*cycle
	if hold.owner.wait != nil {
		broken = g.breakCycles(hold.owner.wait, hold, at)
	}
	replaceWithLast(&hold.lock.successors, hold.index)
	replaceWithLast(&hold.lock.holds, hold.index).index = hold.index
	replaceWithLast(&hold.owner.holds, hold.ownerIndex).ownerIndex = hold.ownerIndex
	hold.ended, hold.owner = at, nil
	g.replaceCycles(broken, at, cause)
}

// replaceWithLast removes the element at index, and returns the one that was last.
func replaceWithLast[T any](values *[]T, index int) T {
	lastIndex := len(*values) - 1
	last := (*values)[lastIndex]
	(*values)[index] = last
	*values = slices.Delete(*values, lastIndex, lastIndex+1)
	return last
}

// supersedeTable ends the cycles through table. Searches skip its waits from now on.
func (g *waitGraph) supersedeTable(table *tableVertex, at source.Instant) {
	var broken []*cycle
	for _, c := range g.listOpenCycles() {
		if index := slices.IndexFunc(c.steps, func(step dependency) bool { return step.wait.lock.table == table }); index >= 0 {
			broken = append(broken, g.breakCycles(c.steps[index].wait, nil, at)...)
		}
	}
	table.superseded = at
	g.replaceCycles(broken, at, endedByFault)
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
	for _, p := range g.survey.Input.Processes {
		// Of the possible shifts of p, only the one nearest to 0 is proven.
		skew := max(p.Shift+p.Correction, -p.Shift-p.Uncertainty)
		g.report.ClockSkew = max(g.report.ClockSkew, convertToMilliseconds(skew))
	}
}
