package waitgraph

import (
	"slices"

	"github.com/edgechase/edgechase/deadlock"
)

// ProbeLog has the path of every delivered probe, by its last wait. It shows whether an aborted cycle had its own probe.
type ProbeLog map[deadlock.WaitID][]deadlock.ProbePath

// ObserveProbe is a deadlock.Options.ObserveProbe.
func (l ProbeLog) ObserveProbe(path deadlock.ProbePath) {
	last := path.Waits[len(path.Waits)-1]
	l[last] = append(l[last], path)
}

// HasProbeOf reports whether the path of one probe was exactly cycle, from any member on.
// Of a partial path, only the members that the probe still carried are compared.
func (l ProbeLog) HasProbeOf(cycle []deadlock.WaitID) bool {
	twice := slices.Concat(cycle, cycle)
	for index, last := range cycle {
		rotated := twice[index+1:][:len(cycle)]
		for _, path := range l[last] {
			omittedCount := len(cycle) - len(path.Waits)
			if omittedCount >= 0 && path.IsPartial == (omittedCount > 0) && slices.Equal(rotated[omittedCount:], path.Waits) {
				return true
			}
		}
	}
	return false
}
