package shard

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/model"
)

func TestDroppedRevocationsStillRefuseClaimsAfterACheckpoint(t *testing.T) {
	r := newProtocolHarness(t).replica
	for sequence := range uint64(maxRestrictionCount + 1) {
		r.state.restrictions.add(model.TxnID{Sequence: sequence + 1}, restriction{isRevoked: true})
	}
	resumed := model.TxnID{Sequence: 2 * maxRestrictionCount}
	expected := restriction{owner: model.Owner{Coordinator: 5, Generation: 2}, restoredEpoch: 3}
	r.state.restrictions.add(resumed, expected)

	require.NoError(t, r.RestoreState(r.SaveState()))
	restored := &r.state.restrictions
	require.Less(t, restored.byTxn.Len(), maxRestrictionCount)
	for sequence := range uint64(maxRestrictionCount + 1) {
		require.True(t, restored.mayBeRevoked(model.TxnID{Sequence: sequence + 1}))
	}
	require.False(t, restored.mayBeRevoked(resumed))
	require.Equal(t, expected, restored.byTxn.Get(resumed))
	require.Equal(t, r.table.epoch, r.state.epoch)
}
