package coordinator

import (
	"github.com/edgechase/edgechase/internal/engine/admission"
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
		txn.ticket.ReportWait(describeWait(txn, notice))
	}
}

func describeWait(txn *transaction, notice *wire.WaitNotice) admission.Wait {
	wait := admission.Wait{HoldsLocks: len(txn.participants) > 0, IsFirstEntrant: notice.IsFirstEntrant}
	if key := txn.call.getPendingKey(); wait.HoldsLocks && !holdsRowOfTable(txn, key) {
		wait.EntryKey = key
	}
	return wait
}

// holdsRowOfTable reads only the first grants, so that a wait takes constant time in a transaction of any size.
func holdsRowOfTable(txn *transaction, key []byte) (isFound bool) {
	const maxScannedBytes = 2048
	firstGrants := grantLog{encoded: txn.grants.encoded[:min(len(txn.grants.encoded), maxScannedBytes)]}
	firstGrants.visitGrants(func(grant loggedGrant) { isFound = isFound || admission.IsSameTable(grant.key, key) })
	return isFound
}

// expireDelayedCall sends the request at its timeout, so that the caller gets a free row or the name of the holder.
func (d *lockDriver) expireDelayedCall(txn *transaction) {
	txn.ticket.Admit()
	d.startLocking(txn)
}
