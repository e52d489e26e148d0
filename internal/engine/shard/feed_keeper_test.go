package shard

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/shard/stored"
)

// takeProposedKinds applies the proposals, and returns their commands except for clock bounds and ended tokens.
func (h *protocolHarness) takeProposedKinds() (kinds []stored.Kind) {
	h.replica.table.proposer.proposeBatch()
	for _, entry := range h.group.proposals {
		require.NoError(h.t, stored.VisitCommands(entry, func(kind stored.Kind, _ model.TxnID, _ []byte) error {
			if kind != stored.AdvanceClock && kind != stored.EndTokens {
				kinds = append(kinds, kind)
			}
			return nil
		}))
	}
	h.applyProposals()
	return kinds
}

func TestRetentionOfAFeedSpansLeadersAndIgnoresTheWallClock(t *testing.T) {
	h := newProtocolHarness(t)
	h.replica.cluster.Limits.ChangeRetention = 10 * feedCountdownInterval
	h.replica.noteFeedReader()
	require.Equal(t, []stored.Kind{stored.EnableFeed}, h.takeProposedKinds())
	h.replica.noteFeedReader()
	require.Empty(t, h.takeProposedKinds())

	context := h.replica.context
	context.SetTime(context.Now(), context.WallTime()+int64(365*24*time.Hour))
	for _, isEnabled := range []bool{true, true, true, false} {
		require.NoError(t, h.replica.RestoreState(h.replica.SaveState()))
		h.loseLeader()
		h.advanceTime(3 * feedCountdownInterval)
		h.applyProposals()
		require.Equal(t, isEnabled, h.replica.state.isFeedEnabled())
	}
}

func TestCutRestatesOnlyThePreparesThatItsSnapshotExcludes(t *testing.T) {
	h := newProtocolHarness(t)
	txn := h.lockRow()
	h.deliver(h.makeCommitRequest(txn, localShard+1, "value"))
	require.Equal(t, []stored.Kind{stored.Prepare}, h.takeProposedKinds())
	h.replica.table.feed.proposeCut(model.TxnID{Sequence: 1}, &stored.Cut{})
	require.Equal(t, []stored.Kind{stored.EnableFeed, stored.RestatePrepare, stored.CutSnapshot}, h.takeProposedKinds())
	h.replica.table.feed.proposeCut(model.TxnID{Sequence: 2}, &stored.Cut{IncludedTxns: []model.TxnID{txn.id}})
	require.Equal(t, []stored.Kind{stored.EnableFeed, stored.CutSnapshot}, h.takeProposedKinds())
}

func TestHeartbeatsEndWithTheirReader(t *testing.T) {
	h := newProtocolHarness(t)
	h.replica.noteFeedReader()
	h.applyProposals()
	firstIndex := h.replica.appliedIndex
	for range 4 * feedReaderTimeout / feedInterval {
		h.advanceTime(feedInterval)
		h.applyProposals()
	}
	require.InDelta(t, int(feedReaderTimeout/feedInterval), h.replica.appliedIndex-firstIndex, 1)
}
