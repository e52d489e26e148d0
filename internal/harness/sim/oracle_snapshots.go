package sim

import (
	"fmt"
	"slices"
	"strconv"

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
		seen := o.initial[read.Key]
		if index, err := strconv.Atoi(string(read.Value.Data)); err == nil {
			if seen = o.versions[index]; seen.key != read.Key || !seen.writer.accesses.isCommitted {
				return fmt.Sprintf("read value %d of key %q, which was not committed", index, read.Key)
			}
			visible = append(visible, seen.writer)
		}
		if seen != nil && seen.overwriter != nil && !slices.Contains(later, seen.overwriter) {
			later = append(later, seen.overwriter)
		}
	}
	candidates := slices.DeleteFunc(slices.Clone(o.committed), func(a *attempt) bool { return a.StartTime > reader.FinishTime })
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
	return slices.ContainsFunc(first.accesses.reads, func(read *version) bool { return read.overwriter == second }) ||
		slices.ContainsFunc(second.accesses.reads, func(read *version) bool { return read.writer == first })
}
