package failover

import (
	"math"
	"slices"

	pb "github.com/edgechase/edgechase/api/edgechase/v1"
	"github.com/edgechase/edgechase/internal/base/model"
)

const (
	// maxGeneration is the limit of pb.Resume.Generation. It also limits the moves of a first call, which use no generation.
	maxGeneration = math.MaxUint8
	// maxLostCallCount limits how often a pipelined first call that has failed is sent anew.
	maxLostCallCount = 16
	// maxPreviousIDCount is the limit of pb.Call.PreviousTxnIds.
	maxPreviousIDCount = math.MaxUint8
)

// State is what a transaction needs to continue on another node. The zero value is that of a new transaction.
type State struct {
	// CallTime is pb.Call.FirstSentAt of the last lock call.
	CallTime uint64
	// state is pb.Resume.State.
	state       []byte
	inlineState [112]byte
	// previousIDs is pb.Call.PreviousTxnIds.
	previousIDs []string
	// generation counts the resumes, and firstCallMoveCount the earlier moves. lostCallCount of those followed a failure of the call.
	generation, firstCallMoveCount, lostCallCount uint8
	isDisabled                                    bool
}

// PendingCall is the call in progress when a node fails. The zero value means that there is none.
type PendingCall struct {
	Operation pb.Operation
	// IsInactive means that no node can complete the call, because it was never sent or has been suspended.
	IsInactive bool
	IsCanceled bool
}

// Reset prepares s for another attempt, and keeps its buffer.
func (s *State) Reset() {
	s.state, s.previousIDs, s.isDisabled = s.state[:0], nil, false
	s.generation, s.firstCallMoveCount, s.lostCallCount = 0, 0, 0
}

// AddGrant keeps pb.Reply.ResumeState of a successful lock call.
func (s *State) AddGrant(resumeState []byte) {
	if s.state == nil {
		s.state = s.inlineState[:0]
	}
	s.state = append(s.state, resumeState...)
}

// Disable forbids resumes. It must precede a rollback or a lookup.
func (s *State) Disable() { s.isDisabled = true }

// GetGeneration returns how often the attempt has moved.
func (s *State) GetGeneration() uint32 { return uint32(s.generation) + uint32(s.firstCallMoveCount) }

func (s *State) hasGrants() bool { return len(s.state) > 0 }

// CanRepeat reports whether the transaction may move to another node, and send call there. A pipelined
// first call would get a new ID there, so it needs a lookup if its node may have committed it.
func (s *State) CanRepeat(call PendingCall) bool {
	return !s.isDisabled && s.generation < maxGeneration && (s.hasGrants() || s.firstCallMoveCount < maxGeneration) &&
		(s.hasGrants() || !call.MayCommitSteps()) && !call.IsCanceled && call.Operation != pb.Operation_OPERATION_ROLLBACK
}

// MayCommitSteps reports whether c is a pipelined call that its node may commit.
func (c PendingCall) MayCommitSteps() bool {
	return c.Operation == pb.Operation_OPERATION_COMMIT_STEPS && !c.IsInactive
}

// Move is the way in which a transaction leaves a node that still answers.
type Move uint8

// The moves.
const (
	MoveNever Move = iota
	MoveByResume
	// MoveBySuspension sends OPERATION_SUSPEND, and resumes if the reply IsSuspension. A resume alone could
	// meet the commit, and then fail or lose the rows of the result.
	MoveBySuspension
)

// SelectMove returns MoveNever if a move could fail, or if the reply to call is due anyway.
func (s *State) SelectMove(call PendingCall) Move {
	inactive := call
	inactive.IsInactive = true
	switch {
	case call.Operation == pb.Operation_OPERATION_COMMIT || !s.CanRepeat(inactive) || !s.isComplete():
		return MoveNever
	case call.MayCommitSteps():
		return MoveBySuspension
	default:
		return MoveByResume
	}
}

// IsSuspension takes the reply to a pipelined call, or nil if it was lost.
func IsSuspension(reply *pb.Reply) bool {
	return reply != nil && reply.Outcome == pb.Outcome_OUTCOME_UNSPECIFIED
}

// isComplete reports whether the state surely lists all grants. A resume without them ends the transaction.
func (s *State) isComplete() bool { return len(s.state)+model.MaxKeyBytes <= model.MaxResumeStateBytes }

// SetResumeFields makes call, which has its begin fields, the first of transaction txnID on another node.
// A transaction without grants begins again instead, with a new ID.
func (s *State) SetResumeFields(call *pb.Call, txnID string) {
	if TakesLocks(call) {
		call.FirstSentAt = s.CallTime
	}
	if s.hasGrants() {
		s.generation++
		call.Resume = &pb.Resume{TxnId: txnID, Generation: uint32(s.generation), State: s.state}
	} else {
		s.firstCallMoveCount++
	}
}

