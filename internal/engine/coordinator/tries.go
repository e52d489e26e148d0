package coordinator

import (
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/base/seededbug"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

// maxTryConflicts rounds that end in a conflict make the rest of a call sequential, which keeps its cost linear.
const maxTryConflicts = 2

// tryRound asks several shards for the next keys of a call at once, without waiting for any.
//
// The call keeps the grants before the first conflict, and returns the later ones, which its client has not seen. It waits
// only after every return is acknowledged. A waiting transaction thus holds exactly what a sequential call would: its
// participants are exact (P7), and calls in one order cannot deadlock. All requests of a round have the same number.
type tryRound struct {
	// tries has distinct shards. The transaction holds nothing on any but the first, so a return releases all that it has there.
	tries        []lockTry
	inlineTries  [2]lockTry
	pendingCount int
	isReturning  bool
}

type lockTry struct {
	keys []callKey
	// grant.epoch is 0 until the request is sent.
	grant      shardGrant
	valueBytes int32
	isPending  bool
	// hasEpochEnded means that a later epoch was announced. The earlier leader may keep a grant until its lease
	// ends (P7), so the try is returned: the later one answers only after that.
	hasEpochEnded bool
}

func (t *lockTry) getShard() model.ShardID { return t.keys[0].shard }

// startRound returns false if the next keys allow no parallel requests. A request that replaces a wait is never a try.
func (d *lockDriver) startRound(txn *transaction) (isStarted bool) {
	l := &txn.call
	keys := l.getRemainingKeys()
	first := getRequestKeys(keys)
	if len(first) == len(keys) || l.tryConflictCount == maxTryConflicts || l.queuedAt != 0 || txn.owner.Generation > 0 {
		return false
	}
	round := new(tryRound)
	round.tries = append(round.inlineTries[:0], lockTry{keys: first, isPending: true})
	for keys = keys[len(first):]; len(keys) > 0 && txn.held.findParticipant(keys[0].shard) == nil && round.findTry(keys[0].shard) == nil; {
		next := getRequestKeys(keys)
		round.tries, keys = append(round.tries, lockTry{keys: next, isPending: true}), keys[len(next):]
	}
	if round.pendingCount = len(round.tries); round.pendingCount == 1 {
		return false
	}
	l.startRound(round, l.targetCount-int32(len(keys)))
	d.sendTries(txn, selectAllShards)
	return true
}

func (r *tryRound) findTry(shard model.ShardID) *lockTry {
	for index := range r.tries {
		if r.tries[index].getShard() == shard {
			return &r.tries[index]
		}
	}
	return nil
}

// findPendingTry returns nil unless a round waits for the answer of shard to the request id.
func (d *lockDriver) findPendingTry(id model.WaitID, shard model.ShardID) (*transaction, *lockTry) {
	if txn := d.txns.find(id.Txn); txn != nil && txn.isTrying() && txn.requests.nextNumber == id.Request {
		if try := txn.call.round.findTry(shard); try != nil && try.isPending {
			return txn, try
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
		switch shard := try.getShard(); {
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
	try.grant.epoch = d.routes.GetEpoch(try.getShard())
	request := d.makeRequest(txn, try.keys, try.grant.epoch)
	request.Action = wire.ActionTry
	request.IsAdmitted = request.IsAdmitted || isRepeated || try != &round.tries[0]
	if round.isReturning {
		request.Action, request.Token, request.Keys = wire.ActionReturn, max(try.grant.token, 1), request.Keys[:1] // Token 0 would add txn.
	}
	d.sendWithCredit(txn, try.getShard(), request)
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
	if txn == nil || len(reply.Values) > len(try.keys) {
		return
	}
	d.routes.MarkAlive(reply.Shard)
	isLossReturned := txn.call.round.isReturning && reply.Failure == model.OutcomeLockLost
	if reply.Status != wire.LockGranted && !isLossReturned {
		d.handleFailure(txn, reply, txn.call.getKey(try.keys[0]))
		return
	}
	try.grant, try.valueBytes = makeShardGrant(reply, try.grant.epoch), txn.call.storeValues(try.keys, reply.Values)
	d.chargeReply(txn, reply.Shard, try.valueBytes)
	txn.call.round.markAnswered(try)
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
	l, hasConflict := &txn.call, false
	for index := range l.round.tries {
		try := &l.round.tries[index]
		if hasConflict || try.grant.keyCount == 0 {
			l.removeValues(try.keys, try.valueBytes)
		}
		switch {
		case try.grant.keyCount > 0 && !hasConflict:
			keepGrant(txn, try.grant)
		case try.grant.keyCount == 0 && (!try.hasEpochEnded || txn.held.findParticipant(try.getShard()) != nil):
		case !seededbug.IsActive(seededbug.KeepTriedLocks):
			try.isPending = true
			l.round.pendingCount++
		}
		hasConflict = hasConflict || int(try.grant.keyCount) < len(try.keys)
	}
	l.recordRoundResult(hasConflict)
}

// findUnreachableTry returns the last awaited shard of the round that has no ready route.
func (d *lockDriver) findUnreachableTry(round *tryRound) (shard model.ShardID, exists bool) {
	for index := range round.tries {
		if try := &round.tries[index]; try.isPending && !d.routes.confirmRoute(try.getShard()) {
			shard, exists = try.getShard(), true
		}
	}
	return shard, exists
}
