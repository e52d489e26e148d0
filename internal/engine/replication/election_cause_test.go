package replication

import (
	"bytes"
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestEachElectionIsLoggedAndCountedWithItsCause(t *testing.T) {
	for cause, startElection := range map[ElectionCause]func(*testCluster){
		CauseLeaderSilent: func(c *testCluster) { c.isolateNode(1) },
		CauseHandover:     func(c *testCluster) { c.getNode(1).host.SetDraining(true) },
		CauseStepDown:     func(c *testCluster) { c.cutLinks[link{2, 1}], c.cutLinks[link{3, 1}] = true, true },
	} {
		t.Run(cause.String(), func(t *testing.T) {
			c := newSettledCluster(t, 1, 3, 1)
			expected := [ElectionCauseCount]uint64{CauseNoLeader: 1}
			require.Equal(t, expected, c.sumStats().ElectionsByCause)
			var output bytes.Buffer
			for _, node := range c.nodes {
				node.context.Logger = slog.New(slog.NewTextHandler(&output, nil))
			}
			startElection(c)
			c.runFor(2 * time.Second)
			expected[cause]++
			require.Equal(t, expected, c.sumStats().ElectionsByCause)
			require.Contains(t, output.String(), `msg="election started" shard=0 term=3 cause=`+cause.String()+" last_leader=1")
			if cause == CauseStepDown {
				require.Contains(t, output.String(), `msg="leader stepped down" shard=0 term=2 cause=quorum_silent`)
			}
		})
	}
}
