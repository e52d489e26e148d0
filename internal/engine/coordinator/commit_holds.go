package coordinator

import (
	"slices"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/base/seededbug"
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
	locks   *lockDriver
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
	for _, id := range request.Txns {
		txn := h.txns.find(id)
		if txn == nil || txn.commit.order.isPassed {
			continue
		}
		if held = append(held, txn); txn.lifecycle.isResuming() {
			resumes = append(resumes, wire.PendingResume{Txn: id, Owner: txn.owner})
		}
	}
	if request.Duration > 0 && len(held) > 0 {
		for _, txn := range held {
			txn.commit.order.addHold()
		}
		h.holds[key] = commitHold{held, h.context.Schedule(request.Duration, func() { h.endHold(key) })}
	}
	h.runWhenRecalled(held, request.Duration > 0, func() {
		request.Txns = request.Txns[:0]
		for _, txn := range held {
			if !txn.commit.order.isPassed {
				request.Txns = append(request.Txns, txn.id)
			}
		}
		h.context.Send(from, wire.Route(request.Shard), &wire.CommitHoldReply{CommitHold: *request, Resumes: resumes})
	})
}

// runWhenRecalled calls done once it is known which of txns their primaries have staged, or at once unless isHeld.
func (h *commitHolder) runWhenRecalled(txns []*transaction, isHeld bool, done func()) {
	pendingCount := 1
	finishRecall := func() {
		if pendingCount--; pendingCount == 0 {
			done()
		}
	}
	for _, txn := range txns {
		if isHeld && isDelegated(txn) && !seededbug.IsActive(seededbug.HoldWithoutRecall) {
			pendingCount++
			h.locks.recallDelegation(txn, finishRecall)
		}
	}
	finishRecall()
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
		switch {
		case !txn.commit.order.removeHold():
		case txn.lifecycle.isCommitting():
			h.commits.sendRequests(txn, nil)
		default:
			h.locks.renewDelegation(txn)
		}
	}
}
