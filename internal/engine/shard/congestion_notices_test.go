package shard

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/admission"
	"github.com/edgechase/edgechase/internal/engine/wire"
	"github.com/edgechase/edgechase/internal/storage"
)

func TestOnlyAnUpgradeAmongManyReadersIsMarked(t *testing.T) {
	for _, readerCount := range []int{admission.MaxUpgradeHolderCount, admission.MaxUpgradeHolderCount + 1} {
		h := newProtocolHarness(t)
		var last *grantedTxn
		for range readerCount {
			request := h.makeFirstRequest()
			request.Mode = model.Shared
			last = h.requireGrant(request)
		}
		upgrade := *last.request
		upgrade.Serial, upgrade.Wait.Request, upgrade.Mode, upgrade.Token = h.nextSerial(), 2, model.Exclusive, last.grant.Token
		h.deliver(&upgrade)
		sent := h.takeSent()
		isMarked := slices.ContainsFunc(sent, func(envelope wire.Envelope) bool { return envelope.Kind == wire.KindMark })
		require.Equal(t, readerCount > admission.MaxUpgradeHolderCount, isMarked)
		waiterNotices := slices.DeleteFunc(sent, func(envelope wire.Envelope) bool { return envelope.Kind != wire.KindWaiterNotice })
		require.Len(t, waiterNotices, readerCount-1)
	}
}

// slowRows completes no read until a test calls its element of pendingReads.
type slowRows struct {
	storage.Rows
	pendingReads []func(model.Value, error)
}

func (*slowRows) ReadCached(string) (model.Value, bool) { return model.Value{}, false }

func (r *slowRows) Read(_ string, done func(model.Value, error)) {
	r.pendingReads = append(r.pendingReads, done)
}

// A mark for a delay that no queue causes would shrink the window to one transaction.
func TestSlowMissIsMarkedOnlyAmongManyOthers(t *testing.T) {
	h := newProtocolHarness(t)
	rows := &slowRows{Rows: h.replica.rows}
	h.replica.table.replier.rows = rows
	for _, excessCount := range []int{0, 5, 0} {
		for range unmarkedNodeReadCount + excessCount {
			request := h.makeFirstRequest()
			request.Mode = model.Shared
			h.deliver(request)
		}
		require.Len(t, rows.pendingReads, unmarkedNodeReadCount+excessCount)
		h.advanceTime(3 * wire.TargetQueueDelay)
		for _, done := range rows.pendingReads {
			done(model.Value{}, nil)
		}
		rows.pendingReads = nil
		require.Len(t, slices.DeleteFunc(h.takeSent(), func(envelope wire.Envelope) bool { return envelope.Kind != wire.KindMark }), excessCount)
	}
}

func TestContinuedWaitIsNotReportedToTheHolderAgain(t *testing.T) {
	for _, queuedAt := range []model.Timestamp{0, 1} {
		h := newProtocolHarness(t)
		h.lockRow()
		request := h.makeFirstRequest()
		request.QueuedAt = queuedAt
		h.deliver(request)
		isReported := slices.ContainsFunc(h.takeSent(), func(envelope wire.Envelope) bool { return envelope.Kind == wire.KindWaiterNotice })
		require.Equal(t, queuedAt == 0, isReported)
	}
}
