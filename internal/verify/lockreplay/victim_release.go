package lockreplay

import (
	"cmp"
	"maps"
	"slices"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/storage/eventlog"
	"github.com/edgechase/edgechase/internal/verify/clocks"
	"github.com/edgechase/edgechase/internal/verify/findings"
	"github.com/edgechase/edgechase/internal/verify/report"
	"github.com/edgechase/edgechase/internal/verify/source"
)

// maxPhaseMembers is the longest cycle that counts in Report.CyclePhases.
const maxPhaseMembers = 6

// abortCase follows one victim from its abort until its rows are grantable on every shard.
type abortCase struct {
	record  *eventlog.Record
	decided source.Instant
	steps   []dependency     // the verified cycle, or nil
	pinned  []source.Instant // of each step; unset without a Pin record
	// tables are where the victim had grants or a fence at the abort or later.
	tables []*victimTable
	// wasCleared delays closing by one window, so that the Unpin records can align the clocks.
	wasCleared bool
}

type victimTable struct {
	*tableVertex
	hasGrants bool
	cleared   source.Instant
}

// getAbortCase returns the case of c.record. The partitions report an abort in no
// particular order, so any change with the abort's own instant opens it.
func (g *waitGraph) getAbortCase(c *change) *abortCase {
	abort := g.openAborts[c.record]
	if abort == nil && c.Timestamp == c.record.Timestamp {
		abort = &abortCase{record: c.record, decided: c.Instant}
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
		if c.Timestamp == abort.decided.Timestamp || !abort.isCleared() {
			abort.tables = append(abort.tables, &victimTable{tableVertex: c.table, hasGrants: c.hasGrants})
		}
		return
	}
	if c.kind == victimReleased && c.cause == endedByAbort {
		clocks.AlignClocks(abort.decided, c.Instant)
	}
	for _, table := range abort.tables {
		if table.tableVertex == c.table {
			table.hasGrants = false
			if c.kind == victimCleared {
				table.cleared = c.Instant
			}
		}
	}
}

func (a *abortCase) isCleared() bool {
	return !slices.ContainsFunc(a.tables, func(table *victimTable) bool { return !table.cleared.IsSet() })
}

// checkRegrant checks P7 at a conflicting grant of a victim's row.
func (g *waitGraph) checkRegrant(c *change) {
	abort := g.openAborts[c.record]
	if abort == nil || g.survey.IsAfterStart(c.Time) {
		return
	}
	for _, table := range abort.tables {
		switch {
		case !table.hasGrants || table.superseded.IsSet():
		case g.survey.IsRecorded(table.TableID, c.Timestamp):
			g.findings.AddAt(c.Timestamp, findings.NewViolation(report.P7, []model.TxnID{c.record.Txn, c.hold.txn},
				"shard %d granted key %q to %s at timestamp %d while its previous holder, victim %s, still held locks on shard %d",
				c.hold.lock.table.Shard, c.hold.lock.key, c.hold.txn, c.Timestamp, c.record.Txn, table.Shard))
			return
		case g.survey.IsLedByRunningProcess(table.TableID):
			g.findings.AddAt(c.Timestamp, findings.NewUnverified(report.P7, []model.TxnID{c.record.Txn, c.hold.txn},
				"a row of victim %s was granted at timestamp %d, and the log of shard %d ends without its release",
				c.record.Txn, c.Timestamp, table.Shard))
		default:
			g.report.TornTails.Releases++
		}
	}
}

// getOldestOpenAbort returns a Timestamp before which all aborts are closed. It is safe for concurrent use.
func (g *waitGraph) getOldestOpenAbort() model.Timestamp {
	return model.Timestamp(g.oldestOpenAbort.Load())
}

func (g *waitGraph) listOpenAborts() []*abortCase {
	return slices.SortedFunc(maps.Values(g.openAborts), func(a, b *abortCase) int {
		return cmp.Or(cmp.Compare(a.decided.Timestamp, b.decided.Timestamp), a.record.Txn.Compare(b.record.Txn))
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
		abort.wasCleared, oldestOpen = abort.isCleared(), min(oldestOpen, abort.decided.Timestamp)
	}
	g.oldestOpenAbort.Store(uint64(oldestOpen))
}

// closeAbort measures the lifetime of the victim's cycle, and checks it against the limit of P3.
func (g *waitGraph) closeAbort(abort *abortCase) {
	delete(g.openAborts, abort.record)
	if abort.steps == nil || g.survey.IsAfterStart(abort.decided.Time) {
		return
	}
	members, end := getScope(abort.steps), abort.decided
	var uncertainEnds []source.Instant
	for _, table := range abort.tables {
		members.AddShard(table.Shard)
		cleared := cmp.Or(table.cleared, table.superseded, g.survey.End)
		if clocks.GetElapsed(end, cleared) > 0 {
			end = cleared
		}
		if cleared.Stream.Process.Uncertainty > 0 {
			uncertainEnds = append(uncertainEnds, cleared)
		}
	}
	period := getPeriod(abort.steps, end)
	g.reportIfLate(abort.steps, members, period, end, 0)
	for _, cleared := range uncertainEnds {
		g.reportIfLate(abort.steps, members, getLongestPeriod(abort.steps, cleared), cleared, 0)
	}
	if !g.findings.IsChecked(abort.decided.Timestamp, abort.decided.Timestamp) {
		return
	}
	g.addLifetime(len(abort.steps), members, period)
	if len(abort.steps) <= maxPhaseMembers {
		g.addPhases(abort, period.GetDuration(), clocks.GetElapsed(abort.decided, end))
	}
}

func (g *waitGraph) addPhases(abort *abortCase, lifetime, releaseDuration int64) {
	var decideDuration int64
	for _, pinned := range abort.pinned {
		if pinned.IsSet() {
			decideDuration = max(decideDuration, clocks.GetElapsed(pinned, abort.decided))
		}
	}
	g.phases.addDuration(report.PhaseDetect, lifetime-decideDuration-releaseDuration)
	g.phases.addDuration(report.PhaseDecide, decideDuration)
	g.phases.addDuration(report.PhaseRelease, releaseDuration)
}
