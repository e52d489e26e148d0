package coordinator

import (
	"iter"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/base/seededbug"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

// minInitialWindow lets a short call have several rounds that end in a conflict.
const minInitialWindow = 32

// tryWindow is the number of keys that the next round of a call may ask for. A conflict halves it, and only
// granted keys double it, so the number of returned locks is linear in the size of the call. See journal/large-calls.md.
type tryWindow int32

func makeTryWindow(keyCount int) tryWindow { return tryWindow(max(keyCount, minInitialWindow)) }

func (w *tryWindow) halve() { *w = max(*w/2, 1) }

func (w *tryWindow) double() { *w = min(*w*2, model.MaxTxnLocks) }

// tryRound asks for the next keys of a call at once, with one request for each shard, and waits for none of them.
//
// The call keeps the grants before the first conflict, and returns the later ones, which its client has not seen. It waits
// only after every return is acknowledged. A waiting transaction thus holds exactly what a sequential call would: its
// participants are exact (P7), and calls in one order cannot deadlock. All tries of a round have the same number.
type tryRound struct {
	// keys is parallel to the keys of the call from firstIndex.
	keys       []triedKey
	firstIndex int32
	// tries has distinct shards, in the order of their first keys.
	tries        []lockTry
	number       uint32
	pendingCount int
	isReturning  bool

	inlineKeys  [4]triedKey
	inlineTries [2]lockTry
}

type triedKey struct {
	tryIndex int32
	// nextOffset is the index in tryRound.keys of the next key of that try, or 0 after its last.
	nextOffset int32
	// valueBytes is the key's part of lockCall.valueBytes.
	valueBytes int32
}

type lockTry struct {
	shard model.ShardID
	// The try has keyCount keys, from firstOffset to lastOffset in tryRound.keys.
	firstOffset, lastOffset, keyCount int32
	// keptCount is wire.LockRequest.KeptKeyCount. Until the round has its answers, it counts the keys that lead the round.
	keptCount int32
	// grant.epoch is 0 until the request is sent.
	grant     shardGrant
	isPending bool
	// hasEpochEnded means that a later epoch was announced. The earlier leader may keep a grant until its lease
	// ends (P7), so the try is returned: the later one answers only after that.
	hasEpochEnded bool
}

// startRound returns false if one request can carry all keys of the window. A request that replaces a wait is never a try.
func (d *lockDriver) startRound(txn *transaction) (isStarted bool) {
	l := &txn.call
	keys := l.getRemainingKeys()
	keys = keys[:min(len(keys), int(l.window))]
	requestKeyCount := len(getRequestKeys(keys))
	if requestKeyCount == len(keys) || l.queuedAt != 0 || txn.owner.Generation > 0 {
		return false
	}
	round := &tryRound{firstIndex: l.grantedCount, number: txn.requests.nextNumber}
	round.keys, round.tries = round.inlineKeys[:0], round.inlineTries[:0]
	for _, key := range keys {
		if !round.addKey(key.shard) {
			break
		}
	}
	if len(round.keys) == requestKeyCount {
		return false
	}
	l.startRound(round, round.firstIndex+int32(len(round.keys)))
	d.sendTries(txn, selectAllShards)
	return true
}

// addKey adds the next key of the call, unless the request to its shard is full.
func (r *tryRound) addKey(shard model.ShardID) (isAdded bool) {
	offset, index := int32(len(r.keys)), r.findTryIndex(shard)
	switch {
	case index < 0:
		index, r.tries = len(r.tries), append(r.tries, lockTry{shard: shard, firstOffset: offset, isPending: true})
		r.pendingCount++
	case r.tries[index].keyCount == maxKeysPerRequest:
		return false
	default:
		r.keys[r.tries[index].lastOffset].nextOffset = offset
	}
	try := &r.tries[index]
	try.lastOffset, try.keyCount, r.keys = offset, try.keyCount+1, append(r.keys, triedKey{tryIndex: int32(index)})
	if len(r.tries) == 1 {
		try.keptCount++
	}
	return true
}

// findTryIndex returns -1 if the round has no key on shard.
func (r *tryRound) findTryIndex(shard model.ShardID) int {
	for index := range r.tries {
		if r.tries[index].shard == shard {
			return index
		}
	}
	return -1
}

// listOffsets yields the index in try and the index in r.keys of the first count keys of try.
func (r *tryRound) listOffsets(try *lockTry, count int32) iter.Seq2[int32, int32] {
	return func(yield func(int32, int32) bool) {
		for index, offset := int32(0), try.firstOffset; index < count && yield(index, offset); index++ {
			offset = r.keys[offset].nextOffset
		}
	}
}

// findFirstConflict returns the index in r.keys of the first key that was not granted, or the number of keys.
func (r *tryRound) findFirstConflict() int32 {
	first := int32(len(r.keys))
	for tryIndex := range r.tries {
		try := &r.tries[tryIndex]
		for index, offset := range r.listOffsets(try, min(try.grant.keyCount+1, try.keyCount)) {
			if index == try.grant.keyCount {
				first = min(first, offset)
			}
		}
	}
	return first
}

// findPendingTry returns nil unless a round waits for the answer of shard to the request id.
func (d *lockDriver) findPendingTry(id model.WaitID, shard model.ShardID) (*transaction, *lockTry) {
	if txn := d.txns.borrow(id.Txn); txn != nil && txn.isTrying() && txn.requests.nextNumber == id.Request {
		round := txn.call.round
		if index := round.findTryIndex(shard); index >= 0 && round.tries[index].isPending {
			return txn, &round.tries[index]
		}
	}
	return nil, nil
}

// sendTries sends or repeats the unanswered requests of the round. A grant of an ended epoch counts
// as a conflict, because it is not in the grantLog yet, and no claim restores it.
func (d *lockDriver) sendTries(txn *transaction, isSelected func(model.ShardID) bool) {
	round := txn.call.round
	for index := range round.tries {
		try := &round.tries[index]
		switch shard := try.shard; {
		case !isSelected(shard):
		case !round.isReturning && try.grant.epoch != 0 && d.routes.GetEpoch(shard) > try.grant.epoch:
			try.grant.keyCount, try.hasEpochEnded = 0, true
			round.markAnswered(try)
		case !try.isPending:
		case d.routes.GetEpoch(shard) < max(try.grant.epoch, 1):
			d.routes.Watch(shard)
		default:
			d.sendTry(txn, try)
		}
	}
	d.continueRound(txn)
}

func (d *lockDriver) sendTry(txn *transaction, try *lockTry) {
	round, isRepeated := txn.call.round, try.grant.epoch != 0
	try.grant.epoch = d.routes.GetEpoch(try.shard)
	keyCount := try.keyCount
	if round.isReturning {
		keyCount = max(try.keptCount, 1) // The first key names the shard.
	}
	d.tryKeys = d.tryKeys[:0]
	for _, offset := range round.listOffsets(try, keyCount) {
		d.tryKeys = append(d.tryKeys, txn.call.keys[round.firstIndex+offset])
	}
	request := d.makeRequest(txn, d.tryKeys, try.grant.epoch)
	request.Action, request.KeptKeyCount = wire.ActionTry, int(try.keptCount)
	request.IsAdmitted = request.IsAdmitted || isRepeated || try != &round.tries[0]
	if round.isReturning {
		request.Action, request.ReturnedTry, request.Token = wire.ActionReturn, round.number, max(try.grant.token, 1) // Token 0 would add txn.
	} else if len(getRequestKeys(d.tryKeys)) < len(d.tryKeys) {
		for _, key := range d.tryKeys {
			request.Modes = append(request.Modes, key.mode)
		}
	}
	d.sendWithCredit(txn, try.shard, request)
}

// repeatTry handles a shard's redirect of the request id, or its demand for a new copy.
func (d *lockDriver) repeatTry(id model.WaitID, shard model.ShardID) {
	if txn, _ := d.findPendingTry(id, shard); txn != nil {
		d.sendTries(txn, func(candidate model.ShardID) bool { return candidate == shard })
	}
}

func (r *tryRound) markAnswered(try *lockTry) {
	if try.isPending {
		try.isPending = false
		r.pendingCount--
	}
}

func (d *lockDriver) handleTryReply(reply *wire.LockReply) {
	txn, try := d.findPendingTry(reply.Wait, reply.Shard)
	if txn == nil || len(reply.Values) > int(try.keyCount) {
		return
	}
	d.routes.MarkAlive(reply.Shard)
	l, round := &txn.call, txn.call.round
	keys := l.keys[round.firstIndex:]
	if isLossReturned := round.isReturning && reply.Failure == model.OutcomeLockLost; reply.Status != wire.LockGranted && !isLossReturned {
		d.handleFailure(txn, reply, l.getKey(keys[try.firstOffset]))
		return
	}
	previousBytes := l.valueBytes
	for index, offset := range round.listOffsets(try, int32(len(reply.Values))) {
		round.keys[offset].valueBytes = l.storeValues(keys[offset:], reply.Values[index:index+1])
	}
	try.grant = makeShardGrant(reply, try.grant.epoch)
	txn.detection.EndWait(reply.Floor) // The try may have passed a writer.
	d.chargeReply(txn, reply.Shard, l.valueBytes-previousBytes)
	round.markAnswered(try)
	if txn.call.valueBytes > model.MaxReadBytes {
		d.txns.fail(txn, makeReadLimitEnding())
	} else {
		d.continueRound(txn)
	}
}

// continueRound does nothing until every shard has answered.
func (d *lockDriver) continueRound(txn *transaction) {
	round := txn.call.round
	if round.pendingCount > 0 {
		d.txns.values.limitStoredValues(&txn.call)
		return
	}
	txn.requests.countRound()
	if !round.isReturning {
		d.keepLeadingGrants(txn)
	}
	if round.isReturning = round.pendingCount > 0; round.isReturning {
		d.sendTries(txn, selectAllShards)
	} else {
		txn.call.endRound()
		d.continueCall(txn, txn.call.values)
	}
}

// keepLeadingGrants keeps the grants before the first conflict, and marks the later ones as pending returns.
func (d *lockDriver) keepLeadingGrants(txn *transaction) {
	l, round := &txn.call, txn.call.round
	keptCount := round.findFirstConflict()
	round.tries[0].keptCount = 0
	for _, key := range round.keys[:keptCount] {
		try := &round.tries[key.tryIndex]
		try.keptCount++
		grant := try.grant
		grant.keyCount = 1
		keepGrant(txn, grant)
	}
	for index, key := range round.keys[keptCount:] {
		l.removeValue(l.keys[int(l.grantedCount)+index], key.valueBytes)
	}
	for index := range round.tries {
		try := &round.tries[index]
		mayHoldMore := try.grant.keyCount > try.keptCount || try.hasEpochEnded && txn.held.findParticipant(try.shard) == nil
		if mayHoldMore && !seededbug.IsActive(seededbug.KeepTriedLocks) {
			try.isPending = true
			round.pendingCount++
		}
	}
	l.recordRoundResult(int(keptCount) < len(round.keys))
}

// findUnreachableTry returns the last awaited shard of the round that has no ready route.
func (d *lockDriver) findUnreachableTry(round *tryRound) (shard model.ShardID, exists bool) {
	for index := range round.tries {
		if try := &round.tries[index]; try.isPending && !d.routes.confirmRoute(try.shard) {
			shard, exists = try.shard, true
		}
	}
	return shard, exists
}
