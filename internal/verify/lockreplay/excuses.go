package lockreplay

import (
	"github.com/edgechase/edgechase/internal/verify/source"
)

// excusedCycle is a cycle that outlasted breakLimit without violating P3.
type excusedCycle struct {
	excuse   string
	lifetime int64
}

// excuseCycle records why the cycle of steps, which existed until end, is no violation. The longest lifetime per closing wait is kept.
func (g *waitGraph) excuseCycle(steps []dependency, end source.Instant, lifetime int64, excuse string) {
	closing := findClosingWait(steps)
	if g.findings.IsChecked(closing.since, end.Timestamp) && lifetime > max(breakLimit, g.excusedCycles[closing].lifetime) {
		g.excusedCycles[closing] = excusedCycle{excuse, lifetime}
	}
}

func (g *waitGraph) summarizeExcuses() {
	lifetimes := make(samples)
	for closing, excused := range g.excusedCycles {
		if !closing.isPossiblyLate || closing.isAttributedToFault {
			lifetimes.addDuration(excused.excuse, excused.lifetime)
		}
	}
	g.report.ExcusedCycleLifetimes = lifetimes.computeDistributions()
}
