package e2e

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"

	pb "github.com/edgechase/edgechase/api/edgechase/v1"
	"github.com/edgechase/edgechase/client"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine"
	"github.com/edgechase/edgechase/internal/operator/localcluster"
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
	requireStep(0, math.MaxUint64, reserved, none)
	requireStep(0, math.MaxUint64, canceled, none)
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
	requireStep(1, 2, loading, loading)
	requireStep(1, 2, ended, loading)
	require.NoError(t, f.restoreRows(t, 1, []client.KeyValue{{Key: "{1}row", Value: []byte("restored")}}, nil))
	require.Equal(t, []string{"restored"}, f.readValues(t, "{1}row"))
}

func TestShardDoesNotEndARestoreUnderAnotherHistoryKey(t *testing.T) {
	t.Parallel()
	f, interruption := startFixture(t, 1), errors.New("interrupted")
	require.ErrorIs(t, f.restoreRows(t, 1, nil, interruption), interruption)
	service := pb.NewRestoreServiceClient(f.dialFirstNode(t))
	requireEnd := func(historyKey uint64, expected pb.RestorePhase) {
		t.Helper()
		ended := &pb.RestoreState{Run: 1, Source: 1, Phase: pb.RestorePhase_RESTORE_PHASE_ENDED}
		response, err := service.RestoreShard(t.Context(), &pb.RestoreShardRequest{State: ended, HistoryKey: historyKey})
		require.NoError(t, err)
		require.Equal(t, expected, response.State.Phase)
	}
	current, err := service.RestoreShard(t.Context(), new(pb.RestoreShardRequest))
	require.NoError(t, err)
	requireEnd(current.HistoryKey+1, pb.RestorePhase_RESTORE_PHASE_LOADING)
	requireEnd(current.HistoryKey, pb.RestorePhase_RESTORE_PHASE_ENDED)
}

func TestCancelingOneOfTwoEqualRestoresDoesNotFailTheOther(t *testing.T) {
	t.Parallel()
	const shardCount, roundCount = 40, 40
	f, keys := startFixture(t, shardCount), make([]string, shardCount)
	otherStore := connectClient(t, f.loadOptions(t))
	var rows []client.KeyValue
	for shard := range keys {
		keys[shard] = fmt.Sprintf("{%d}row", shard)
		rows = append(rows, client.KeyValue{Key: keys[shard], Value: []byte("restored")})
	}
	// Each round cancels at a later fraction of the previous round's duration.
	var duration time.Duration
	for round := range time.Duration(roundCount) {
		ctx, cancel := context.WithTimeout(t.Context(), duration*round/roundCount)
		otherResult, start := make(chan error, 1), time.Now()
		go func() { otherResult <- otherStore.Restore(ctx, 1, makeProducer(rows)) }()
		err := f.store.Restore(t.Context(), 1, makeProducer(rows))
		duration = time.Since(start)
		otherErr := <-otherResult
		cancel()
		if err != nil { // The other call may have finished before this one began.
			require.ErrorContains(t, err, "has finished a restore or import with checksum 0000000000000001", "the other result is %v", otherErr)
		}
		require.Equal(t, slices.Repeat([]string{"restored"}, shardCount), f.readValues(t, keys...))
		require.NoError(t, f.store.RunTransaction(t.Context(), client.TxnOptions{}, func(txn *client.Txn) (err error) {
			for _, key := range keys {
				err = cmp.Or(err, txn.Delete(t.Context(), key))
			}
			return err
		}))
		f.waitForStats(t, func(stats *engine.Stats) bool { return stats.PreparedTransactions == 0 })
	}
}

func makeProducer(rows []client.KeyValue) func(addRow func(key, value []byte) error) error {
	return func(addRow func(key, value []byte) error) (err error) {
		for _, row := range rows {
			err = cmp.Or(err, addRow([]byte(row.Key), row.Value))
		}
		return err
	}
}

func TestInterruptedRestoreIsNotReadyAndForeignCommitsStayUnknown(t *testing.T) {
	t.Parallel()
	source, f, rows := startFixture(t, 1), startFixture(t, 4), []client.KeyValue{{Key: "row", Value: []byte("paid")}}
	payment := beginWriter(t, source.store, "paid", "row")
	require.NoError(t, payment.Commit(t.Context()))
	restartCluster := func() error { return cmp.Or(f.StopNodes(f.ListNodeIDs()...), f.StartAllNodes(t.Context())) }
	requireUnknownOutcome := func() {
		t.Helper()
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_, err := f.store.LookUpOutcome(ctx, payment.ID(), "row")
		require.ErrorAs(t, err, new(*client.UnknownOutcomeError))
		response, err := pb.NewStoreServiceClient(f.dialFirstNode(t)).GetOutcome(t.Context(), &pb.GetOutcomeRequest{TxnId: payment.ID(), FirstWriteKey: []byte("row")})
		require.NoError(t, err)
		require.Equal(t, "OUTCOME_UNKNOWN false", fmt.Sprint(response.Outcome, response.FirstWriteExcluded))
	}
	interruption := errors.New("interrupted")
	require.ErrorIs(t, f.restoreRows(t, 1, rows, interruption), interruption)
	requireUnknownOutcome()
	require.ErrorIs(t, restartCluster(), localcluster.ErrRestoreIncomplete)
	require.NoError(t, f.restoreRows(t, 1, rows, nil))
	requireUnknownOutcome()
	require.NoError(t, restartCluster())
	requireUnknownOutcome()

	later := beginWriter(t, f.store, "later", "row")
	isCommitted, err := f.store.LookUpOutcome(t.Context(), later.ID(), "row")
	require.NoError(t, err)
	require.False(t, isCommitted)
}

func TestRestoredClusterDoesNotDenyACommitWithALaterTimestamp(t *testing.T) {
	t.Parallel()
	source, f := startFixture(t, 1), startFixture(t, 1)
	payment := beginWriter(t, source.store, "paid", "row")
	require.NoError(t, payment.Commit(t.Context()))
	require.NoError(t, f.restoreRows(t, 1, []client.KeyValue{{Key: "row", Value: []byte("paid")}}, nil))
	later := beginWriter(t, connectClient(t, f.loadOptions(t)), "later", "row") // f.store has reserved earlier IDs
	later.Rollback(t.Context())
	var paymentID, laterID model.TxnID
	require.NoError(t, cmp.Or(paymentID.UnmarshalText([]byte(payment.ID())), laterID.UnmarshalText([]byte(later.ID()))))
	paymentID.Sequence = laterID.Sequence // as from a source whose clock is ahead
	response, err := pb.NewStoreServiceClient(f.dialFirstNode(t)).GetOutcome(t.Context(), &pb.GetOutcomeRequest{TxnId: paymentID.String(), FirstWriteKey: []byte("row")})
	require.NoError(t, err)
	require.Equal(t, "OUTCOME_UNKNOWN false", fmt.Sprint(response.Outcome, response.FirstWriteExcluded))
}
