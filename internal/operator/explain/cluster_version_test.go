package explain

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/clusterversion"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/server/admin"
)

func TestStatusNamesAnOldBinaryAfterAnInterruptedFinalization(t *testing.T) {
	results := make([]nodeResult[admin.NodeReport], 4)
	for index := range results {
		results[index].node = model.NodeID(index + 1)
		results[index].value.ClusterVersion = clusterversion.State{Lowest: 8, Highest: 9, Progress: clusterversion.Progress{Prepared: 8, Activated: 8}}
	}
	results[0].value.ClusterVersion.Prepared = 9
	var status Status
	status.addClusterVersion(results)
	require.Empty(t, status.Problems)

	results[1].value.ClusterVersion.Highest = 8
	status.addClusterVersion(results)
	require.Len(t, status.Problems, 1)
	require.Contains(t, status.Problems[0], "version mismatch: nodes 2 cannot connect")
}

func TestStatusNamesAMajorityOfOldBinariesAfterAFinalization(t *testing.T) {
	previous := clusterversion.State{Lowest: 8, Highest: 8, Progress: clusterversion.Progress{Prepared: 8, Activated: 8}}
	finalized := clusterversion.State{Lowest: 8, Highest: 9, Progress: clusterversion.Progress{Prepared: 9, Activated: 9}}
	results := make([]nodeResult[admin.NodeReport], 3)
	for index, state := range []clusterversion.State{previous, previous, finalized} {
		results[index].node, results[index].value.ClusterVersion = model.NodeID(index+1), state
	}
	var status Status
	status.addClusterVersion(results)
	require.Len(t, status.Problems, 1)
	require.Contains(t, status.Problems[0], "version mismatch: nodes 1-2 cannot connect")
}
