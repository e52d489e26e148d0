package coordinator

import (
	"bytes"
	"cmp"
	"fmt"

	pb "github.com/edgechase/edgechase/api/edgechase/v1"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/admission"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

// admitFirstCall sends the first lock request of txn once the gate of its table lets it pass.
// A no-wait call passes at once, because it must be answered promptly and does not queue.
// Overload does not refuse a call that a failure has interrupted.
func (d *lockDriver) admitFirstCall(txn *transaction) {
	l := &txn.call
	if l.queuedAt != 0 && d.gates.TryReadmit(&txn.ticket, l.getPendingKey()) {
		d.startLocking(txn)
	} else if !d.backlog.tryDelay(txn) {
		d.requestAdmission(txn)
	}
}

func (d *lockDriver) requestAdmission(txn *transaction) {
	l := &txn.call
	freeTxnCount := d.routes.cluster.Limits.MaxOpenTransactions/d.context.LoopCount - d.txns.getCount()
	switch decision := d.gates.RequestAdmission(&txn.ticket, l.getPendingKey(), max(freeTxnCount, 0)); {
	case decision == admission.Admitted:
		d.startLocking(txn)
	case decision == admission.Refused && l.queuedAt == 0:
		txn.becomeDelayed() // Only a transaction with a pending call is answered when it ends.
		d.txns.fail(txn, ending{outcome: model.OutcomeOverloaded})
	case l.noWait:
		txn.ticket.Admit()
		d.startLocking(txn)
	default:
		txn.becomeDelayed()
		txn.expiry = l.deadline
		txn.ticket.Delay(uint64(cmp.Or(l.queuedAt, txn.age)), func() { d.startLocking(txn) })
	}
}

func (d *lockDriver) handleWaitNotice(notice *wire.WaitNotice) {
	if txn := d.findPendingRequest(notice.Wait); txn != nil {
		txn.call.queuedAt = notice.QueuedAt
		key := txn.call.getPendingKey()
		txn.ticket.ReportWait(admission.Wait{
			HoldsLocks: len(txn.participants) > 0, IsFirstEntrant: notice.IsFirstEntrant, Key: key, Position: findPosition(txn, key),
			IsShared: txn.call.keys[txn.call.grantedCount].mode == model.Shared,
		})
	}
}

func (d *lockDriver) handleStallNotice(notice *wire.StallNotice) {
	if txn := d.txns.find(notice.Txn); txn != nil && txn.mayBeQueued() {
		d.routes.Send(txn.call.shard, &wire.ExpediteRequest{StallNotice: *notice})
		txn.ticket.ReportStalledQueue()
	}
}

// findPosition reads only the first grants, so that a wait takes constant time in a transaction of any size.
func findPosition(txn *transaction, key []byte) (position admission.Position) {
	const maxScannedBytes = 2048
	firstGrants := grantLog{encoded: txn.grants.encoded[:min(len(txn.grants.encoded), maxScannedBytes)]}
	var firstKey, table []byte
	firstGrants.visitGrants(func(grant loggedGrant) {
		if firstKey == nil {
			firstKey = grant.key
			if name, isLater := admission.FindLaterTable(firstKey, key); isLater {
				table, position = name, admission.EnteringLaterTable
			}
		} else if position == admission.EnteringLaterTable {
			if name, isLater := admission.FindLaterTable(firstKey, grant.key); isLater && bytes.Equal(name, table) {
				position = admission.InsideLaterTable
			}
		}
	})
	return position
}

// expireDelayedCall sends the request at its timeout, so that the caller gets a free row or the name of the holder.
// At a congested table it ends the call instead, or calls with a timeout would all pass the gate and fill the table.
func (d *lockDriver) expireDelayedCall(txn *transaction) {
	if txn.ticket.IsTableCongested() {
		key := txn.call.getPendingKey()
		d.txns.fail(txn, ending{
			outcome: model.OutcomeLockTimeout, conflict: &pb.LockConflict{Key: key},
			detail: fmt.Sprintf("the request for key %q was not admitted within the lock timeout, because its table is congested", key),
		})
		return
	}
	txn.ticket.Admit()
	d.startLocking(txn)
}
