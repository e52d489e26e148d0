package sim

import (
	"fmt"
	"slices"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/verify"
)

// checkSnapshots runs when all outcomes are known. It checks that each snapshot has a position in a strictly
// serializable order: no chain of dependencies and real time leads from a commit that it lacks to one that it must have.
func (w *world) checkSnapshots() {
	for _, reader := range w.snapshots {
		if finding := w.rows.findAnomaly(reader); finding != "" {
			w.reportViolation(verify.P5, "snapshot %s, begun at %s, %s", reader.id, reader.beginTime, finding)
		}
		if w.recording != nil {
			w.recording.Attempts = append(w.recording.Attempts, reader.Attempt)
		}
	}
}

func (o *rowOracle) findAnomaly(reader *snapshotReader) string {
	var visible, later []*attempt
	for _, read := range reader.Reads {
		o.addKey(read.Key)
		index := slices.IndexFunc(o.versions[read.Key], func(v *version) bool { return areValuesEqual(v.value, read.Value) })
		if index < 0 {
			return fmt.Sprintf("read value %q of key %q, which was not committed", read.Value.Data, read.Key)
		}
		seen := o.versions[read.Key][index]
		visible = append(visible, seen.writer)
		if seen.overwriter != nil && !slices.Contains(later, seen.overwriter) {
			later = append(later, seen.overwriter)
		}
	}
	candidates := slices.DeleteFunc(slices.Clone(o.ended), func(a *attempt) bool {
		return a.Outcome != model.OutcomeCommitted || a.StartTime > reader.FinishTime
	})
	for index := 0; index < len(later); index++ {
		current := later[index]
		if slices.Contains(visible, current) || current.EndTime < reader.StartTime {
			return fmt.Sprintf("must both precede and follow %s", current.Txn)
		}
		candidates = slices.DeleteFunc(candidates, func(candidate *attempt) bool {
			isSuccessor := mustPrecede(current, candidate)
			if isSuccessor {
				later = append(later, candidate)
			}
			return isSuccessor
		})
	}
	return ""
}

// mustPrecede reports whether real time or a conflict orders two committed transactions.
func mustPrecede(first, second *attempt) bool {
	if first.EndTime < second.StartTime || second.EndTime < first.StartTime {
		return first.EndTime < second.StartTime
	}
	return slices.ContainsFunc(first.readVersions, func(read *version) bool { return read.overwriter == second }) ||
		slices.ContainsFunc(second.readVersions, func(read *version) bool { return read.writer == first })
}
