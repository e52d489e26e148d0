package coordinator

import (
	"slices"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/base/timers"
	"github.com/edgechase/edgechase/internal/engine/loop"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

type holdKey struct {
	shard  model.ShardID
	number model.Timestamp
}

type commitHold struct {
	txns  []*transaction
	timer *timers.Timer
}

// commitHolder delays commits for shards that are opening a snapshot.
type commitHolder struct {
	context *loop.Context
	txns    *txnTable
	commits *commitDriver
	holds   map[holdKey]commitHold
}

func (h *commitHolder) handleHold(from model.NodeID, request *wire.CommitHold) {
	key := holdKey{request.Shard, request.Number}
	if request.IsEnded {
		h.endHold(key)
		return
	}
	if _, isRepeated := h.holds[key]; isRepeated {
		return
	}
	// The hold must end at once, because it defers the claims that the resume waits for.
	if slices.ContainsFunc(request.Txns, h.isResumingCommit) {
		request.Txns = nil
		h.context.Send(from, wire.Route(request.Shard), &wire.CommitHoldReply{CommitHold: *request, IsRefused: true})
		return
	}
	var held []*transaction
	var resumes []wire.PendingResume
	request.Txns = slices.DeleteFunc(request.Txns, func(id model.TxnID) bool {
		txn := h.txns.find(id)
		if txn == nil || txn.commit.order.isPassed {
			return true
		}
		if held = append(held, txn); txn.lifecycle.isResuming() {
			resumes = append(resumes, wire.PendingResume{Txn: id, Owner: txn.owner})
		}
		return false
	})
	if request.Duration > 0 && len(held) > 0 {
		for _, txn := range held {
			txn.commit.order.addHold()
		}
		h.holds[key] = commitHold{held, h.context.Schedule(request.Duration, func() { h.endHold(key) })}
	}
	h.context.Send(from, wire.Route(request.Shard), &wire.CommitHoldReply{CommitHold: *request, Resumes: resumes})
}

func (h *commitHolder) isResumingCommit(id model.TxnID) bool {
	txn := h.txns.find(id)
	return txn != nil && txn.lifecycle.isResuming() && txn.resumption.isCommit
}

func (h *commitHolder) endHold(key holdKey) {
	hold := h.holds[key]
	delete(h.holds, key)
	hold.timer.Stop()
	for _, txn := range hold.txns {
		if txn.commit.order.removeHold() && txn.lifecycle.isCommitting() {
			h.commits.sendRequests(txn, nil)
		}
	}
}
