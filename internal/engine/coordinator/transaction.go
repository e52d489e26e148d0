package coordinator

import (
	"time"

	"github.com/edgechase/edgechase/deadlock"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/admission"
)

// transaction is one attempt. state.go has its lifecycle.
type transaction struct {
	id      model.TxnID
	owner   model.Owner
	session *Session
	handle  uint64
	label   string
	age     model.Timestamp
	// idleTimeout, unless it is 0, limits each stay in stateIdle.
	idleTimeout time.Duration
	// expiry, unless it is 0, is when a limit of the caller ends the pending call or the idle period.
	// setState clears it after each, so that it cannot end a later one that has no limit (P9).
	expiry time.Duration
	// deadline, unless it is 0, is when the caller will time out. It only affects the order of a queue.
	deadline time.Duration
	// periodStart is when the pending call or the idle period began. It only serves statistics.
	periodStart time.Duration
	// endDetail explains outcome.
	endDetail string
	priority  uint8

	state state
	// outcome is OutcomeOpen until stateEnded.
	outcome model.Outcome
	// isIDSent is set once a reply has carried the ID.
	isIDSent bool
	// isResumable means that the client keeps a copy of grants, and may resume the transaction on another node.
	isResumable bool
	// acceptsProvisional is pb.Call.AcceptsProvisional.
	acceptsProvisional bool
	// hasDependency is pb.Reply.Provisional.
	hasDependency bool
	// isStaged means that others may have read the writes of the pending commit. See stageCommit.
	isStaged bool
	// mayHaveLostWait is set until the next grant if an earlier request for the pending key may have been queued.
	mayHaveLostWait bool
	// overlappingCallCount is the number of calls that the client made, wrongly, during the pending one.
	overlappingCallCount uint32
	// unreachableChecks counts the consecutive checks at which the pending call had no route.
	unreachableChecks int32
	// claimChecks counts the consecutive checks at which a claim was unanswered.
	claimChecks uint16
	// listIndex is the index in txnTable.list, until stateEnded.
	listIndex int32

	// nextRequest numbers the pending lock request, or the next one. It never decreases, so
	// a late reply cannot match a later request.
	nextRequest uint32
	lockCount   int32
	order       orderPoint
	// call is valid while hasLockCall.
	call lockCall
	// inlineKeys and inlineKeyBytes back the keys of a short call.
	inlineKeys     [1]callKey
	inlineKeyBytes [24]byte
	detection      deadlock.Transaction
	ticket         admission.Ticket[*transaction]

	// participants has every shard that has granted a lock. Lock requests list them, so that
	// a resolver can fence all of a victim's rows (P7).
	participants       []participant
	inlineParticipants [2]participant
	grants             grantLog
	// resumption is valid while isResuming.
	resumption *resumption
	// failureLookup is set from a resume during a lock call until that call is granted.
	failureLookup *failureLookup
	// program is set for a pipelined call, and lockPoint once that has all its locks.
	program   *stepProgram
	lockPoint model.Timestamp
	// primary and window are valid while isCommitting, and during a pipelined call.
	primary model.ShardID
	window  windowEntry
}

// participant is a shard where the transaction holds locks.
type participant struct {
	// token is from the shard's first grant. Later requests present it, so a lost lock is noticed.
	token uint64
	// epoch is the last in which the shard has confirmed the locks. A later one needs a claim.
	epoch uint64
	// commitRequest is the encoded request, from the start of the commit until the shard has answered it.
	commitRequest []byte
	shard         model.ShardID
	hasWrites     bool
	isCommitSent  bool
	// isContended means that a grant came from a queue, or with a value that was not yet durable.
	isContended bool
	// isPreparedAhead means that a pipelined call has sent the shard its writes before the last lock.
	isPreparedAhead bool
}

func (p *participant) hasAnswered() bool { return p.commitRequest == nil }

// addParticipant notes that shard has confirmed locks of the transaction in epoch.
func (t *transaction) addParticipant(shard model.ShardID, token, epoch uint64) {
	if held := t.findParticipant(shard); held != nil {
		held.epoch = max(held.epoch, epoch)
	} else {
		t.participants = append(t.participants, participant{shard: shard, token: token, epoch: epoch})
	}
}

func (t *transaction) findParticipant(shard model.ShardID) *participant {
	for index := range t.participants {
		if t.participants[index].shard == shard {
			return &t.participants[index]
		}
	}
	return nil
}
