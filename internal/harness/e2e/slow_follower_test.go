package e2e

import (
	"encoding/json"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/harness/knownissue"
	"github.com/edgechase/edgechase/internal/operator/localcluster"
	"github.com/edgechase/edgechase/internal/operator/localcluster/clustertest"
	"github.com/edgechase/edgechase/internal/storage/diskio"
	"github.com/edgechase/edgechase/internal/verify"
	"github.com/edgechase/edgechase/internal/verify/history"
)

// Without node 2, the shard cannot replicate a certificate until node 3 has written its backlog.
func TestVerifyExcusesAFaultBesideAVoterThatCatchesUpOnASlowDisk(t *testing.T) {
	t.Parallel()
	const diskMiBPerSecond, backlogMiB = 2, 12
	f := &damageFixture{fixture: connectFixture(t, clustertest.StartCluster(t, localcluster.Options{
		NodeCount: 3, ShardCount: 1, DiskCaps: diskio.Caps{MiBPerSecond: diskMiBPerSecond}, DiskCapNodes: localcluster.NodeSelection{3},
	}))}
	f.store = f.connectTo(t, f.getAddress(1))
	for range backlogMiB {
		f.putRows(t, makeFiller, "filler")
	}
	first, second := beginWriter(t, f.store, "first", "a"), beginWriter(t, f.store, "second", "b")
	schedule, err := json.Marshal(history.Fault{Kind: "kill", Nodes: []model.NodeID{2}, StartTime: time.Now().UnixMicro()})
	require.NoError(t, err)
	schedulePath := filepath.Join(t.TempDir(), "faults.jsonl")
	require.NoError(t, os.WriteFile(schedulePath, append(schedule, '\n'), 0o600))
	require.NoError(t, f.KillNodes(2))
	waitForFirst := startCall(t, func() error { return first.Delete(t.Context(), "b") })
	waitForSecond := startCall(t, func() error { return second.Delete(t.Context(), "a") })
	t.Log("results of the cycle's members:", waitForFirst(), waitForSecond())
	require.NoError(t, f.KillNodes(1, 3))

	report, err := verify.CheckFiles(t.Context(), verify.Options{DataDirectories: []string{f.Directory}, FaultPaths: []string{schedulePath}})
	require.NoError(t, err)
	knownissue.ExpectIntermittentFailure(t, "a voter fails while another catches up from the log on a slow disk", func(t require.TestingT) {
		require.Zero(t, report.ViolationCounts[verify.P3], "%+v", report.Violations)
	})
}
