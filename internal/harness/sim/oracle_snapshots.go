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
			w.recording.Attempts = append(w.recording.Attempts, reader.makeHistoryRecord())
		}
	}
}

// findAnomaly must choose among the versions in which a row is absent. It starts with the last
// of each key, and takes an earlier one only when the snapshot cannot have that version's writer.
func (o *rowOracle) findAnomaly(reader *snapshotReader) string {
	excluded := map[*attempt]bool{}
	finding := o.findContradiction(reader, excluded)
	for count := 0; finding != "" && count < len(excluded); {
		count = len(excluded)
		if o.findContradiction(reader, excluded) == "" {
			return ""
		}
	}
	return finding
}

// findContradiction ignores the versions of excluded writers, and adds the writer that the snapshot both has and must lack.
func (o *rowOracle) findContradiction(reader *snapshotReader, excluded map[*attempt]bool) string {
	var visible, later []*attempt
	for _, read := range reader.Reads {
		o.addKey(read.Key)
		seenWriters, overwriters, isFound := o.findSeenWriters(reader, read, excluded)
		if !isFound {
			return fmt.Sprintf("read value %.32q of key %q, which was not committed by then", read.Value.Data, read.Key)
		}
		visible = append(visible, seenWriters...)
		for _, overwriter := range overwriters {
			if !slices.Contains(later, overwriter) {
				later = append(later, overwriter)
			}
		}
	}
	candidates := slices.DeleteFunc(slices.Clone(o.ended), func(a *attempt) bool {
		return a.Outcome != model.OutcomeCommitted || a.StartTime > reader.FinishTime
	})
	for index := 0; index < len(later); index++ {
		current := later[index]
		if slices.Contains(visible, current) || current.EndTime < reader.StartTime {
			excluded[current] = true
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
		slices.ContainsFunc(second.readVersions, func(read *version) bool { return read.writer == first }) ||
		first.serialInstant < second.serialInstant && hasIncrementConflict(first, second)
}
