package coordinator

import (
	"slices"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/base/seededbug"
	"github.com/edgechase/edgechase/internal/base/timers"
	"github.com/edgechase/edgechase/internal/engine/loop"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

// orderPoint is the instant at which a transaction takes its position in the serial order: it has all its locks,
// and is about to send the first request that lets a shard release one. A snapshot has the transactions that
// passed theirs before the snapshot's own instant.
type orderPoint struct {
	// holdCount is the number of holds that keep the transaction from passing. Without them, two shards of one
	// snapshot could get different answers about it.
	holdCount uint16
	isPassed  bool
}

// tryPass reports whether the transaction may send its commit requests.
func (p *orderPoint) tryPass() bool {
	p.isPassed = p.isPassed || p.holdCount == 0 || seededbug.IsActive(seededbug.NoCommitHold)
	return p.isPassed
}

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
	if slices.ContainsFunc(request.Txns, h.isResuming) {
		request.Txns = nil
		h.context.Send(from, wire.Route(request.Shard), &wire.CommitHoldReply{CommitHold: *request, IsRefused: true})
		return
	}
	var held []*transaction
	request.Txns = slices.DeleteFunc(request.Txns, func(id model.TxnID) bool {
		txn := h.txns.find(id)
		if txn == nil || txn.order.isPassed {
			return true
		}
		held = append(held, txn)
		return false
	})
	if request.Duration > 0 && len(held) > 0 {
		for _, txn := range held {
			txn.order.holdCount++
		}
		h.holds[key] = commitHold{held, h.context.Schedule(request.Duration, func() { h.endHold(key) })}
	}
	h.context.Send(from, wire.Route(request.Shard), &wire.CommitHoldReply{CommitHold: *request})
}

func (h *commitHolder) isResuming(id model.TxnID) bool {
	txn := h.txns.find(id)
	return txn != nil && txn.isResuming()
}

func (h *commitHolder) endHold(key holdKey) {
	hold := h.holds[key]
	delete(h.holds, key)
	hold.timer.Stop()
	for _, txn := range hold.txns {
		if txn.order.holdCount--; txn.order.holdCount == 0 && txn.isCommitting() {
			h.commits.sendRequests(txn, nil)
		}
	}
}
