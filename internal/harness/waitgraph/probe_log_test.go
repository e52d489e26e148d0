package waitgraph

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/deadlock"
)

func makeWaits(requests ...uint32) (waits []deadlock.WaitID) {
	for _, request := range requests {
		waits = append(waits, deadlock.WaitID{Request: request})
	}
	return waits
}

func TestOnlyTheProbeOfTheSameCycleCounts(t *testing.T) {
	for name, testCase := range map[string]struct {
		path     deadlock.ProbePath
		expected bool
	}{
		"same order":           {deadlock.ProbePath{Waits: makeWaits(1, 2, 3)}, true},
		"rotated":              {deadlock.ProbePath{Waits: makeWaits(3, 1, 2)}, true},
		"last segment":         {deadlock.ProbePath{Waits: makeWaits(3, 1), IsPartial: true}, true},
		"not yet returned":     {deadlock.ProbePath{Waits: makeWaits(1, 2)}, false},
		"reversed":             {deadlock.ProbePath{Waits: makeWaits(3, 2, 1)}, false},
		"longer cycle":         {deadlock.ProbePath{Waits: makeWaits(4, 1, 2, 3)}, false},
		"end of a longer path": {deadlock.ProbePath{Waits: makeWaits(1, 2, 3), IsPartial: true}, false},
	} {
		probes := ProbeLog{}
		probes.ObserveProbe(testCase.path)
		require.Equal(t, testCase.expected, probes.HasProbeOf(makeWaits(1, 2, 3)), name)
	}
}
