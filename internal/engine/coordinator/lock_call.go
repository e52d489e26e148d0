package coordinator

import (
	"time"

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
	round            *tryRound
	triedCount       int32
	tryConflictCount uint8
	// isNextKeyBlocked is set from a round's conflict until the next grant.
	isNextKeyBlocked bool

	// The remaining fields describe the pending request.
	delivery delivery
	// hasWaitNotice means that the shard has queued the request.
	hasWaitNotice bool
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
}

func (l *lockCall) getKey(key callKey) []byte { return l.keyBytes[key.start:key.end] }

// getPendingKey returns the one key for which the pending request can wait.
func (l *lockCall) getPendingKey() []byte { return l.getKey(l.keys[l.grantedCount]) }
