package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"

	pb "github.com/edgechase/edgechase/api/edgechase/v1"
	"github.com/edgechase/edgechase/client"
)

func (f *fixture) dialFirstNode(t *testing.T, options ...grpc.DialOption) *grpc.ClientConn {
	transport := insecure.NewCredentials()
	if config := f.loadOptions(t).TLS; config != nil {
		transport = credentials.NewTLS(config)
	}
	channel, err := grpc.NewClient(f.getAddress(1), append(options, grpc.WithTransportCredentials(transport))...)
	require.NoError(t, err)
	t.Cleanup(func() { _ = channel.Close() })
	return channel
}

func TestServerEnforcesTheOrderOfRestoreSteps(t *testing.T) {
	t.Parallel()
	const none, reserved, loading, ended, canceled = 0, 1, 2, 3, 4
	f := startFixture(t, 3)
	service := pb.NewRestoreServiceClient(f.dialFirstNode(t))
	requireStep := func(shard uint32, run uint64, requested, expected pb.RestorePhase) {
		t.Helper()
		response, err := service.RestoreShard(t.Context(), &pb.RestoreShardRequest{Shard: shard, State: &pb.RestoreState{Run: run, Source: 1, Phase: requested}})
		require.NoError(t, err)
		require.Equal(t, expected, response.State.Phase)
	}
	require.NoError(t, beginWriter(t, f.store, "value", "{2}row").Commit(t.Context()))
	requireStep(1, 1, reserved, none)
	requireStep(0, 1, reserved, reserved)
	requireStep(1, 1, reserved, reserved)
	requireStep(2, 1, reserved, none)
	requireStep(0, 1, loading, reserved)
	requireStep(1, 1, loading, reserved)
	requireStep(1, 1, canceled, canceled)
	requireStep(0, 1, loading, canceled)

	require.NoError(t, f.store.RunTransaction(t.Context(), client.TxnOptions{}, func(txn *client.Txn) error { return txn.Delete(t.Context(), "{2}row") }))
	for shard := range uint32(3) {
		requireStep(shard, 2, reserved, reserved)
	}
	requireStep(0, 2, loading, loading)
	requireStep(1, 2, canceled, reserved)
	requireStep(1, 3, canceled, reserved)
	requireStep(0, 2, ended, loading)
	require.NoError(t, f.restoreRows(t, 1, []client.KeyValue{{Key: "{1}row", Value: []byte("restored")}}, nil))
	require.Equal(t, []string{"restored"}, f.readValues(t, "{1}row"))
}
