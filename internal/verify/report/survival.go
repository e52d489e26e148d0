package report

import (
	"fmt"
	"io"

	"github.com/edgechase/edgechase/internal/verify/history"
)

// FaultSurvival says what became of the attempts that one scheduled fault could affect.
type FaultSurvival struct {
	history.Fault
	// Open had begun at the fault's start, and had not called commit. Committing had called it.
	Open       SurvivalCount `json:"open"`
	Committing SurvivalCount `json:"committing"`
	// BegunDuring began between the fault's start and its end.
	BegunDuring SurvivalCount `json:"begun_during"`
}

// SurvivalCount counts attempts, and those that ended as LOCK_LOST, UNAVAILABLE, OVERLOADED or OUTCOME_UNKNOWN.
type SurvivalCount struct {
	Total int64 `json:"total"`
	Lost  int64 `json:"lost"`
	// Refused is the part of Lost that ended as OVERLOADED, before any lock.
	Refused int64 `json:"refused"`
}

// String returns the lost and total counts, and the share that survived.
func (c SurvivalCount) String() string {
	if c.Total == 0 {
		return "-"
	}
	return fmt.Sprintf("%d/%d %7.3f%%", c.Lost, c.Total, 100*float64(c.Total-c.Lost)/float64(c.Total))
}

func (r *Report) writeSurvival(text io.Writer) {
	const rowFormat = "%-32s %24v %24v %24v\n"
	if len(r.Survival) > 0 {
		fmt.Fprintf(text, rowFormat, "attempts lost/total, surviving", "open", "committing", "begun during")
	}
	for _, s := range r.Survival {
		name := fmt.Sprintf("  %s %v", s.Kind, s.Nodes)
		if len(s.Nodes) > 3 {
			name = fmt.Sprintf("  %s of %d nodes", s.Kind, len(s.Nodes))
		}
		fmt.Fprintf(text, rowFormat, name, s.Open, s.Committing, s.BegunDuring)
	}
}
