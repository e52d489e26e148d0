package verify

import (
	"fmt"
	"slices"
	"time"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/storage/eventlog"
)

// maxRememberedAttempts bounds the attempts whose pins are kept. A pin is needed after
// its Unpin only if clock skew orders the abort later, and that spans few attempts.
const maxRememberedAttempts = 1 << 16

// attemptPins is the Pin records of one attempt.
type attemptPins struct {
	pins map[model.WaitID]pin
	// aborted is set, and pins is dropped, once the attempt has succeeded.
	aborted instant
}

// pin is a Pin record, with the edges that existed when it was written.
type pin struct {
	dependency
	at       instant
	duration time.Duration
}

func (g *waitGraph) addPin(c *change) {
	attempt := g.attempts[c.record.Attempt]
	if attempt == nil {
		attempt = &attemptPins{pins: make(map[model.WaitID]pin)}
		g.attempts[c.record.Attempt] = attempt
		g.attemptOrder = append(g.attemptOrder, c.record.Attempt)
		if len(g.attemptOrder) > maxRememberedAttempts {
			delete(g.attempts, g.attemptOrder[0])
			g.attemptOrder = g.attemptOrder[1:]
		}
	}
	id := model.WaitID{Txn: c.record.Txn, Request: c.record.Request}
	if _, isDuplicate := attempt.pins[id]; !isDuplicate && !attempt.aborted.isSet() {
		attempt.pins[id] = pin{c.vertex.findDependency(id.Request, c.record.Holder), c.instant, c.record.Duration}
	}
}

func (g *waitGraph) observeUnpin(c *change) {
	if attempt := g.attempts[c.record.Attempt]; attempt != nil && !c.record.Expired {
		alignClocks(attempt.aborted, c.instant)
	}
}

// findDependency returns the wait of v for request, and holder's grant of its lock. v and either result may be nil.
func (v *txnVertex) findDependency(request uint32, holder model.TxnID) (step dependency) {
	if wait := v.getWait(); wait != nil && wait.request == request {
		step.wait = wait
		if index := slices.IndexFunc(step.wait.lock.holds, func(hold *holdEdge) bool { return hold.txn == holder }); index >= 0 {
			step.hold = step.wait.lock.holds[index]
		}
	}
	return step
}

// abortCheck checks P1, P2 and P4 for one Abort record.
type abortCheck struct {
	*waitGraph
	*abortCase
	members  []model.TxnID
	vertices map[model.TxnID]*txnVertex
	pins     map[model.WaitID]pin
}

func (g *waitGraph) checkAbort(c *change) {
	check := abortCheck{waitGraph: g, abortCase: g.getAbortCase(c), vertices: c.memberVertices}
	for _, id := range c.record.Cycle {
		check.members = append(check.members, id.Txn)
	}
	if attempt := g.attempts[c.record.Attempt]; attempt != nil {
		check.pins, attempt.pins, attempt.aborted = attempt.pins, nil, c.instant
	}
	if f := check.checkCycle(); f != nil {
		check.steps = nil
		if mayLackRecords := g.survey.mayLackRecords(c.timestamp); !mayLackRecords || !g.isAfterStart(c.time) {
			g.findings.add(f.markUnverifiedIf(mayLackRecords))
		}
	}
	g.report.DeadlockAborts++
	g.addVictim(check.abortCase, check.members)
}

func (a *abortCheck) newViolation(promise Promise, involved []model.TxnID, format string, arguments ...any) *finding {
	transactions := []model.TxnID{a.record.Txn}
	for _, txn := range slices.Concat(involved, a.members) {
		transactions = appendUnique(transactions, txn)
	}
	return newViolation(promise, transactions, "shard %d aborted %s at timestamp %d, but %s",
		a.record.Shard, a.record.Txn, a.record.Timestamp, fmt.Sprintf(format, arguments...))
}

// checkCycle returns the first defect of the claimed cycle. If there is none, a.steps holds its edges.
func (a *abortCheck) checkCycle() *finding {
	claimed := a.record.Cycle
	distinct := slices.Compact(slices.SortedFunc(slices.Values(a.members), model.TxnID.Compare))
	if len(claimed) < 2 || len(distinct) != len(claimed) ||
		claimed[0] != (model.WaitID{Txn: a.record.Txn, Request: a.record.Request}) {
		return a.newViolation(P1, nil, "its cycle is not a list of at least 2 distinct transactions that starts with the victim")
	}
	for index, id := range claimed {
		holder := a.members[(index+1)%len(claimed)]
		pinned := a.pins[id]
		step := a.vertices[id.Txn].findDependency(id.Request, holder)
		if step.hold == nil && pinned.hold != nil {
			step = pinned.dependency
		}
		alignClocks(pinned.at, a.decided)
		if f := a.checkEdge(id, holder, step, pinned); f != nil {
			return f
		}
		alignClocks(step.wait.started, a.decided)
		a.steps = append(a.steps, step)
		a.pinned = append(a.pinned, pinned.at)
	}
	return nil
}

