package shard

import (
	"slices"
	"strconv"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/base/seededbug"
	"github.com/edgechase/edgechase/internal/engine/escrow"
	"github.com/edgechase/edgechase/internal/engine/shard/stored"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

// sumProposer turns deltas into sums when their commit is proposed. A follower cannot read a row while
// it applies an entry. The log therefore has whole values, and to apply one twice doubles nothing.
type sumProposer struct {
	increments *incrementKeeper
	// deliverDeferred is replica.deliverDeferred.
	deliverDeferred func([]deferredMessage)
	// proposed has the reservations whose sums are not applied, in the order of the log.
	proposed []proposedSum
}

type proposedSum struct {
	txn         model.TxnID
	reservation *escrow.Reservation
}

// coversWrite reports whether grant, which may be nil, allows write.
func coversWrite(grant *lockRequest, write *wire.RowWrite) bool {
	if write.IsIncrement {
		return grant != nil && grant.Reservation.IsReserved() && grant.Reservation.Change.Delta == write.Delta
	}
	return grant != nil && grant.Mode == model.Exclusive
}

// deferUntilLoaded reports whether a reservation of txn lacks the value of its row, as after a leader change. It then delivers message again later.
func (p *sumProposer) deferUntilLoaded(txn *transaction, message deferredMessage) (isDeferred bool) {
	if !txn.State.hasIncrements {
		return false
	}
	var missing *escrow.Account
	for _, grant := range txn.Grants {
		if grant.Reservation.IsReserved() {
			if account := p.increments.loadAccount(grant); !account.HasValue() {
				missing = account
			}
		}
	}
	if missing == nil {
		return false
	}
	env, messages := p.increments.env, []deferredMessage{makeDeferredMessage(message.from, message.envelope)}
	if missing.IsLoading() {
		missing.RunWhenLoaded(func() { p.deliverDeferred(messages) })
	} else { // A damaged leader hands over meanwhile.
		env.context.Schedule(env.cluster.Timers.Election, func() {
			missing.AllowReload()
			p.deliverDeferred(messages)
		})
	}
	return true
}

// resolveWrites directly precedes the proposal of writes, and sets the value of each increment.
// commit numbers the command, or is 0 for a stored.CommitPrepared.
func (p *sumProposer) resolveWrites(txn *transaction, writes []stored.Write, commit uint64) {
	k := p.increments
	if k.accounts.IsEmpty() {
		return
	}
	sums := k.env.buffers.sums[:0]
	for index := range writes {
		write := &writes[index]
		if !write.IsIncrement {
			k.accounts.Overwrite(viewKey(write.Key))
			continue
		}
		reservation, start := k.locks.FindGrant(txn, write.Key).Reservation, len(sums)
		sums = strconv.AppendInt(sums, reservation.Propose(commit), 10)
		write.Value, p.proposed = model.Value{Data: sums[start:], Exists: true}, append(p.proposed, proposedSum{txn.ID, reservation})
	}
	k.env.buffers.sums = sums
}

// resolvePrepare returns the sums of the stored.CommitPrepared command for writes, which it reorders.
func (p *sumProposer) resolvePrepare(txn *transaction, writes []stored.Write) []stored.Write {
	if !txn.State.hasIncrements {
		return nil
	}
	sums := slices.DeleteFunc(writes, func(write stored.Write) bool { return !write.IsIncrement })
	p.resolveWrites(txn, sums, 0)
	return sums
}

// finishSums reports that the stored.Commit or stored.CommitPrepared command of txn has been applied.
func (p *sumProposer) finishSums(txn model.TxnID) {
	for len(p.proposed) > 0 && p.proposed[0].txn == txn {
		p.proposed[0].reservation.Finish()
		p.proposed[0], p.proposed = proposedSum{}, p.proposed[1:]
	}
}

// restoreReservation gives a restored grant in model.Increment mode the change that an earlier table had.
func restoreReservation(accounts *escrow.Table, grant *lockRequest, change model.BoundedDelta, isReserved bool) {
	if addReservation(grant, change); isReserved {
		accounts.Restore(grant.Reservation, grant.GetKey())
	}
}

// addIncrement keeps the view's value of an incremented row. The sums of the log also have the deltas of transactions that the view excludes.
// Until its first increment after the cut, the row has the same value in the view as in the log.
func (v *snapshotView) addIncrement(write *stored.Write, isIncluded bool) {
	value, exists := v.incrementedValues[string(write.Key)]
	if !exists || seededbug.IsActive(seededbug.SnapshotTakesSum) {
		sum, _ := strconv.ParseInt(string(write.Value.Data), 10, 64) // The leader has formatted it.
		value = sum - write.Delta
	}
	if isIncluded {
		value += write.Delta
		v.rows.Write(write.Key, model.Value{Data: strconv.AppendInt(nil, value, 10), Exists: true})
	}
	if v.incrementedValues == nil {
		v.incrementedValues = map[string]int64{}
	}
	v.incrementedValues[string(write.Key)] = value
}
