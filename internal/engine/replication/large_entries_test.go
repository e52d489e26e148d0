package replication

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLargeEntriesAreAppendedOneAtATime(t *testing.T) {
	for _, transfersLeadership := range []bool{false, true} {
		t.Run(fmt.Sprintf("transfersLeadership=%t", transfersLeadership), func(t *testing.T) {
			const entryCount = 3
			c := newSettledCluster(t, 1, 3, 1)
			c.isLoadStopped = true
			leader := c.findServingMachine(0)
			log := &leader.node.host.findReplica(0).log
			startIndex, term := log.memory.getLastIndex(), log.getTerm()
			leader.node.runInput(func() {
				for range entryCount {
					leader.proposePaddedEntry(minLargeEntryBytes)
				}
				if transfersLeadership {
					leader.group.TransferLeadership(2)
				}
			})
			for lastIndex := startIndex; lastIndex < startIndex+entryCount; c.runFor(c.networkDelay / 2) {
				lastIndex = log.memory.getLastIndex()
				require.LessOrEqual(t, lastIndex, max(log.applied.Index, startIndex)+1)
				require.Equal(t, term, log.getTerm(), "the term ended before all entries were appended")
				require.Less(t, c.now, time.Minute, "the entries were not appended")
			}
			c.requireConvergence()
		})
	}
}
