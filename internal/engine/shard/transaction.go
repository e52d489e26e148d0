package shard

import (
	"time"

	"github.com/edgechase/edgechase/deadlock"
	"github.com/edgechase/edgechase/internal/base/flatmap"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/base/timers"
	"github.com/edgechase/edgechase/internal/engine/locktable"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

// tokenEpochShift is the position of the epoch in a token.
const tokenEpochShift = 40

type (
	lockTable   = locktable.Table[txnState]
	transaction = locktable.Txn[txnState]
	lockRequest = locktable.Request[txnState]
)

// txnState is what a leader knows of a transaction besides its locks.
type txnState struct {
	// token differs for each time that a transaction appears on the shard. Without it,
	// a repeated request could take a lost lock again and hide the loss from the commit.
	token     uint64
	label     string
	className string
	request   lastRequest
	// owner is the only coordinator whose messages count. A replaced one could otherwise release or commit.
	owner model.Owner
	// dependency is the highest commit whose write the transaction read before it was applied, or 0. See commitSequence.
	dependency uint64
	// predecessors must all be proposed before the transaction votes or proposes. Otherwise it could commit without them (P5).
	predecessors *predecessorList
	// commit is valid in phaseCommitting.
	commit proposedCommit

	// Only the transitions in lifecycle.go change phase, status, isFenced and waiting.
	phase    txnPhase
	status   txnStatus
	isFenced bool
	// wasVictimCandidate means that an intent or a fence has been proposed, which revokes the transaction when it is applied.
	wasVictimCandidate bool
	// isTokenEnded means that the tokenLogger has token.
	isTokenEnded bool
	// hasEndedAtCoordinator is set if a blocker query found that the release or the decision is on its way.
	hasEndedAtCoordinator bool
	// hasDeferredCommit is set while commitStager.deferred has a request of the transaction.
	hasDeferredCommit bool
	// hasClaimableRead is wire.CommitRequest.HasClaimableRead, in phaseCommitting.
	hasClaimableRead bool
	// hasIncrements is set from the first request in model.Increment mode.
	hasIncrements bool
	// isOwnerUnconfirmed means that the owner of a prepare was restored from the log, which also has owners whose claim was refused.
	isOwnerUnconfirmed bool
	// hasVotedForPrimary is set from a read-only vote for primary until the revocation that then ends the locks.
	hasVotedForPrimary bool
	// hasDecisionQuery means that primary has been asked for its decision, and will answer.
	hasDecisionQuery bool
	// hasAbortTimer is set for an election timeout by txnAuditor.requestAbort.
	hasAbortTimer bool
	// excludedGeneration is that of the last owner during whose resume a snapshot has excluded the transaction, or 0.
	excludedGeneration uint8
	// primary decides the commit. It is valid if isBoundToPrimary.
	primary model.ShardID
	// arrivalSweep is the txnRegistry.sweepNumber at which it got its owner.
	arrivalSweep uint32
	// listIndex is the index in txnRegistry.list, or -1 after the removal.
	listIndex int32
	// waiting is set exactly in phaseWaiting.
	waiting *waitDetails
	victim  *victimDetails
	// blocker is the holder that made the last request fail, or nil.
	blocker *wire.Blocker
}

// lastRequest is what is needed to repeat the reply to a transaction's last lock request.
type lastRequest struct {
	// rankFloor includes probes that went straight to a wait. It must reach each later owner, or a cycle could stay undetected (P3).
	rankFloor    deadlock.Rank
	number       uint32
	class        model.Class
	grantedCount uint16
	failure      model.Outcome
	// hasQueue is wire.LockReply.HasQueue. A handover loses it.
	hasQueue bool
	// isTry gives all grants the same number, because a higher number in a record must mean a later grant.
	isTry bool
	reads readOptions
	// delegation is nil unless the shard may stage the commit with the grant, or has. A handover loses it.
	delegation *delegation
	// isReturning delays the reply until the grants beyond grantedCount are returned. See incrementKeeper.
	isReturning bool
}

type waitDetails struct {
	// queuedAt is when the request, or the one that it replaces, was first queued.
	queuedAt model.Timestamp
	deadline time.Duration // 0 if unbounded
	// startTime and holderClass describe the start of the wait, for waitstats.
	startTime   time.Duration
	holderClass string
	timer       *timers.Timer
}

type victimDetails struct {
	certificate []byte
	// cycleClosedAt is set on the one shard that measures the cycle's lifetime.
	cycleClosedAt model.Timestamp
}

func (d *waitDetails) getRemainingTimeout(now time.Duration) time.Duration {
	if d.deadline == 0 {
		return 0
	}
	return max(d.deadline-now, 1)
}

// isBoundToPrimary reports whether primary may commit the transaction without another message to this shard.
func (s *txnState) isBoundToPrimary() bool {
	return s.getStatus() == statusLive && (s.hasProposedPrepare() || s.hasVotedForPrimary)
}

func (s *txnState) getCertificate() []byte {
	if s.victim == nil {
		return nil
	}
	return s.victim.certificate
}

// setBlocker accepts nil.
func (s *txnState) setBlocker(blocker *transaction) {
	if blocker != nil {
		s.blocker = &wire.Blocker{Txn: blocker.ID, Label: blocker.State.label}
	}
}

func (s *txnState) getBlocker() wire.Blocker {
	if s.blocker == nil {
		return wire.Blocker{}
	}
	return *s.blocker
}

func getCoordinator(txn *transaction) uint32 { return txn.State.owner.GetCoordinator(txn.ID) }

func getLastRequestID(txn *transaction) model.WaitID {
	return model.WaitID{Txn: txn.ID, Request: txn.State.request.number}
}

// txnRegistry has the transactions of one table.
type txnRegistry struct {
	byID flatmap.TxnMap[model.TxnID, *transaction]
	// list has the same transactions, in a deterministic order. A caller that keeps one, or one of its keys, uses shareAll.
	list       []*transaction
	pool       *locktable.Pool[txnState]
	lastToken  uint64
	watermarks watermarks
	// owners has a record for the coordinator of each transaction. A sweep deletes the others.
	owners      flatmap.Map[uint32, *ownerRecord]
	sweepNumber uint32
	held        heldRequests
}

// find returns nil if the table has no such transaction. The caller may keep the result.
func (r *txnRegistry) find(id model.TxnID) *transaction { return r.borrow(id).Share() }

// borrow is find for the steps of an uncontended transaction, whose memory is reused after its end.
// Whatever keeps the result beyond the current message must call its Share; see locktable.Pool.
func (r *txnRegistry) borrow(id model.TxnID) *transaction { return r.byID.Get(id) }

// shareAll returns list.
func (r *txnRegistry) shareAll() []*transaction {
	for _, txn := range r.list {
		txn.Share()
	}
	return r.list
}

// findWait returns nil unless the request id is queued.
func (r *txnRegistry) findWait(id model.WaitID) *lockRequest {
	if txn := r.find(id.Txn); txn != nil && txn.Wait != nil && txn.Wait.Number == id.Request {
		return txn.Wait
	}
	return nil
}

// wasEndedByCoordinator reports whether a transaction kept the locks of token until a message of its own coordinator
// ended it. If that coordinator still waits for a vote, the message was an earlier copy of its commit request.
func (r *txnRegistry) wasEndedByCoordinator(id model.TxnID, owner model.Owner, token uint64, restrictions *restrictionSet) bool {
	if txn := r.borrow(id); txn != nil && !txn.State.isEnded() {
		return false
	}
	known, epoch := restrictions.byTxn.Get(id), r.lastToken>>tokenEpochShift
	isFromThisEpoch := max(token>>tokenEpochShift, known.restoredEpoch) == epoch && token <= r.lastToken
	// The watermark also covers all older transactions of that coordinator, and a cancel or a resume raises it without a fault (P9).
	hasKeptVote := owner.Generation == 0 && (known.votedEpoch == epoch || known.votedEpoch == pipelinedVoteEpoch)
	mayBeRevoked := r.watermarks.mayBeRevoked(owner.GetCoordinator(id), token) && restrictions.mustRefuse(id, true) && !hasKeptVote
	return isFromThisEpoch && !mayBeRevoked
}

// create adds an idle transaction with a new token. The result is borrowed.
func (r *txnRegistry) create(id model.TxnID, owner model.Owner, label string) *transaction {
	r.lastToken++
	txn := r.pool.NewTxn(id)
	txn.State = txnState{token: r.lastToken, label: label, owner: owner}
	return r.insert(txn)
}

func (r *txnRegistry) add(id model.TxnID, state txnState) *transaction {
	return r.insert(&transaction{ID: id, State: state})
}

func (r *txnRegistry) insert(txn *transaction) *transaction {
	txn.State.listIndex = int32(len(r.list))
	r.byID.Set(txn.ID, txn)
	r.setOwner(txn, txn.State.owner)
	r.list = append(r.list, txn)
	return txn
}

// removeIfDone only ever moves other transactions to lower indexes, which LockLister relies on.
func (r *txnRegistry) removeIfDone(txn *transaction) {
	r.held.retryRequests(txn.ID)
	if state := &txn.State; state.isRemovable() && state.listIndex >= 0 {
		lastIndex := len(r.list) - 1
		last := r.list[lastIndex]
		r.list[state.listIndex], last.State.listIndex = last, state.listIndex
		r.list[lastIndex], state.listIndex = nil, -1
		r.list = r.list[:lastIndex]
		r.byID.Delete(txn.ID)
		r.removeFromOwner(txn)
		r.pool.RetireTxn(txn)
	}
}

// listWaits yields every wait, each queue in order.
func (r *txnRegistry) listWaits(yield func(*lockRequest) bool) {
	for _, txn := range r.list {
		if txn.Wait == nil || !txn.Wait.IsQueueHead() {
			continue
		}
		for wait := range txn.Wait.ListQueue() {
			if !yield(wait) {
				return
			}
		}
	}
}
