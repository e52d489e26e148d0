package shard

import (
	"github.com/edgechase/edgechase/internal/engine/admission"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

// maxNotifiedHolders bounds the messages for one wait on a widely shared row.
const maxNotifiedHolders = 64

// sendWaitNotice is repeated with the request, because a transaction keeps its admission slot until a notice arrives.
func (m *waitManager) sendWaitNotice(txn *transaction) {
	m.env.context.SendToCoordinator(getCoordinator(txn), &wire.WaitNotice{Wait: getLastRequestID(txn), QueuedAt: txn.State.waiting.queuedAt})
}

// sendWaiterNotices reports the new wait to the holders that may yet wait themselves, unless earlier waits suffice for a mark.
func (m *waitManager) sendWaiterNotices(wait *lockRequest) {
	context, holders := m.env.context, wait.GetHolders()
	if wait.IsUpgrade && len(holders) > admission.MaxUpgradeHolderCount {
		context.SendToCoordinator(getCoordinator(wait.Txn), &wire.Mark{Txn: wait.Txn.ID, Cause: wire.CauseLocks, Weight: wire.UnitMarkWeight, Node: context.Node})
	}
	if wait.IsQueueLongerThan(admission.MarkedWaiterCount) {
		return
	}
	key := wire.HashKey([]byte(wait.GetKey()))
	for _, grant := range holders[:min(len(holders), maxNotifiedHolders)] {
		if holder := grant.Txn; holder != wait.Txn && mayBeOpen(holder) {
			context.SendToCoordinator(getCoordinator(holder), &wire.WaiterNotice{Txn: holder.ID, Key: key})
		}
	}
}

func (a *lockAcquirer) markIfOverloaded(request *wire.LockRequest) {
	context, id := a.env.context, request.Wait.Txn
	if weight := a.cpu.DrawWeight(request.Class, context.QueueDelay(), context.Now(), context.Random); weight > 0 {
		context.SendToCoordinator(request.Owner.GetCoordinator(id), &wire.Mark{Txn: id, Cause: wire.CauseCPU, Weight: weight, Node: context.Node})
	}
	// Event records take no credit, so only this mark keeps their queue short. Each abort of a victim waits for that queue.
	if weight := wire.WeighDelay(a.env.recorder.sink.GetWriteDelay()); weight > 0 {
		context.SendToCoordinator(request.Owner.GetCoordinator(id), &wire.Mark{Txn: id, Cause: wire.CauseDisk, Weight: weight, Node: context.Node})
	}
}

// sendMark reports to the coordinator of txn that it has joined a queue, unless that is short.
func (e *environment) sendMark(txn *transaction, mark wire.Mark) {
	if mark.Weight > 0 {
		e.context.SendToCoordinator(getCoordinator(txn), &wire.Mark{Txn: txn.ID, Cause: mark.Cause, Weight: mark.Weight, Node: mark.Node})
	}
}
