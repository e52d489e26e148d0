package replication

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFailedImportIsRepeated(t *testing.T) {
	for _, injectFault := range []func(*testNode){damageRows, deleteRows} {
		c := newCheckpointedCluster(t, 3, 1)
		c.restartAfter(func(node *testNode) {
			injectFault(node)
			node.disk.rows.FailImports(3)
		}, 2)
		c.requireRepair()
		require.EqualValues(t, 1, c.sumStats().SnapshotsInstalled)
	}
}
