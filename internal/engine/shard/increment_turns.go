package shard

import (
	"github.com/edgechase/edgechase/internal/base/model"
)

// planTurn runs when a row is free, and the head of its queue is a refused increment, which waits in exclusive mode.
//
// The row's value is now exact. If the head fits, it gets the increment mode, with every other refused increment that fits too.
// If not, the shared mode suffices to fail its condition, and that of all others. So a row at its bound passes on in batches.
// The rest keep their positions and wait for all holders, because only a free row is tested again.
func (k *incrementKeeper) planTurn(head *lockRequest) {
	if k.replier.stager.findWriter(head.GetKey()) != nil {
		return
	}
	account := k.loadAccount(head)
	if account.HasValue() {
		account.IncludeProposedSums()
		isHeadFailing := !account.Allows(head.Reservation.Change)
		for wait := range head.ListQueue() {
			switch {
			case wait.Mode != model.Exclusive || wait.Reservation == nil:
			case isHeadFailing && !account.Allows(wait.Reservation.Change):
				k.locks.Downgrade(wait, model.Shared)
			case !isHeadFailing && k.accounts.TryAdd(wait.Reservation, head.GetKey()):
				k.locks.Downgrade(wait, model.Increment)
				k.addBaseDependency(wait.Txn, account)
			}
		}
	}
	if head.Mode != model.Increment {
		head.CancelReservation()
	}
}

// getDowngradedMode returns wire.LockReply.DowngradedMode for the last request of txn. It uses only what a handover keeps, and so also returns
// the mode of a single grant that was requested as such.
func getDowngradedMode(txn *transaction) model.Mode {
	if len(txn.Grants) > 0 && txn.State.request.grantedCount == 1 {
		if grant := txn.Grants[len(txn.Grants)-1]; grant.Number == txn.State.request.number && grant.Mode != model.Exclusive {
			return grant.Mode
		}
	}
	return 0
}
