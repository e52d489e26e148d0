package shard

import "github.com/edgechase/edgechase/internal/engine/wire"

// maxStallDepth bounds the holders that one stall reaches, on a long chain or a cycle.
const maxStallDepth = 4

// sendStallNotice notifies one random holder of the row of wait. Notifying all would multiply the messages at each depth.
func (m *waitManager) sendStallNotice(wait *lockRequest, depth uint8) {
	if holders := wait.GetHolders(); len(holders) > 0 && depth < maxStallDepth {
		holder := holders[m.env.context.Random.IntN(len(holders))].Txn
		m.env.context.SendToCoordinator(getCoordinator(holder), &wire.StallNotice{Txn: holder.ID, Depth: depth})
	}
}

func (m *waitManager) handleExpediteRequest(request *wire.ExpediteRequest) {
	if txn := m.txns.find(request.Txn); txn != nil && txn.Wait != nil {
		m.locks.Expedite(txn.Wait)
		m.env.markDirty()
		m.sendStallNotice(txn.Wait, request.Depth+1)
	}
}
