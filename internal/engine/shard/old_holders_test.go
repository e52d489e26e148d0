package shard

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/wire"
	"github.com/edgechase/edgechase/internal/harness/knownissue"
)

func TestTransactionBeyondTheOutcomeRetentionSurvivesAFailover(t *testing.T) {
	h := newProtocolHarness(t)
	h.replica.cluster.Limits.OutcomeRetention = archiveSegmentDuration
	txn, context := h.lockRow(), h.replica.context
	h.addDroppableRevocations()
	for range 4 {
		context.SetTime(context.Now(), context.WallTime()+int64(archiveSegmentDuration))
		h.replica.SaveState()
	}
	h.restartReplica()
	status := h.claimGrantedRow(txn, model.Owner{})
	knownissue.ExpectFailure(t, "A failover ends a transaction that is older than a deleted revocation", func(t require.TestingT) {
		require.Equal(t, wire.ClaimAccepted, status)
	})
}
