package lockreplay

import (
	"fmt"
	"slices"
	"time"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/storage/eventlog"
	"github.com/edgechase/edgechase/internal/verify/clocks"
	"github.com/edgechase/edgechase/internal/verify/findings"
	"github.com/edgechase/edgechase/internal/verify/report"
	"github.com/edgechase/edgechase/internal/verify/source"
)

// maxRememberedAttempts bounds the attempts whose pins are kept. A pin is needed after
// its Unpin only if clock skew orders the abort later, and that spans few attempts.
const maxRememberedAttempts = 1 << 16

// attemptPins is the Pin records of one attempt.
type attemptPins struct {
	pins map[model.WaitID]pin
	// aborted is set, and pins is dropped, once the attempt has succeeded.
	aborted source.Instant
}

// pin is a Pin record, with the edges that existed when it was written.
type pin struct {
	dependency
	at       source.Instant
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
	if _, isDuplicate := attempt.pins[id]; !isDuplicate && !attempt.aborted.IsSet() {
		attempt.pins[id] = pin{c.vertex.findDependency(id.Request, c.holderVertex), c.Instant, c.record.Duration}
	}
}

func (g *waitGraph) observeUnpin(c *change) {
	if attempt := g.attempts[c.record.Attempt]; attempt != nil && !c.record.Expired {
		clocks.AlignClocks(attempt.aborted, c.Instant)
	}
}

// findDependency returns the wait of v for request, and holder's grant of its lock. v, holder and either result may be nil.
func (v *txnVertex) findDependency(request uint32, holder *txnVertex) (step dependency) {
	if wait := v.getWait(); wait != nil && wait.request == request {
		step = dependency{wait, holder.findHold(wait.lock)}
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
		check.pins, attempt.pins, attempt.aborted = attempt.pins, nil, c.Instant
	}
	if f := check.checkCycle(); f != nil {
		check.steps = nil
		if mayLackRecords := g.survey.MayLackRecords(c.Timestamp); !mayLackRecords || !g.survey.IsAfterStart(c.Time) {
			g.findings.AddAt(c.Timestamp, f.MarkUnverifiedIf(mayLackRecords))
		}
	}
	if g.findings.IsChecked(c.Timestamp, c.Timestamp) {
		g.report.DeadlockAborts++
	}
	g.addVictim(check.abortCase, check.members)
}

func (a *abortCheck) newViolation(promise report.Promise, involved []model.TxnID, format string, arguments ...any) *findings.Finding {
	transactions := []model.TxnID{a.record.Txn}
	for _, txn := range slices.Concat(involved, a.members) {
		if !slices.Contains(transactions, txn) {
			transactions = append(transactions, txn)
		}
	}
	return findings.NewViolation(promise, transactions, "shard %d aborted %s at timestamp %d, but %s",
		a.record.Shard, a.record.Txn, a.record.Timestamp, fmt.Sprintf(format, arguments...))
}

// checkCycle returns the first defect of the claimed cycle. If there is none, a.steps holds its edges.
func (a *abortCheck) checkCycle() *findings.Finding {
	claimed := a.record.Cycle
	distinct := slices.Compact(slices.SortedFunc(slices.Values(a.members), model.TxnID.Compare))
	if len(claimed) < 2 || len(distinct) != len(claimed) ||
		claimed[0] != (model.WaitID{Txn: a.record.Txn, Request: a.record.Request}) {
		return a.newViolation(report.P1, nil, "its cycle is not a list of at least 2 distinct transactions that starts with the victim")
	}
	for index, id := range claimed {
		holder := a.members[(index+1)%len(claimed)]
		pinned := a.pins[id]
		step := a.vertices[id.Txn].findDependency(id.Request, a.vertices[holder])
		if step.hold == nil && pinned.hold != nil {
			step = pinned.dependency
		}
		clocks.AlignClocks(pinned.at, a.decided)
		if f := a.checkEdge(id, holder, step, pinned); f != nil {
			return f
		}
		clocks.AlignClocks(step.wait.started, a.decided)
		a.steps = append(a.steps, step)
		a.pinned = append(a.pinned, pinned.at)
	}
	return nil
}

