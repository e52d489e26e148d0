package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestDrainEndsWhenNoProgressIsPossible(t *testing.T) {
	for name, test := range map[string]struct {
		counts              leaderCounts
		hasOpenTransactions bool
		expected            [2]bool // at once, and drainStallTimeout later
	}{
		"complete":                      {leaderCounts{remote: 30}, false, [2]bool{true, true}},
		"slow transaction":              {leaderCounts{remote: 30}, true, [2]bool{false, false}},
		"one leadership cannot move":    {leaderCounts{local: 1, remote: 29}, false, [2]bool{false, true}},
		"that and a slow transaction":   {leaderCounts{local: 1, remote: 29}, true, [2]bool{false, false}},
		"peers refuse most leaderships": {leaderCounts{local: 9, remote: 21}, true, [2]bool{false, true}},
		"lock table is too large":       {leaderCounts{local: 9, movable: 1}, false, [2]bool{false, false}},
		"peers have stopped":            {leaderCounts{unknown: 30}, true, [2]bool{false, true}},
	} {
		var progress drainProgress
		now := time.Now()
		require.False(t, progress.isFinished(now, leaderCounts{local: 10, remote: 20}, true), name)
		for _, expected := range test.expected {
			require.Equal(t, expected, progress.isFinished(now, test.counts, test.hasOpenTransactions), name)
			now = now.Add(drainStallTimeout)
		}
	}
}
