package e2e

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	pb "github.com/edgechase/edgechase/api/edgechase/v1"
	"github.com/edgechase/edgechase/client"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/operator/localcluster"
	"github.com/edgechase/edgechase/internal/operator/localcluster/clustertest"
)

func assertLookup(t *testing.T, store *client.Client, txnID, key string, expected bool) {
	t.Helper()
	isCommitted, err := store.LookUpOutcome(t.Context(), txnID, key)
	if assert.NoError(t, err) {
		assert.Equal(t, expected, isCommitted, "lookup of %s with key %q", txnID, key)
	}
}

func TestLookupGivesTheSameAnswerForAnyKey(t *testing.T) {
	f := startFaultFixture(t)
	expectedByID := map[string]bool{}
	for _, isCommitted := range []bool{true, false} {
		txn := beginWriter(t, f.store, "value", keysByNode...)
		_, err := txn.Get(t.Context(), "{3}read")
		require.NoError(t, err)
		if isCommitted {
			require.NoError(t, txn.Commit(t.Context()))
		} else {
			defer func() { require.ErrorIs(t, txn.Commit(t.Context()), client.ErrLockLost) }()
		}
		expectedByID[txn.ID()] = isCommitted
		// Only the event loop differs, because an ID of an unknown run, or from before the cluster, has no known outcome.
		var unused model.TxnID
		require.NoError(t, unused.UnmarshalText([]byte(txn.ID())))
		unused.Coordinator ^= model.MakeCoordinatorID(0, model.MaxLoopCount-1, 0)
		expectedByID[unused.String()] = false
	}
	keys := append([]string{"{3}read", "{4}unrelated"}, keysByNode...)
	var lookups sync.WaitGroup
	for index := range 200 {
		for id, expected := range expectedByID {
			lookups.Go(func() { assertLookup(t, f.store, id, keys[index%len(keys)], expected) })
		}
	}
	lookups.Wait()

	unknownRun := model.TxnID{Sequence: uint64(time.Now().UnixNano()), Coordinator: model.MakeCoordinatorID(99, 0, 1)}
	service := pb.NewStoreServiceClient(f.dialFirstNode(t))
	for _, key := range keys {
		response, err := service.GetOutcome(t.Context(), &pb.GetOutcomeRequest{TxnId: unknownRun.String(), FirstWriteKey: []byte(key)})
		require.NoError(t, err)
		require.Equal(t, pb.Outcome_OUTCOME_UNKNOWN, response.Outcome, key)
	}
}

// Shard 0 is on nodes 1 to 3, and shard 2 on nodes 3 to 5.
func TestLookupWithTheRightKeyNeedsOnlyItsShard(t *testing.T) {
	t.Parallel()
	const key, unreachableKey = "{2}key", "{0}key"
	f := &fixture{Cluster: clustertest.StartCluster(t, localcluster.Options{NodeCount: 5, ShardCount: 5})}
	f.store = connectClient(t, f.loadOptions(t))
	committed, unreachable := beginWriter(t, f.store, "value", key), beginWriter(t, f.store, "value", unreachableKey)
	require.NoError(t, committed.Commit(t.Context()))
	require.NoError(t, unreachable.Commit(t.Context()))
	lost := beginReader(t, f.store, unreachableKey)
	require.NoError(t, lost.Delete(t.Context(), key))
	require.NoError(t, f.PauseNodes(1, 2))

	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	require.ErrorIs(t, lost.Commit(ctx), client.ErrOutcomeUnknown)
	assertLookup(t, f.store, lost.ID(), key, false)
	assertLookup(t, f.connectTo(t, f.getAddress(4)), committed.ID(), key, true)

	ctx, cancel = context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	_, err := f.store.LookUpOutcome(ctx, unreachable.ID(), key)
	require.ErrorIs(t, err, client.ErrOutcomeUnknown)
	require.NoError(t, f.ResumeNodes(1, 2))
	assertLookup(t, f.store, unreachable.ID(), key, true)
}
