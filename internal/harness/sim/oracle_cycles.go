package sim

import (
	"slices"
	"time"

	"github.com/edgechase/edgechase/internal/base/config"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/verify"
)

const cycleCheckInterval = 20 * time.Millisecond

// checkCyclesPeriodically checks P3: no cycle, and no lock of its victim, lasts config.MaxBreakTime without a fault that affects a member.
func (o *lockOracle) checkCyclesPeriodically() {
	interval := cycleCheckInterval
	if o.limits != nil { // An overload can have 100,000 waiters. Its clients check each broken cycle themselves.
		interval = config.MaxBreakTime / 4
	}
	o.schedule(interval, o.checkCyclesPeriodically)
	cutoff := o.now - config.MaxBreakTime
	scope := o.newFaultScope(cutoff)
	if cycle := o.findCycle(cutoff, scope.affectsTxn); cycle != nil {
		o.reportViolation(verify.P3, "cycle %v has lasted %s without a fault", cycle, config.MaxBreakTime)
	}
	for _, v := range o.holdingVictims {
		if v.closeTime <= cutoff && !slices.ContainsFunc(v.members, scope.affectsTxn) {
			o.reportViolation(verify.P3, "victim %s holds locks on shard %d after %s without a fault",
				v.txn, slices.Index(o.tables, v.tables[0]), config.MaxBreakTime)
		}
	}
}

// findCycle returns the members of a cycle whose edges have all existed since cutoff, or nil.
func (o *lockOracle) findCycle(cutoff time.Duration, isExcluded func(model.TxnID) bool) []model.TxnID {
	search := cycleSearch{waits: map[model.TxnID][]*lockEntry{}, cutoff: cutoff}
	// Every cycle has a member that holds a lock or is in two queues. Starting from those skips long queues of others.
	var roots []model.TxnID
	for _, table := range o.tables {
		for _, wait := range table.waits {
			if wait.since > cutoff || isExcluded(wait.Txn) {
				continue
			}
			search.waits[wait.Txn] = append(search.waits[wait.Txn], wait)
			if len(search.waits[wait.Txn]) > 1 || slices.ContainsFunc(o.tables, func(t *trueTable) bool { return t.grants[wait.Txn] != nil }) {
				roots = append(roots, wait.Txn)
			}
		}
	}
	return search.visitAll(roots)
}

// appendBlockers appends the conflicting holders and earlier waiters that have been there since cutoff.
func (e *lockEntry) appendBlockers(blockers []model.TxnID, cutoff time.Duration) []model.TxnID {
	for _, other := range slices.Concat(e.lock.holders, e.lock.queue[:slices.Index(e.lock.queue, e)]) {
		if other.since <= cutoff && e.conflictsWith(other) {
			blockers = append(blockers, other.Txn)
		}
	}
	return blockers
}

// cycleSearch is a depth-first search that deletes each vertex from which no cycle is reachable.
type cycleSearch struct {
	waits  map[model.TxnID][]*lockEntry
	cutoff time.Duration
	path   []model.TxnID
}

func (s *cycleSearch) visitAll(txns []model.TxnID) []model.TxnID {
	for _, txn := range txns {
		if index := slices.Index(s.path, txn); index >= 0 {
			return s.path[index:]
		}
		s.path = append(s.path, txn)
		var blockers []model.TxnID
		for _, wait := range s.waits[txn] {
			blockers = wait.appendBlockers(blockers, s.cutoff)
		}
		if cycle := s.visitAll(blockers); cycle != nil {
			return cycle
		}
		s.path = s.path[:len(s.path)-1]
		delete(s.waits, txn)
	}
	return nil
}