// AddPreviousID records that the first call has been sent as transaction txnID, and will begin again. txnID is "" if unknown.
func (s *State) AddPreviousID(txnID string) {
	s.previousIDs = appendID(s.previousIDs, txnID)
}

func appendID(ids []string, txnID string) []string {
	if txnID == "" || slices.Contains(ids, txnID) || len(ids) >= maxPreviousIDCount {
		return ids
	}
	return append(ids, txnID)
}

// MergeIDs returns the union of two lists for pb.Call.PreviousTxnIds, and changes neither.
func MergeIDs(ids, added []string) []string {
	ids = slices.Clip(ids)
	for _, txnID := range added {
		ids = appendID(ids, txnID)
	}
	return ids
}

// ListIDsForRetry returns the argument for SetPreviousIDs of the next attempt. faultyID is that of this attempt if a fault has ended it, or else "".
func (s *State) ListIDsForRetry(faultyID string) []string {
	return appendID(s.GetPreviousIDs(), faultyID)
}

// SetPreviousIDs makes the first call name earlier attempts, so that a cancel of one of them ends it.
func (s *State) SetPreviousIDs(ids []string) { s.previousIDs = ids }

// GetPreviousIDs returns pb.Call.PreviousTxnIds of a call that begins the transaction.
func (s *State) GetPreviousIDs() []string {
	if s.hasGrants() {
		return nil
	}
	return slices.Clip(s.previousIDs)
}

// TakesLocks reports whether call is a lock call or a pipelined call.
func TakesLocks(call *pb.Call) bool { return len(call.Keys) > 0 || len(call.Steps) > 0 }

// MustCancelOnPreviousNode reports whether a move leaves another transaction ID behind.
// For a transaction that keeps its ID, a cancel would release its locks.
func (s *State) MustCancelOnPreviousNode() bool { return !s.hasGrants() }

// MakeAbandonCall returns the call with which any node frees the rows of txnID, and those that its call may hold or await.
// The transaction must be unable to commit: it has no grants and call only locks, or a lookup has said so.
func (s *State) MakeAbandonCall(txnID string, call *pb.Call) *pb.Call {
	abandon := &pb.Call{Operation: pb.Operation_OPERATION_CANCEL, Resume: &pb.Resume{TxnId: txnID, State: s.state}, Keys: slices.Clone(call.Keys)}
	for _, step := range call.Steps {
		abandon.Keys = append(abandon.Keys, step.Key)
	}
	return abandon
}

// MakePrimaryAbandonCall may precede the lookup of a pipelined call whose reply is lost. It ends the call unless that has begun to
// commit, which only its primary can tell. The lookup alone would first wait timers.election for the call's node.
func MakePrimaryAbandonCall(txnID, primaryKey string) *pb.Call {
	return new(State).MakeAbandonCall(txnID, &pb.Call{Keys: [][]byte{[]byte(primaryKey)}})
}

// CanBeginAgain reports whether a lost pipelined call that has not committed may be repeated as a new
// transaction. That requires it to be the first, so that the caller has seen no row.
func (s *State) CanBeginAgain() bool {
	return !s.hasGrants() && s.lostCallCount < maxLostCallCount && s.CanRepeat(PendingCall{})
}

// IsLoss reports whether a failure has ended or interrupted the call. reply is nil if it was lost.
func IsLoss(reply *pb.Reply) bool {
	return IsOutcomeUnknown(reply) || reply.Outcome == pb.Outcome_OUTCOME_LOCK_LOST
}

// BeginAgain counts that repetition as a move.
func (s *State) BeginAgain() {
	s.firstCallMoveCount++
	s.lostCallCount++
	s.isDisabled = false
}

// AcceptPresumedOutcome must precede every use of reply. It requires that each resume has repeated its interrupted call.
func AcceptPresumedOutcome(reply *pb.Reply) {
	if reply.PresumedOutcome != pb.Outcome_OUTCOME_UNSPECIFIED {
		reply.Outcome = reply.PresumedOutcome
	}
}

// IsOutcomeUnknown takes the reply to a commit, or nil if it was lost.
func IsOutcomeUnknown(reply *pb.Reply) bool {
	return reply == nil || reply.Outcome == pb.Outcome_OUTCOME_UNKNOWN
}

// NeedsLookup reports whether a commit may have written although reply does not say so. firstWriteKey is "" without writes.
func NeedsLookup(reply *pb.Reply, firstWriteKey string) bool {
	return IsOutcomeUnknown(reply) && firstWriteKey != ""
}

// InterpretLookup takes the response to request, or nil. If isKnown is false, the lookup must be repeated.
func InterpretLookup(request *pb.GetOutcomeRequest, response *pb.GetOutcomeResponse) (isCommitted, isKnown bool) {
	isCommitted = response.GetOutcome() == pb.Outcome_OUTCOME_COMMITTED
	return isCommitted, isCommitted || response.GetOutcome() == pb.Outcome_OUTCOME_LOCK_LOST ||
		request.KeyShardOnly && response.GetFirstWriteExcluded()
}
