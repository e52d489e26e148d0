package lockreplay

import (
	"cmp"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/storage/eventlog"
	"github.com/edgechase/edgechase/internal/verify/findings"
	"github.com/edgechase/edgechase/internal/verify/report"
	"github.com/edgechase/edgechase/internal/verify/source"
	"github.com/edgechase/edgechase/internal/verify/steady"
)

// maxReclaimDelay is twice the time for which a new epoch accepts reclaims.
const maxReclaimDelay = 10 * steady.Second

func (e *event) isReclaim() bool { return e.subtype == eventlog.GrantReclaimed }

// checkReclaim checks P6 for a Grant record: a reclaimed lock must have had no conflicting holder in this epoch.
// The histories show a conflicting holder in an earlier one, if both commit.
func (p *shardPartition) checkReclaim(table *lockTable, e *event) {
	switch mode := table.earlyGrants[e.rowHash]; {
	case table.earlyGrants == nil:
	case e.Time > table.opened.Time+maxReclaimDelay:
		table.earlyGrants = nil
	case !e.isReclaim() && model.IsPrefixLockKey(e.key) && (mode == 0 || mode == e.mode):
		table.earlyGrants[e.rowHash] = e.mode
	case !e.isReclaim() && model.IsPrefixLockKey(e.key):
		table.earlyGrants[e.rowHash] = model.Exclusive
	case !e.isReclaim() && e.mode == model.Shared:
		table.earlyGrants[e.rowHash] = cmp.Or(mode, e.mode)
	case !e.isReclaim(): // A new increment was tested without the reclaimed ones.
		table.earlyGrants[e.rowHash] = model.Exclusive
	case mode != 0 && isConflict(mode, e.mode):
		p.findings.AddAt(e.Timestamp, findings.NewViolation(report.P6, []model.TxnID{e.txn},
			"%s reclaimed key %q on shard %d at timestamp %d, after a conflicting grant", e.txn, e.key, e.shard, e.Timestamp))
	}
}

// checkReturningVictim checks that wait is not that of a victim, which could be aborted twice for one cycle, or commit.
func (g *waitGraph) checkReturningVictim(wait *waitEdge, at source.Instant) {
	if victim := g.victims[wait.txn]; victim != nil && victim.Decided.Timestamp < wait.since {
		g.findings.AddAt(at.Timestamp, findings.NewViolation(report.P4, []model.TxnID{wait.txn},
			"victim %s waits again at timestamp %d, for key %q", wait.txn, at.Timestamp, wait.lock.key))
	}
}
