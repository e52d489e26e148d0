package coordinator

import (
	"github.com/edgechase/edgechase/internal/engine/wire"
)

// admitFirstCall sends the first lock request of txn once the gate of its table lets it pass.
// A no-wait call passes at once, because it must be answered promptly and does not queue.
// So does a call that a failure has interrupted, which would otherwise lose its queue position.
func (d *lockDriver) admitFirstCall(txn *transaction) {
	l := &txn.call
	switch {
	case d.gates.TryAdmit(&txn.ticket, l.getPendingKey()):
		d.startLocking(txn)
	case l.noWait || l.queuedAt != 0:
		txn.ticket.Admit()
		d.startLocking(txn)
	default:
		txn.becomeDelayed()
		txn.expiry = l.deadline
		txn.ticket.Delay(uint64(txn.age), func() { d.startLocking(txn) })
	}
}

func (d *lockDriver) handleWaitNotice(notice *wire.WaitNotice) {
	if txn := d.findPendingRequest(notice.Wait); txn != nil {
		txn.call.queuedAt = notice.QueuedAt
		txn.ticket.ReportWait(len(txn.participants) > 0, notice.IsFirstEntrant)
	}
}

// expireDelayedCall sends the request at its timeout, so that the caller gets a free row or the name of the holder.
func (d *lockDriver) expireDelayedCall(txn *transaction) {
	txn.ticket.Admit()
	d.startLocking(txn)
}
