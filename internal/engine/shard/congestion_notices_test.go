package shard

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/admission"
	"github.com/edgechase/edgechase/internal/engine/wire"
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