func (a *abortCheck) checkEdge(id model.WaitID, holder model.TxnID, step dependency, pinned pin) *findings.Finding {
	involved := []model.TxnID{id.Txn, holder}
	for _, txn := range involved {
		if earlier := a.victims[txn]; earlier != nil && !a.mayFollowDecision(earlier.Decided, a.findPin(txn)) {
			return a.newViolation(report.P4, involved, "member %s had already been aborted at timestamp %d",
				txn, earlier.Decided.Timestamp)
		}
	}
	switch {
	case step.wait == nil:
		return reclassifyIfUnrecorded(a.newViolation(report.P1, involved, "request %d of member %s was not waiting", id.Request, id.Txn),
			id.Txn, func(r findings.NodeRecord) bool { return r.Type == eventlog.Wait && r.Request == id.Request })
	case step.hold == nil && a.isQueued(holder, step.wait.lock), step.hold != nil && !isConflict(step.wait.mode, step.hold.mode):
		return a.newViolation(report.P4, involved, "%s waited for %s on key %q only through queue order",
			id.Txn, holder, step.wait.lock.key)
	case step.hold == nil:
		key := step.wait.lock.key
		return reclassifyIfUnrecorded(a.newViolation(report.P1, involved, "%s did not hold key %q, which %s waited for",
			holder, key, id.Txn),
			holder, func(r findings.NodeRecord) bool { return r.Type == eventlog.Grant && r.Key == key })
	}
	if defect := a.checkTiming(step, pinned); defect != "" {
		return a.newViolation(report.P1, involved, "the wait of %s for %s on key %q %s", id.Txn, holder, step.wait.lock.key, defect)
	}
	if table := step.wait.lock.table; table.superseded.IsSet() {
		if delay := clocks.GetDelayBounds(table.superseded, a.decided); delay.End > a.survey.Input.ClockTolerance {
			return a.newViolation(report.P1, involved, "the wait of %s for %s on key %q had ended with epoch %d of shard %d",
				id.Txn, holder, step.wait.lock.key, table.Epoch,
				table.Shard).MarkClockUncertainIf(delay.Start <= a.survey.Input.ClockTolerance)
		}
	}
	return nil
}

// reclassifyIfUnrecorded makes f a violation of P2 if no record of txn satisfies matches.
func reclassifyIfUnrecorded(f *findings.Finding, txn model.TxnID, matches func(findings.NodeRecord) bool) *findings.Finding {
	f.Review = func(f *findings.Finding, e *findings.Evidence) {
		if !e.HasRecord(txn, matches) {
			f.Promise, f.Message = report.P2, f.Message+": no log has such a record"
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
func (a *abortCheck) mayFollowDecision(at source.Instant, pinned pin) bool {
	return pinned.at.IsSet() && at.Stream != a.decided.Stream && clocks.GetElapsed(pinned.at, at) >= a.getDecisionDelay()
}

// getDecisionDelay returns the time from the pin requests to the decision. The Pin
// record of the victim's own wait, on the resolver's clock, bounds the claimed value.
func (a *abortCheck) getDecisionDelay() int64 {
	delay := int64(a.record.Duration)
	if own := a.pins[a.record.Cycle[0]].at; own.Stream == a.decided.Stream {
		delay = max(delay, clocks.GetElapsed(own, a.decided))
	}
	return delay
}

// checkTiming returns why step is not proven to exist at the decision, or "".
func (a *abortCheck) checkTiming(step dependency, pinned pin) string {
	table := step.wait.lock.table
	for _, ended := range []source.Instant{step.wait.ended, step.hold.ended} {
		isEndOfEpoch := table.superseded.IsSet() && ended.Stream == table.superseded.Stream
		if ended.IsSet() && !isEndOfEpoch && !a.mayFollowDecision(ended, pinned) {
			return fmt.Sprintf("had ended at timestamp %d", ended.Timestamp)
		}
	}
	switch delay := time.Duration(a.getDecisionDelay()); {
	case a.survey.FindRecorder(table.TableID, a.decided.Timestamp) == a.decided.Stream: // one stream orders both records
	case pinned.at.IsSet() && delay > pinned.duration:
		return fmt.Sprintf("was pinned for %s, and the decision took %s", pinned.duration, delay)
	case pinned.at.IsSet():
	case a.survey.IsRecorded(table.TableID, a.decided.Timestamp):
		return "was not pinned, so nothing shows that it still existed"
	default:
		a.report.TornTails.Pins++
	}
	return ""
}
