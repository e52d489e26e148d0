package shard

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/codec"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/shard/stored"
)

func TestCopyOfAFirstReleaseStateGetsNoOutcomeFloor(t *testing.T) {
	h := newProtocolHarness(t)
	h.replica.StopLeading()
	require.NoError(t, h.replica.RestoreState(
		stored.AppendCommand(nil, new(codec.Codec), stored.SetRetentionV1, model.TxnID{}, &stored.RetentionBody{Retention: new(stored.RetentionV1)})))
	h.restartReplica()
	require.Zero(t, h.replica.state.outcomeFloor)
}
