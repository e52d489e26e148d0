package lockreplay

import (
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/storage/eventlog"
	"github.com/edgechase/edgechase/internal/verify/findings"
	"github.com/edgechase/edgechase/internal/verify/report"
)

// findLongestPhase returns the phase in which a late cycle spent the most time until end. Every attempt to resolve the
// cycle pins its closing wait, so detection ends at the first such pin, and failed attempts count toward the decision.
func findLongestPhase(e *findings.Evidence, closing *waitEdge, members []model.TxnID, end model.Timestamp) string {
	decided := end
	for _, txn := range members {
		decided = min(decided, e.FindFirstTimestamp(txn, func(r findings.NodeRecord) bool { return r.Type == eventlog.Abort }))
	}
	decided = max(decided, closing.since)
	detected := min(decided, e.FindFirstTimestamp(closing.txn, func(r findings.NodeRecord) bool {
		return r.Type == eventlog.Pin && r.Timestamp >= closing.since
	}))
	switch max(detected-closing.since, decided-detected, max(end, decided)-decided) {
	case detected - closing.since:
		return report.PhaseDetect
	case decided - detected:
		return report.PhaseDecide
	default:
		return report.PhaseRelease
	}
}
