package shard

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/credit"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

// limitedGroup has no credit while limit is reached.
type limitedGroup struct {
	*bufferingGroup
	limit credit.Limit
}

func (g *limitedGroup) FindCreditLimit(int) credit.Limit { return g.limit }

func TestRestoredRowsWaitForCreditUntilTheirCallerMayRepeatThem(t *testing.T) {
	h := newProtocolHarness(t)
	group := &limitedGroup{bufferingGroup: h.group, limit: credit.Limit{Node: peerNode}}
	loading := model.RestoreState{Run: 1, Source: 1, Phase: model.RestoreLoading}
	h.replica.group, h.replica.state.restore = group, loading
	h.requireReplies(&wire.RestoreRequest{Call: 1, State: loading, Rows: model.RowList{}.AppendRow([]byte("expired"), nil)})
	h.advanceTime(h.replica.cluster.Timers.Unavailable)
	h.requireReplies(&wire.RestoreRequest{Call: 2, State: loading, Rows: model.RowList{}.AppendRow([]byte("loaded"), nil)})
	h.replica.set.RunQueuedWork()
	h.applyProposals()
	h.requireSent()

	group.limit = credit.Limit{}
	h.replica.set.RunQueuedWork()
	h.applyProposals()
	h.requireSent(&wire.CallReply{Call: 1, Status: wire.StatusOverloaded}, &wire.CallReply{Call: 2, Restore: loading})
	for key, isExpected := range map[string]bool{"expired": false, "loaded": true} {
		value, _ := h.replica.rows.ReadCached(key)
		require.Equal(t, isExpected, value.Exists, key)
	}
}
