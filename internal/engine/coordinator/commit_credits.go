package coordinator

import (
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/admission"
	"github.com/edgechase/edgechase/internal/engine/credit"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

// sendOrQueueRequest sends the commit request of held once its link has credit. Without a route it waits for HandleRouteReady.
func (d *commitDriver) sendOrQueueRequest(txn *transaction, held *participant) {
	if !d.routes.confirmRoute(held.shard) {
		return
	}
	shard, leader := held.shard, d.routes.GetLeader(held.shard)
	switch link := d.links.Get(leader); {
	case held.queuedLeader == leader:
	case link.CanSend(len(held.commitRequest)):
		d.sendRequest(txn, held, leader)
	default:
		held.queuedLeader = leader
		txn.share()
		mark := link.Enqueue(credit.Work{
			Class: txn.ticket.GetClass(), ByteCount: len(held.commitRequest), Deadline: txn.commit.deadline,
			Run: func() { d.sendQueuedRequest(txn, shard, leader) },
		})
		txn.ticket.Mark(admission.Bottleneck{Resource: mark.Cause, Node: mark.Node}, mark.Weight)
	}
}

func (d *commitDriver) sendQueuedRequest(txn *transaction, shard model.ShardID, leader model.NodeID) {
	held := txn.held.findParticipant(shard)
	if held == nil || held.queuedLeader != leader {
		return
	}
	switch held.queuedLeader = 0; {
	case !txn.isAwaited(held):
	case d.routes.confirmRoute(shard) && d.routes.GetLeader(shard) == leader:
		d.sendRequest(txn, held, leader)
	default:
		d.sendOrQueueRequest(txn, held)
	}
}

func (d *commitDriver) sendRequest(txn *transaction, held *participant, leader model.NodeID) {
	held.isCommitSent, held.queuedLeader = true, 0
	d.encoded = wire.Encoded{PayloadKind: wire.KindCommitRequest, Payload: held.commitRequest}
	link, route, context := d.links.Get(leader), wire.Route(held.shard), d.txns.context
	link.Reserve(route, len(held.commitRequest))
	if isDelayed := link.Send(route, credit.Values, &d.encoded, len(held.commitRequest)); isDelayed && txn.commit.deadline != 0 {
		context.Schedule(max(txn.commit.deadline-context.Now(), 1), func() { link.FlushValues(route) }) // See credit.Work.Deadline.
	}
}