func (a *abortCheck) checkEdge(id model.WaitID, holder model.TxnID, step dependency, pinned pin) *finding {
	involved := []model.TxnID{id.Txn, holder}
	for _, txn := range involved {
		if earlier := a.victims[txn]; earlier != nil && !a.mayFollowDecision(earlier.decided, a.findPin(txn)) {
			return a.newViolation(P4, involved, "member %s had already been aborted at timestamp %d",
				txn, earlier.decided.timestamp)
		}
	}
	switch {
	case step.wait == nil:
		return reclassifyIfUnrecorded(a.newViolation(P1, involved, "request %d of member %s was not waiting", id.Request, id.Txn),
			id.Txn, func(r nodeRecord) bool { return r.Type == eventlog.Wait && r.Request == id.Request })
	case step.hold == nil && a.isQueued(holder, step.wait.lock), step.hold != nil && !isConflict(step.wait.mode, step.hold.mode):
		return a.newViolation(P4, involved, "%s waited for %s on key %q only through queue order",
			id.Txn, holder, step.wait.lock.key)
	case step.hold == nil:
		key := step.wait.lock.key
		return reclassifyIfUnrecorded(a.newViolation(P1, involved, "%s did not hold key %q, which %s waited for",
			holder, key, id.Txn),
			holder, func(r nodeRecord) bool { return r.Type == eventlog.Grant && r.Key == key })
	}
	if defect := a.checkTiming(step, pinned); defect != "" {
		return a.newViolation(P1, involved, "the wait of %s for %s on key %q %s", id.Txn, holder, step.wait.lock.key, defect)
	}
	if table := step.wait.lock.table; table.superseded.isSet() {
		if delay := getDelayBounds(table.superseded, a.decided); delay.end > a.clockTolerance {
			return a.newViolation(P1, involved, "the wait of %s for %s on key %q had ended with epoch %d of shard %d",
				id.Txn, holder, step.wait.lock.key, table.epoch,
				table.shard).markClockUncertainIf(delay.start <= a.clockTolerance)
		}
	}
	return nil
}

// reclassifyIfUnrecorded makes f a violation of P2 if no record of txn satisfies matches.
func reclassifyIfUnrecorded(f *finding, txn model.TxnID, matches func(nodeRecord) bool) *finding {
	f.review = func(f *finding, e *evidence) {
		if !e.hasRecord(txn, matches) {
			f.Promise, f.Message = P2, f.Message+": no log has such a record"
		}
	}
	return f
}

func (a *abortCheck) findPin(txn model.TxnID) pin {
	return a.pins[a.record.Cycle[slices.Index(a.members, txn)]]
}

func (a *abortCheck) isQueued(txn model.TxnID, lock *lockVertex) bool {
	wait := a.vertices[txn].getWait()
	return wait != nil && wait.lock == lock
}

// mayFollowDecision reports whether a record on a pinned shard, although its Timestamp
// is smaller, was written after the decision. The pin request was sent before the Pin
// record, so it was if more time separates it from the Pin than the resolver took to
// decide. Both durations are read from single clocks.
func (a *abortCheck) mayFollowDecision(at instant, pinned pin) bool {
	return pinned.at.isSet() && at.stream != a.decided.stream && getElapsed(pinned.at, at) >= a.getDecisionDelay()
}

// getDecisionDelay returns the time from the pin requests to the decision. The Pin
// record of the victim's own wait, on the resolver's clock, bounds the claimed value.
func (a *abortCheck) getDecisionDelay() int64 {
	delay := int64(a.record.Duration)
	if own := a.pins[a.record.Cycle[0]].at; own.stream == a.decided.stream {
		delay = max(delay, getElapsed(own, a.decided))
	}
	return delay
}

// checkTiming returns why step is not proven to exist at the decision, or "".
func (a *abortCheck) checkTiming(step dependency, pinned pin) string {
	table := step.wait.lock.table
	for _, ended := range []instant{step.wait.ended, step.hold.ended} {
		isEndOfEpoch := table.superseded.isSet() && ended.stream == table.superseded.stream
		if ended.isSet() && !isEndOfEpoch && !a.mayFollowDecision(ended, pinned) {
			return fmt.Sprintf("had ended at timestamp %d", ended.timestamp)
		}
	}
	switch delay := time.Duration(a.getDecisionDelay()); {
	case a.survey.findRecorder(table.tableID, a.decided.timestamp) == a.decided.stream: // one stream orders both records
	case pinned.at.isSet() && delay > pinned.duration:
		return fmt.Sprintf("was pinned for %s, and the decision took %s", pinned.duration, delay)
	case pinned.at.isSet():
	case a.survey.isRecorded(table.tableID, a.decided.timestamp):
		return "was not pinned, so nothing shows that it still existed"
	default:
		a.report.TornTails.Pins++
	}
	return ""
}
