package coordinator

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	pb "github.com/edgechase/edgechase/api/edgechase/v1"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/base/timers"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

// delivery says how many copies of a lock request have been sent.
type delivery uint8

const (
	deliveryUnsent delivery = iota
	// deliverySentOnce allows a redirect to prove that no shard has queued the request.
	deliverySentOnce
	deliveryRepeated
)

// lockCall is a client call that acquires keys in order, with one shard request or one tryRound at a time.
type lockCall struct {
	// keys is in the order of acquisition. The first grantedCount are held, of the targetCount that the next step needs.
	keys         []callKey
	keyBytes     []byte
	values       []model.Value // in the caller's order; nil for a call with one key
	deadline     time.Duration // 0 if unbounded
	overdueTimer *timers.Timer
	grantedCount int32
	targetCount  int32
	valueBytes   int32
	noWait       bool
	deferral     deferral

	// The values of the first pinnedCount keys are the input of steps that have run. They have pinnedBytes, and are never discarded.
	pinnedCount, pinnedBytes int32
	// hasDiscardedValues means that values has only the pinned ones, although valueBytes counts all.
	hasDiscardedValues bool
	charge             valueCharge

	// scans is parallel to keys if those are prefix locks, and otherwise nil.
	scans []*wire.Scan
	// largeKeys is nil for a short call, and for a pipelined one whose program is in memory.
	largeKeys *largeKeyList

	// inlineKeys and inlineKeyBytes back the keys of a short call.
	inlineKeys     [1]callKey
	inlineKeyBytes [24]byte

	// isAwaitingRoute is set while a first call is delayed because shard has no route.
	isAwaitingRoute bool
	// isAwaitingLoop is set in stateDelayed between the admission and the start; see loop.Context.DeferStart.
	isAwaitingLoop bool
	// contendedKey is pb.Reply.ContendedKey.
	contendedKey callKey

	// round is nil unless one is in progress. Rounds have asked for keys up to triedCount.
	round      *tryRound
	triedCount int32
	window     tryWindow
	// isNextKeyBlocked is set from a round's conflict until the next grant.
	isNextKeyBlocked bool

	// The remaining fields describe the pending request.
	delivery delivery
	// hasWaitNotice means that the shard has queued the request.
	hasWaitNotice bool
	// checksUntilRepetition is 0 unless lockDriver.repeatRequest has deferred a copy.
	checksUntilRepetition uint8
	// withdrawalOutcome is the outcome that stateWithdrawing asks the shard for.
	withdrawalOutcome model.Outcome
	shard             model.ShardID
	// epoch is the lock table that may have queued the request, unless it is unsent.
	epoch uint64
	// serial is that of the last copy. A repeated redirect of an earlier one says nothing about it.
	serial wire.Serial
	// queuedAt, unless it is 0, is the queue position that a replacement of the request keeps.
	queuedAt model.Timestamp
}

type callKey struct {
	start, end  int32 // in keyBytes
	callerIndex int32
	shard       model.ShardID
	mode        model.Mode
	// isLogged means that the grantLog already has the lock.
	isLogged bool
	// isUnread means that the call overwrites the row, and needs no value.
	isUnread bool
	// mayDowngrade means that the key has model.Exclusive mode because its increment was refused.
	mayDowngrade bool
}

func (l *lockCall) getKey(key callKey) []byte { return l.keyBytes[key.start:key.end] }

// getPendingKey returns the one key for which the pending request can wait.
func (l *lockCall) getPendingKey() []byte { return l.getKey(l.keys[l.grantedCount]) }

// getRemainingKeys returns the keys that the next step needs and that are not held yet.
func (l *lockCall) getRemainingKeys() []callKey { return l.keys[l.grantedCount:l.targetCount] }

func (l *lockCall) useInlineBuffers() { l.keys, l.keyBytes = l.inlineKeys[:0], l.inlineKeyBytes[:0] }

// reset prepares l for keyCount calls of addKey, whose keys have keyByteCount bytes in total.
// Growing keyBytes key by key would let a few large calls stall the loop until clients take the node for failed.
func (l *lockCall) reset(call *pb.Call, keyCount, keyByteCount int, now time.Duration) {
	l.overdueTimer.Stop()
	*l = lockCall{
		keys: slices.Grow(l.keys[:0], keyCount), keyBytes: slices.Grow(l.keyBytes[:0], keyByteCount), targetCount: int32(keyCount),
		noWait: call.GetNoWait(), queuedAt: model.Timestamp(call.GetFirstSentAt()), window: makeTryWindow(keyCount),
	}
	if timeout := convertTimeout(call.GetTimeoutUs()); timeout > 0 {
		l.deadline = now + timeout
	}
}

// allocateValues makes storeValues keep a copy of each value. It must directly follow reset, or replaceKeys.
func (l *lockCall) allocateValues() { l.values = make([]model.Value, l.targetCount) }

func (l *lockCall) addKey(key []byte, shard model.ShardID, mode model.Mode) {
	start := len(l.keyBytes)
	l.keyBytes = append(l.keyBytes, key...)
	l.keys = append(l.keys, callKey{start: int32(start), end: int32(len(l.keyBytes)), callerIndex: int32(len(l.keys)), shard: shard, mode: mode})
}

func (l *lockCall) sortKeys() {
	slices.SortFunc(l.keys, func(left, right callKey) int {
		return compareLockOrder(left.shard, right.shard, l.getKey(left), l.getKey(right))
	})
}

func compareLockOrder(leftShard, rightShard model.ShardID, leftKey, rightKey []byte) int {
	return cmp.Or(cmp.Compare(leftShard, rightShard), bytes.Compare(leftKey, rightKey))
}

