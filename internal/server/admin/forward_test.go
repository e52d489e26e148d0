package admin_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/base/pki"
	"github.com/edgechase/edgechase/internal/operator/explain"
	"github.com/edgechase/edgechase/internal/operator/localcluster"
	"github.com/edgechase/edgechase/internal/operator/localcluster/clustertest"
	"github.com/edgechase/edgechase/internal/server/admin"
)

func TestLargeClusterNeedsOnlyOneAdminPort(t *testing.T) {
	for _, hasTLS := range []bool{false, true} {
		t.Run(fmt.Sprint("TLS=", hasTLS), func(t *testing.T) {
			cluster := clustertest.StartCluster(t, localcluster.Options{NodeCount: 17, ShardCount: 2, TLS: hasTLS})
			require.NoError(t, cluster.KillNodes(16))
			require.NoError(t, cluster.PauseNodes(17))
			defer func() { require.NoError(t, cluster.ResumeNodes(17)) }()

			// Except for that of node 1, each admin address belongs to the killed or the paused node.
			restricted := *cluster.Config
			restricted.Nodes = slices.Clone(restricted.Nodes)
			for index := 1; index < len(restricted.Nodes); index++ {
				restricted.Nodes[index].AdminAddress = cluster.Config.Nodes[15+index%2].AdminAddress
			}
			operator, err := admin.NewClient(&restricted)
			require.NoError(t, err)
			defer operator.Close()
			require.EventuallyWithT(t, func(collect *assert.CollectT) {
				assert.Equal(collect, []string{
					`no answer from nodes 16-17; node 16: HTTP status 504: "no response for 500ms, asked through node 1"`,
				}, explain.GetStatus(t.Context(), operator).Problems)
			}, 30*time.Second, 10*time.Millisecond)
			status, err := operator.GetNodeStatus(t.Context(), 9)
			require.NoError(t, err)
			require.Equal(t, model.NodeID(9), status.Node)

			txn := model.TxnID{Coordinator: model.MakeCoordinatorID(9, 0, 0)}
			_, err = operator.CancelTxn(t.Context(), 9, txn)
			require.NoError(t, err)
			if hasTLS {
				monitorTLS, err := pki.LoadClientTLS(cluster.Config, pki.RoleMonitor)
				require.NoError(t, err)
				_, err = admin.NewClientWithTLS(&restricted, monitorTLS).CancelTxn(t.Context(), 9, txn)
				require.ErrorContains(t, err, "HTTP status 403")
			}
		})
	}
}
