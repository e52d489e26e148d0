package shard

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/edgechase/edgechase/internal/base/codec"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

const testUpgradeSlots = 2 * rowSlotDivisor

// makeUpgrades grants key to readerCount readers, and returns their undelivered upgrades.
func (h *protocolHarness) makeUpgrades(key string, readerCount int) (upgrades []*wire.LockRequest) {
	for range readerCount {
		request := h.makeFirstRequest()
		request.Mode, request.Keys = model.Shared, [][]byte{[]byte(key)}
		token := h.requireGrant(request).grant.Token
		request.Wait.Request, request.Mode, request.Token = 2, model.Exclusive, token
		upgrades = append(upgrades, request)
	}
	return upgrades
}

// fillUpgradeSlots returns the queued upgrades that have the slots, and extraCount undelivered ones of the same row.
func (h *protocolHarness) fillUpgradeSlots(extraCount int) (queued, extra []*wire.LockRequest) {
	h.replica.set.upgrades.maxSlotCount = testUpgradeSlots
	const queuedCount = 1 + testUpgradeSlots // The first closes no cycle.
	upgrades := h.makeUpgrades("full", queuedCount+extraCount)
	for _, upgrade := range upgrades[:queuedCount] {
		require.True(h.t, h.tryEnqueue(upgrade))
	}
	h.takeSent()
	return upgrades[1:queuedCount], upgrades[queuedCount:]
}

func (h *protocolHarness) tryEnqueue(request *wire.LockRequest) (isQueued bool) {
	h.deliver(request)
	return h.replica.table.txns.findWait(request.Wait) != nil
}

func (h *protocolHarness) cancelRequest(request *wire.LockRequest) {
	h.deliver(&wire.Withdrawal{Serial: h.nextSerial(), Wait: request.Wait, Outcome: model.OutcomeCanceled})
}

func (h *protocolHarness) takeRepeatRequests() (waits []model.WaitID) {
	for _, envelope := range h.takeSent() {
		if envelope.Kind == wire.KindRepeatRequest {
			var repeat wire.RepeatRequest
			require.NoError(h.t, codec.Unmarshal(envelope.Payload, &repeat))
			waits = append(waits, repeat.Wait)
		}
	}
	return waits
}

func TestDelayedUpgradesGetFreedSlotsInOrder(t *testing.T) {
	h := newProtocolHarness(t)
	queued, delayed := h.fillUpgradeSlots(2)
	for _, index := range []int{0, 1, 0} {
		require.False(t, h.tryEnqueue(delayed[index]))
	}
	h.requireSent()

	h.cancelRequest(queued[0])
	require.Equal(t, []model.WaitID{delayed[0].Wait}, h.takeRepeatRequests())
	require.False(t, h.tryEnqueue(delayed[1]))
	require.True(t, h.tryEnqueue(delayed[0]))
}

func TestUpgradesOfAnotherRowPassABacklog(t *testing.T) {
	h := newProtocolHarness(t)
	_, delayed := h.fillUpgradeSlots(1)
	require.False(t, h.tryEnqueue(delayed[0]))
	const minRowUpgradeSlots = testUpgradeSlots / rowSlotDivisor
	for index, upgrade := range h.makeUpgrades("other", minRowUpgradeSlots+2) {
		require.Equal(t, index <= minRowUpgradeSlots, h.tryEnqueue(upgrade), "upgrade %d", index)
	}
}

func TestDelayedUpgradeIsAdmittedAtItsTimeout(t *testing.T) {
	h := newProtocolHarness(t)
	_, delayed := h.fillUpgradeSlots(2)
	delayed[1].Timeout = 20 * time.Millisecond
	require.False(t, h.tryEnqueue(delayed[0]))
	require.False(t, h.tryEnqueue(delayed[1]))
	h.advanceTime(delayed[1].Timeout)
	require.Equal(t, []model.WaitID{delayed[1].Wait}, h.takeRepeatRequests())
	require.True(t, h.tryEnqueue(delayed[1]))
}

func TestDelayedUpgradeCanBeCanceled(t *testing.T) {
	h := newProtocolHarness(t)
	_, delayed := h.fillUpgradeSlots(1)
	require.False(t, h.tryEnqueue(delayed[0]))
	h.cancelRequest(delayed[0])
	var reply wire.LockReply
	require.NoError(t, codec.Unmarshal(h.takeSent()[0].Payload, &reply))
	require.Equal(t, model.OutcomeCanceled, reply.Failure)
}

func TestUnresolvedUpgradesLoseTheirSlots(t *testing.T) {
	h := newProtocolHarness(t)
	_, delayed := h.fillUpgradeSlots(1)
	require.False(t, h.tryEnqueue(delayed[0]))
	h.advanceTime(upgradeSlotTimeout)
	require.Equal(t, []model.WaitID{delayed[0].Wait}, h.takeRepeatRequests())

	h.advanceTime(upgradeSlotTimeout) // Its coordinator never repeats it.
	limiter := h.replica.set.upgrades
	require.Zero(t, limiter.slotCount+len(limiter.tickets)+len(limiter.rows))
}