// startRequest makes the next keys the pending request, which no shard has seen.
func (l *lockCall) startRequest() {
	l.shard, l.delivery, l.hasWaitNotice, l.checksUntilRepetition = l.keys[l.grantedCount].shard, deliveryUnsent, false, 0
}

// markSent counts a copy of the pending request, or of its withdrawal, that goes to epoch.
func (l *lockCall) markSent(epoch uint64) {
	l.epoch, l.delivery = epoch, min(l.delivery+1, deliveryRepeated)
}

func (l *lockCall) markQueued(queuedAt model.Timestamp) { l.queuedAt, l.hasWaitNotice = queuedAt, true }

// markGranted passes the next keyCount keys. isContended makes the first of them the contendedKey.
func (l *lockCall) markGranted(keyCount int32, isContended, isResumed bool) {
	if l.hasWaitNotice || !isResumed { // A resumed call passes the keys that it already holds before it reaches its wait.
		l.queuedAt = 0
	}
	if isContended {
		l.contendedKey = l.keys[l.grantedCount]
	}
	l.isNextKeyBlocked, l.hasWaitNotice = false, false
	l.grantedCount += keyCount
}

// storeValues keeps the values of the leading keys for the reply, and returns their size.
func (l *lockCall) storeValues(keys []callKey, values []model.Value) (byteCount int32) {
	for index, value := range values {
		if keys[index].isUnread {
			continue
		}
		byteCount += int32(len(value.Data))
		if l.values != nil && !l.hasDiscardedValues {
			l.values[keys[index].callerIndex] = model.Value{Data: slices.Clone(value.Data), Exists: value.Exists}
		}
	}
	l.valueBytes += byteCount
	return byteCount
}

func (l *lockCall) countStoredBytes() int32 {
	if l.values == nil || l.hasDiscardedValues {
		return l.pinnedBytes
	}
	return l.valueBytes
}

func (l *lockCall) hasLargeValues() bool { return l.valueBytes-l.pinnedBytes > maxUndeferredBytes }

// pinValues requires that keys is in the caller's order.
func (l *lockCall) pinValues() { l.pinnedCount, l.pinnedBytes = l.grantedCount, l.valueBytes }

// discardValues also makes storeValues discard those of later grants, until rewindKeys.
func (l *lockCall) discardValues() {
	if !l.hasDiscardedValues {
		clear(l.values[l.pinnedCount:])
		l.hasDiscardedValues = true
	}
}

// rewindKeys returns a fully granted call to its first key without a pinned value, in deferralQueued.
func (l *lockCall) rewindKeys() {
	l.discardValues()
	for index := range l.keys {
		l.keys[index].isLogged = true
	}
	l.deferral, l.delivery, l.hasDiscardedValues, l.queuedAt = deferralQueued, deliveryUnsent, false, 0
	l.grantedCount, l.valueBytes = l.pinnedCount, l.pinnedBytes
}

func (l *lockCall) endDeferral(next deferral) { l.deferral = next }

// targetFirstKeys makes the next step run once keyCount keys are held.
func (l *lockCall) targetFirstKeys(keyCount int32) { l.targetCount = keyCount }

func (l *lockCall) targetAllKeys() { l.targetCount = int32(len(l.keys)) }

// startRound replaces the pending request with round, which asks for the keys before endIndex.
func (l *lockCall) startRound(round *tryRound, endIndex int32) {
	l.round, l.shard, l.delivery = round, round.tries[0].shard, deliveryUnsent
	l.triedCount = max(l.triedCount, endIndex)
}

// removeValue reverses storeValues for a grant of byteCount bytes that the call does not keep.
func (l *lockCall) removeValue(key callKey, byteCount int32) {
	l.values[key.callerIndex] = model.Value{}
	l.valueBytes -= byteCount
}

func (l *lockCall) recordRoundResult(hasConflict bool) {
	if l.isNextKeyBlocked = hasConflict; hasConflict {
		l.window.halve()
	} else {
		l.window.double()
	}
}

// recordRequestResult precedes markGranted for the grant of a request. It lets a sequential call return to rounds.
func (l *lockCall) recordRequestResult() {
	if !l.isNextKeyBlocked && !l.hasWaitNotice {
		l.window.double()
	}
}

func (l *lockCall) endRound() { l.round = nil }

// listAwaitedShards yields the shards that have not answered the pending request or round.
func (l *lockCall) listAwaitedShards(yield func(model.ShardID) bool) {
	if l.round == nil {
		yield(l.shard)
		return
	}
	for index := range l.round.tries {
		if try := &l.round.tries[index]; try.isPending && !yield(try.shard) {
			return
		}
	}
}

// listShards returns the distinct shards of all keys of the call, in ascending order.
func (l *lockCall) listShards() (shards []model.ShardID) {
	if l.largeKeys.isSpilled() {
		return slices.Clone(l.largeKeys.shards)
	}
	for _, key := range l.keys {
		shards = append(shards, key.shard)
	}
	slices.Sort(shards)
	return slices.Clone(slices.Compact(shards))
}

// listTriedShards returns the shards outside held on which a round may have added the transaction.
func (l *lockCall) listTriedShards(held *heldLocks) (shards []model.ShardID) {
	if l.triedCount > l.grantedCount {
		for _, key := range l.keys[l.grantedCount:l.triedCount] {
			shards = append(shards, key.shard)
		}
	}
	slices.Sort(shards)
	return slices.DeleteFunc(slices.Compact(shards), func(shard model.ShardID) bool { return held.findParticipant(shard) != nil })
}
