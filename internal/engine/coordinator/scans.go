package coordinator

import (
	"bytes"
	"cmp"

	pb "github.com/edgechase/edgechase/api/edgechase/v1"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

// startScan starts a lock call whose only key is that of a prefix lock, and whose value is a page.
func (d *lockDriver) startScan(txn *transaction, call *pb.Call) ending {
	if len(call.GetKeys()) != 1 {
		return makeInvalid("a scan needs exactly one element of keys, its prefix")
	}
	prefix, selected := string(call.GetKeys()[0]), call.GetScan()
	scan := &wire.Scan{
		Start: string(selected.GetStart()), End: string(selected.GetEnd()), IsDescending: selected.GetDescending(),
		MaxRows: int(min(cmp.Or(selected.GetMaxRows(), model.MaxScanPageRows), model.MaxScanPageRows)),
	}
	if err := model.CheckScan(prefix, scan.Start, scan.End); err != nil {
		return makeInvalid("%v", err)
	}
	mode, lockCount := model.Exclusive, 1
	switch call.GetOperation() {
	case pb.Operation_OPERATION_SCAN:
		mode = model.Shared
	case pb.Operation_OPERATION_SCAN_SKIPPING:
		scan.SkipsLocked, scan.MaxRows = true, min(scan.MaxRows, model.MaxSkippingRows, model.MaxTxnLocks-int(txn.requests.lockCount)-1)
		if scan.MaxRows < 1 {
			lockCount++ // The limit leaves none for a row.
		}
	default:
	}
	if end := txn.requests.addLocks(lockCount); end.outcome != model.OutcomeOpen {
		return end
	}
	d.resetCall(txn, call, 1, model.MaxStoredKeyBytes)
	d.addScan(txn, prefix, mode, scan)
	d.admitCall(txn)
	return ending{}
}

// addScan is addKey for the lock of prefix. If scan skips locked rows, keepSelectedRows logs that lock.
func (d *lockDriver) addScan(txn *transaction, prefix string, mode model.Mode, scan *wire.Scan) {
	l, lockKey := &txn.call, []byte(model.MakePrefixLockKey(prefix))
	d.addKey(txn, lockKey, mode)
	l.keys[len(l.keys)-1].isLogged = scan.SkipsLocked || d.hasLoggedGrant(txn, lockKey, mode)
	scan.FirstRequest, l.scans = txn.requests.nextNumber, append(l.scans, scan)
}

// getPendingScan returns nil unless the call scans.
func (l *lockCall) getPendingScan() *wire.Scan {
	if l.scans == nil {
		return nil
	}
	return l.scans[l.grantedCount]
}

// hasLoggedGrant keeps the pages of a long scan from filling the grantLog.
func (d *lockDriver) hasLoggedGrant(txn *transaction, lockKey []byte, mode model.Mode) (isLogged bool) {
	key, isPrefix := model.ParsePrefixLockKey(lockKey)
	if held := txn.held.findParticipant(d.routes.findShard(key)); held != nil {
		txn.held.grants.visitShardGrants(held.shard, d.routes.findShard, func(grant loggedGrant) {
			isLogged = isLogged || grant.isPrefix == isPrefix && bytes.Equal(grant.key, key) && grant.token == held.token && grant.mode.Covers(mode)
		})
	}
	return isLogged
}

// handleEmptyGrant asks for the pending key again. Either its request has been granted a prefix lock,
// or a scan has withdrawn it so that it takes one, or the shard has returned its increment lock.
func (d *lockDriver) handleEmptyGrant(txn *transaction, reply *wire.LockReply) {
	l := &txn.call
	key, hasNewLock := &l.keys[l.grantedCount], len(reply.PrefixLock) > 0 && d.keepPrefixLock(txn, reply, reply.PrefixLock, reply.PrefixMode)
	if l.scans != nil {
		key.isLogged = key.isLogged || d.hasLoggedGrant(txn, l.getKey(*key), key.mode)
	} else if key.mode == model.Increment && !hasNewLock {
		requireExclusiveMode(txn, l.grantedCount)
		key.mayDowngrade = true
	}
	txn.detection.EndWait(reply.Floor)
	l.markRefused()
	txn.requests.countGrant(1)
	d.continueCall(txn, l.values)
}

// keepPrefixLock adds a lock that reply grants to the locks of txn, and reports whether the grantLog has grown.
func (d *lockDriver) keepPrefixLock(txn *transaction, reply *wire.LockReply, key []byte, mode model.Mode) (isAdded bool) {
	held, l := &txn.held, &txn.call
	held.addParticipant(l.shard, reply.Token, l.epoch)
	if d.hasLoggedGrant(txn, key, mode) {
		return false
	}
	held.grants.appendGrant(loggedGrant{key: key, mode: mode, token: reply.Token, epoch: l.epoch, dependency: reply.Dependency})
	held.hasQueue = held.hasQueue || reply.HasQueue
	return !held.grants.hasOverflowed
}

// sendPages answers a call that scans with the rows of pages.
func (s *Session) sendPages(txn *transaction, reply *pb.Reply, pages []model.Value, lockPoint model.Timestamp) {
	buffer := &s.coordinator.replyBuffer
	values := buffer.pageValues[:0]
	addRow := func(key []byte, value model.Value) {
		buffer.growRows(len(values) + 1)
		buffer.rows[len(values)].Key, values = key, append(values, value)
	}
	for _, page := range pages {
		if txn.call.scans[0].SkipsLocked {
			for key, value := range wire.ListSelectedRows(page) {
				addRow(key, value)
			}
			continue
		}
		var rows model.RowList
		rows, reply.HasMore = wire.ParsePageValue(page)
		for key, value := range rows.ListRows {
			addRow(key, model.Value{Data: value, Exists: true})
		}
	}
	s.sendWithRows(txn, reply, values, lockPoint)
	for _, row := range buffer.rows[:len(values)] {
		row.Key = nil
	}
	clear(values)
	buffer.pageValues = values
}
