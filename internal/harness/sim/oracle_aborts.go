package sim

import (
	"slices"
	"time"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/storage/eventlog"
	"github.com/edgechase/edgechase/internal/verify"
)

// victim is a transaction with an Abort record.
type victim struct {
	txn         model.TxnID
	certificate model.CertificateID
	evidence    recordLocation
	// closeTime is when the last edge of its cycle appeared.
	closeTime time.Duration
	members   []model.TxnID
	// grants are its locks at the abort, and tables are those that have not released them.
	grants []*lockEntry
	tables []*trueTable
}

// checkAbort checks P1, P2 and P4 at the instant of the decision.
func (o *lockOracle) checkAbort(resolver *eventSink, record *eventlog.Record) {
	v := &victim{
		txn: record.Txn, certificate: model.CertificateID{Shard: record.Shard, DecidedAt: record.Timestamp},
		evidence: recordLocation{resolver, record.Timestamp},
	}
	var waits []*lockEntry
	for index, id := range record.Cycle {
		v.members = append(v.members, id.Txn)
		if outcome, isConfirmed := o.confirmedEnds[id.Txn]; isConfirmed {
			o.reportViolation(verify.P1, "%s was aborted after the end of member %s was confirmed as %s", v.txn, id.Txn, outcome)
		}
		if wait, grant := o.checkEdge(v, id, record.Cycle[(index+1)%len(record.Cycle)].Txn); wait != nil {
			waits = append(waits, wait)
			v.closeTime = max(v.closeTime, wait.since, grant.since)
		}
	}
	if len(waits) == len(record.Cycle) {
		o.checkVictimChoice(v, waits)
	}
	if !o.probes.HasProbeOf(record.Cycle) {
		o.reportViolation(EdgeChasing, "%s was aborted, but no probe has gone round its cycle of %d members", v.txn, len(record.Cycle))
	}
	for _, table := range o.tables {
		if grants := table.grants[v.txn]; grants != nil {
			v.grants = append(v.grants, grants...)
			v.tables = append(v.tables, table)
		}
	}
	o.victims[v.txn] = v
	if len(v.tables) > 0 {
		o.holdingVictims = append(o.holdingVictims, v)
	}
	o.countAbort(v, waits)
	o.costs.observeAbort(len(record.Cycle))
}

// recordReportedOutcome notes what a node has told a client or an operator. An outcome that the caller requested confirms that no wait remains.
func (w *world) recordReportedOutcome(txn model.TxnID, outcome model.Outcome) {
	if outcome == model.OutcomeCanceled || outcome == model.OutcomeLockTimeout || outcome == model.OutcomeLockNotAvailable || outcome == model.OutcomeRolledBack {
		w.confirmedEnds[txn] = outcome
	}
}

// checkEdge returns the wait id and the grant of holder that blocks it, or nil if either does not exist.
func (o *lockOracle) checkEdge(v *victim, id model.WaitID, holder model.TxnID) (wait, grant *lockEntry) {
	wait = o.findWait(id)
	if wait != nil {
		grant = findEntry(wait.lock.holders, holder)
	}
	switch {
	case wait == nil && o.victims[id.Txn] != nil:
		o.reportViolation(verify.P4, "%s was aborted for a cycle that the abort of %s had broken", v.txn, id.Txn)
	case wait == nil:
		o.reportViolation(verify.P1, "%s was aborted, but request %d of member %s is not waiting", v.txn, id.Request, id.Txn)
	case grant == nil || !wait.conflictsWith(grant):
		o.reportViolation(verify.P1, "%s was aborted, but %s has no lock on key %q that blocks %s",
			v.txn, holder, wait.lock.key, id.Txn)
	default:
		if !wait.evidence.isDurable() || !grant.evidence.isDurable() {
			o.reportViolation(verify.P2, "%s was aborted before the records of the wait of %s for %s were durable",
				v.txn, id.Txn, holder)
		}
		return wait, grant
	}
	return nil, nil
}

func (o *lockOracle) findWait(id model.WaitID) *lockEntry {
	for _, table := range o.tables {
		if wait := findEntry(table.waits, id.Txn); wait != nil && wait.WaitID == id {
			return wait
		}
	}
	return nil
}

func (o *lockOracle) checkVictimChoice(v *victim, waits []*lockEntry) {
	if len(waits) < 2 || waits[0].Txn != v.txn {
		o.reportViolation(verify.P1, "%s is not the first of at least 2 members of its cycle", v.txn)
		return
	}
	for _, member := range waits[1:] {
		if member.priority < waits[0].priority || member.priority == waits[0].priority && member.age > waits[0].age {
			o.reportViolation(verify.P4, "%s was aborted, but member %s has a lower priority or is younger", v.txn, member.Txn)
		}
	}
}

func (o *lockOracle) releaseVictim(v *victim, table *trueTable) {
	v.tables = deleteElement(v.tables, table)
	if len(v.tables) == 0 && slices.Contains(o.holdingVictims, v) {
		o.costs.observeBrokenCycle(v.closeTime)
		o.holdingVictims = deleteElement(o.holdingVictims, v)
	}
}

// checkRegrant checks P7.
func (o *lockOracle) checkRegrant(grant *lockEntry) {
	for _, v := range o.holdingVictims {
		if slices.ContainsFunc(v.grants,
			func(held *lockEntry) bool {
				return held.lock.key == grant.lock.key && held.conflictsWith(grant) || held.overlapsWith(grant)
			}) {
			o.reportViolation(verify.P7, "key %q was granted to %s while its previous holder, victim %s, holds locks on shard %d",
				grant.lock.key, grant.Txn, v.txn, slices.Index(o.tables, v.tables[0]))
		}
	}
}
