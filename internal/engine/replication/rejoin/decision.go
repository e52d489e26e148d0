package rejoin

import "slices"

// Phase only advances, one step at a time.
type Phase uint8

// Phases. Raft runs from PhaseCatchingUp on.
const (
	PhaseRevoking   Phase = iota // awaits the reports of the first round
	PhaseCollecting              // awaits reports of the second round that allow the replica to join
	PhaseCatchingUp              // the log is behind the best reported one
	PhaseComplete
)

// State is what a decision needs besides the Survey.
type State struct {
	Phase Phase
	// CommitBeforeRound was known before the first query of the latest second round.
	CommitBeforeRound KnownCommit
	// MaySkipVoter means that the timeout of AwaitLastVoter has passed.
	MaySkipVoter bool
	// AwaitsObserver means that an observer has not reported, and the timeout of PollObservers has not passed.
	AwaitsObserver bool
	// MayStartEmpty means that nodes which an old node list omits have had the time to report that the shard exists.
	MayStartEmpty bool
	// HasHistory means that the group has an ID, and MayCreate that an operator has allowed a new one.
	HasHistory, MayCreate bool
	// IsSuspended means that the node has met another history.
	IsSuspended bool
}

// Action is the next step of a recovery.
type Action uint8

// Actions.
const (
	// AwaitReports makes no statement about a loss.
	AwaitReports Action = iota
	// AwaitLastVoter starts the timeout for skipping that voter.
	AwaitLastVoter
	// StartCollecting ends the first round.
	StartCollecting
	// RepeatCollecting queries again, because a commit that no report has may have followed the reports.
	RepeatCollecting
	// Wait leaves everything as it is until a later report or tick.
	Wait
	// PollObservers asks them for their watermarks.
	PollObservers
	// AwaitCreation waits for an operator, and ProposeHistory starts a new group.
	AwaitCreation
	ProposeHistory
	// Join admits the replica, with the best log as its target.
	Join
	// LowerTarget takes the best log as the target if that is lower. A witness may have lost unsynced entries, which no replica then holds.
	LowerTarget
)

// Decide returns the next step of a recovery that is not complete, and whether the survey shows that commits may be lost.
func Decide(state *State, s *Survey) (action Action, isRefused bool) {
	if !HasEnoughReports(state, s) {
		if s.canSkipVoter(state.Phase != PhaseRevoking) {
			return AwaitLastVoter, false
		}
		return AwaitReports, false
	}
	if state.Phase == PhaseRevoking {
		if s.mayRepeatTerm() {
			return AwaitReports, false
		}
		return StartCollecting, false
	}
	if s.LacksCommit(s.GetKnownCommit()) {
		return decideMissingCommit(state, s)
	}
	if s.hasRecordedLoss() {
		return Wait, true
	}
	return decideAdmission(state, s), false
}

// decideMissingCommit refuses only on the answers to queries that were sent after the commit was known.
func decideMissingCommit(state *State, s *Survey) (action Action, isRefused bool) {
	switch {
	case slices.ContainsFunc(s.listReports(s.Voters), func(report *Report) bool { return report.IsEarlier }):
		return Wait, s.hasRecordedLoss()
	case s.LacksCommit(state.CommitBeforeRound):
		return Wait, true
	default:
		return RepeatCollecting, s.hasRecordedLoss()
	}
}

func decideAdmission(state *State, s *Survey) Action {
	switch {
	case state.Phase == PhaseCatchingUp:
		return LowerTarget
	case state.IsSuspended || s.IsEmpty() && !state.MayStartEmpty:
		return Wait
	case state.AwaitsObserver && s.needsObservers():
		return PollObservers
	case !s.IsEmpty() || state.HasHistory:
		return Join
	case state.MayCreate:
		return ProposeHistory
	default:
		return AwaitCreation
	}
}

// HasEnoughReports reports whether the current round needs no further report.
func HasEnoughReports(state *State, s *Survey) bool {
	return s.IsComplete() || state.MaySkipVoter && s.canSkipVoter(state.Phase != PhaseRevoking)
}
