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
	if end := txn.requests.addLocks(1); end.outcome != model.OutcomeOpen {
		return end
	}
	lockKey, mode := []byte(model.MakePrefixLockKey(prefix)), model.Shared
	if call.GetOperation() == pb.Operation_OPERATION_SCAN_FOR_UPDATE {
		mode = model.Exclusive
	}
	d.resetCall(txn, call, 1, len(lockKey))
	d.addKey(txn, lockKey, mode)
	txn.call.scan, txn.call.keys[0].isLogged = scan, d.hasLoggedGrant(txn, lockKey, mode)
	d.admitCall(txn)
	return ending{}
}

// hasLoggedGrant keeps the pages of a long scan from filling the grantLog.
func (d *lockDriver) hasLoggedGrant(txn *transaction, key []byte, mode model.Mode) (isLogged bool) {
	if held := txn.held.findParticipant(d.routes.findShard(key)); held != nil {
		txn.held.grants.visitShardGrants(held.shard, d.routes.findShard, func(grant loggedGrant) {
			isLogged = isLogged || grant.token == held.token && grant.mode.Covers(mode) && bytes.Equal(grant.key, key)
		})
	}
	return isLogged
}

// handleEmptyGrant asks for the pending key again. Either its request has been granted a prefix lock,
// or a scan has withdrawn it so that it takes one, or the shard has returned its increment lock.
func (d *lockDriver) handleEmptyGrant(txn *transaction, reply *wire.LockReply) {
	l := &txn.call
	key, hasNewLock := &l.keys[l.grantedCount], len(reply.PrefixLock) > 0 && d.keepPrefixLock(txn, reply)
	if l.scan != nil {
		key.isLogged = d.hasLoggedGrant(txn, l.getKey(*key), key.mode)
	} else if key.mode == model.Increment && !hasNewLock {
		requireExclusiveMode(txn, l.grantedCount)
		key.mayDowngrade = true
	}
	txn.detection.EndWait(reply.Floor)
	l.markRefused()
	txn.requests.countGrant(1)
	d.continueCall(txn, l.values)
}

// keepPrefixLock adds reply.PrefixLock to the locks of txn, and reports whether the grantLog has grown.
func (d *lockDriver) keepPrefixLock(txn *transaction, reply *wire.LockReply) (isAdded bool) {
	held, l := &txn.held, &txn.call
	held.addParticipant(l.shard, reply.Token, l.epoch)
	if d.hasLoggedGrant(txn, reply.PrefixLock, reply.PrefixMode) {
		return false
	}
	held.grants.appendGrant(loggedGrant{key: reply.PrefixLock, mode: reply.PrefixMode, token: reply.Token, epoch: l.epoch, dependency: reply.Dependency})
	held.hasQueue = held.hasQueue || reply.HasQueue
	return !held.grants.hasOverflowed
}

// sendPage answers a scan with the rows of page.
func (s *Session) sendPage(txn *transaction, reply *pb.Reply, page model.Value, lockPoint model.Timestamp) {
	buffer := &s.coordinator.replyBuffer
	rows, hasMore := wire.ParsePageValue(page)
	values := buffer.pageValues[:0]
	for key, value := range rows.ListRows {
		buffer.growRows(len(values) + 1)
		buffer.rows[len(values)].Key, values = key, append(values, model.Value{Data: value, Exists: true})
	}
	reply.HasMore = hasMore
	s.sendWithRows(txn, reply, values, lockPoint)
	for _, row := range buffer.rows[:len(values)] {
		row.Key = nil
	}
	clear(values)
	buffer.pageValues = values
}
