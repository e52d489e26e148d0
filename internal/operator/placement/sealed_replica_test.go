package placement_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/recoveryplan"
	"github.com/edgechase/edgechase/internal/engine/replication/generation"
	"github.com/edgechase/edgechase/internal/server/admin"
)

func TestMovesToASealedReplicaFailWithTheNodeAndTheRemedy(t *testing.T) {
	f := startFixture(t, 3)
	adminClient, err := admin.NewClient(f.loadConfig(f.operatorConfigPath))
	require.NoError(t, err)
	defer adminClient.Close()
	_, err = adminClient.SendRecoveryRequest(t.Context(), 3, &recoveryplan.Request{
		Generation: generation.MinRecoveredNumber, Seals: []recoveryplan.Seal{{Shard: 5, Candidates: []model.NodeID{3}}},
	})
	require.NoError(t, err)

	result := f.runOperation("rebalance")
	require.Equal(t, 1, result.ExitStatus)
	require.Contains(t, result.Stderr, `edgechase: node 3 has a sealed replica of shard 5, which cannot join that shard; run "edgechase recover`)
	require.Contains(t, result.Stderr, "the moves were stopped after 10s")
}
