package verify

import (
	"cmp"
	"maps"
	"slices"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/storage/eventlog"
)

// The keys of Report.CyclePhases.
const (
	phaseDetect  = "detect"
	phaseDecide  = "decide"
	phaseRelease = "release"

	maxPhaseMembers = 6
)

// abortCase follows one victim from its abort until its rows are grantable on every shard.
type abortCase struct {
	record  *eventlog.Record
	decided instant
	steps   []dependency // the verified cycle, or nil
	pinned  []instant    // of each step; unset without a Pin record
	// tables are where the victim had grants or a fence at the abort or later.
	tables []*victimTable
	// wasCleared delays closing by one window, so that the Unpin records can align the clocks.
	wasCleared bool
}

type victimTable struct {
	*tableVertex
	hasGrants bool
	cleared   instant
}

// getAbortCase returns the case of c.record. The partitions report an abort in no
// particular order, so any change with the abort's own instant opens it.
func (g *waitGraph) getAbortCase(c *change) *abortCase {
	abort := g.openAborts[c.record]
	if abort == nil && c.timestamp == c.record.Timestamp {
		abort = &abortCase{record: c.record, decided: c.instant}
		g.openAborts[c.record] = abort
	}
	return abort
}

func (g *waitGraph) updateVictimLocks(c *change) {
	abort := g.getAbortCase(c)
	if abort == nil {
		return
	}
	if c.kind == victimHolds {
		// A fence that a new leader restores after the rows were grantable everywhere is not part of the lifetime.
		if c.timestamp == abort.decided.timestamp || !abort.isCleared() {
			abort.tables = append(abort.tables, &victimTable{tableVertex: c.table, hasGrants: c.hasGrants})
		}
		return
	}
	if c.kind == victimReleased && c.cause == endedByAbort {
		alignClocks(abort.decided, c.instant)
	}
	for _, table := range abort.tables {
		if table.tableVertex == c.table {
			table.hasGrants = false
			if c.kind == victimCleared {
				table.cleared = c.instant
			}
		}
	}
}

func (a *abortCase) isCleared() bool {
	return !slices.ContainsFunc(a.tables, func(table *victimTable) bool { return !table.cleared.isSet() })
}

// checkRegrant checks P7 at a conflicting grant of a victim's row.
func (g *waitGraph) checkRegrant(c *change) {
	abort := g.openAborts[c.record]
	if abort == nil || g.isAfterStart(c.time) {
		return
	}
	for _, table := range abort.tables {
		switch {
		case !table.hasGrants || table.superseded.isSet():
		case g.survey.isRecorded(table.tableID, c.timestamp):
			g.findings.add(newViolation(P7, []model.TxnID{c.record.Txn, c.hold.txn},
				"shard %d granted key %q to %s at timestamp %d while its previous holder, victim %s, still held locks on shard %d",
				c.hold.lock.table.shard, c.hold.lock.key, c.hold.txn, c.timestamp, c.record.Txn, table.shard))
			return
		case g.isLedByRunningProcess(table.tableID):
			g.findings.add(newUnverified(P7, []model.TxnID{c.record.Txn, c.hold.txn},
				"a row of victim %s was granted at timestamp %d, and the log of shard %d ends without its release",
				c.record.Txn, c.timestamp, table.shard))
		default:
			g.report.TornTails.Releases++
		}
	}
}

// isLedByRunningProcess reports whether id is its shard's last table and nothing shows that its leader crashed.
func (v *verifier) isLedByRunningProcess(id tableID) bool {
	tenures := v.survey.getTimeline(id.shard).tenures
	last := tenures[len(tenures)-1]
	return last.epoch == id.epoch && v.faults.isRunning(last.opened.stream.process)
}

// getOldestOpenAbort returns a Timestamp before which all aborts are closed. It is safe for concurrent use.
func (g *waitGraph) getOldestOpenAbort() model.Timestamp {
	return model.Timestamp(g.oldestOpenAbort.Load())
}

func (g *waitGraph) listOpenAborts() []*abortCase {
	return slices.SortedFunc(maps.Values(g.openAborts), func(a, b *abortCase) int {
		return cmp.Or(cmp.Compare(a.decided.timestamp, b.decided.timestamp), a.record.Txn.Compare(b.record.Txn))
	})
}

// closeReleasedAborts runs after the window that ends at windowLimit.
func (g *waitGraph) closeReleasedAborts(windowLimit model.Timestamp) {
	oldestOpen := windowLimit
	for _, abort := range g.listOpenAborts() {
		if abort.wasCleared {
			g.closeAbort(abort)
			continue
		}
		abort.wasCleared, oldestOpen = abort.isCleared(), min(oldestOpen, abort.decided.timestamp)
	}
	g.oldestOpenAbort.Store(uint64(oldestOpen))
}

// closeAbort measures the lifetime of the victim's cycle, and checks it against the limit of P3.
func (g *waitGraph) closeAbort(abort *abortCase) {
	delete(g.openAborts, abort.record)
	if abort.steps == nil || g.isAfterStart(abort.decided.time) {
		return
	}
	members, end := getScope(abort.steps), abort.decided
	var uncertainEnds []instant
	for _, table := range abort.tables {
		members.addShard(table.shard)
		cleared := cmp.Or(table.cleared, table.superseded, g.survey.end)
		if getElapsed(end, cleared) > 0 {
			end = cleared
		}
		if cleared.stream.process.uncertainty > 0 {
			uncertainEnds = append(uncertainEnds, cleared)
		}
	}
	period := getPeriod(abort.steps, end)
	g.addLifetime(len(abort.steps), members, period)
	g.reportIfLate(abort.steps, members, period, end)
	for _, cleared := range uncertainEnds {
		g.reportIfLate(abort.steps, members, getLongestPeriod(abort.steps, cleared), cleared)
	}
	if len(abort.steps) <= maxPhaseMembers {
		g.addPhases(abort, period.getDuration(), getElapsed(abort.decided, end))
	}
}

func (g *waitGraph) addPhases(abort *abortCase, lifetime, releaseDuration int64) {
	var decideDuration int64
	for _, pinned := range abort.pinned {
		if pinned.isSet() {
			decideDuration = max(decideDuration, getElapsed(pinned, abort.decided))
		}
	}
	g.phases.addDuration(phaseDetect, lifetime-decideDuration-releaseDuration)
	g.phases.addDuration(phaseDecide, decideDuration)
	g.phases.addDuration(phaseRelease, releaseDuration)
}
