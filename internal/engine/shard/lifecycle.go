package shard

import (
	"fmt"

	"github.com/edgechase/edgechase/internal/base/model"
)

// txnPhase is the protocol step that a transaction has reached on this shard.
//
//	          startCommit
//	      +----------------> committing
//	      |   stageCommit        ^ startCommit
//	      +----------------> staged
//	      |   startPrepare             finishPrepare
//	      +----------------> preparing -------------> prepared
//	      |    startWait               becomeVictim
//	--> idle <-------------> waiting ---------------> certifying
//	      |    finishWait       | failRequest             |
//	      |                     v                         |
//	      +-----------------> failed <--------------------+
//	      |   failRequest       ^       failRequest
//	      |                     | failRequest
//	      +<---------------> deferred
//	          deferRequest, grantKeys
type txnPhase uint8

const (
	// phaseIdle follows a grant. Only this phase accepts another lock request or a commit request.
	phaseIdle txnPhase = iota
	phaseWaiting
	// phaseDeferred is a blocked no-wait request; see noWaitChecker.
	phaseDeferred
	// phaseCertifying is a victim whose deadlock may not be reported yet.
	phaseCertifying
	// phaseFailed is a transaction whose last request ended with lastRequest.failure.
	phaseFailed
	// phaseCommitting and phasePreparing have proposed a command.
	phaseCommitting
	phasePreparing
	phasePrepared
	// phaseStaged has passed its rows on, and waits for the commit request. See commitStager.
	phaseStaged
)

// txnStatus says whether a transaction has its locks, and whether its coordinator may still need
// a reply. It advances independently of txnPhase, because a pin defers a release in any phase.
//
//	            releaseLocks
//	--> live ----------------> released
//	     | end                    | end
//	     v      releaseLocks      v
//	   ending ---------------> ended      (removed from the table once it has no fence)
type txnStatus uint8

const (
	statusLive txnStatus = iota
	// statusReleased is a victim, or has a silent coordinator. Grants that remain are the rows of a fence.
	statusReleased
	// statusEnding keeps its locks and its wait until no resolution pins them.
	statusEnding
	statusEnded
	// statusRecycled marks the content of a locktable.Pool in tests.
	statusRecycled
)

func (p txnPhase) String() string {
	return [...]string{
		phaseIdle: "idle", phaseWaiting: "waiting", phaseCertifying: "certifying", phaseFailed: "failed",
		phaseCommitting: "committing", phasePreparing: "preparing", phasePrepared: "prepared", phaseDeferred: "deferred",
		phaseStaged: "staged",
	}[p]
}

func (s txnStatus) String() string {
	return [...]string{statusLive: "live", statusReleased: "released", statusEnding: "ending", statusEnded: "ended"}[s]
}

func poisonTxn(txn *transaction) { *txn = transaction{State: txnState{status: statusRecycled}} }

func (s *txnState) assertNotRecycled() {
	if s.status == statusRecycled {
		panic("a transaction was kept without a call of Share")
	}
}

func (s *txnState) getStatus() txnStatus {
	s.assertNotRecycled()
	return s.status
}

func (s *txnState) getPhase() txnPhase {
	s.assertNotRecycled()
	return s.phase
}

func (s *txnState) isReleased() bool {
	return s.getStatus() == statusReleased || s.status == statusEnded
}

func (s *txnState) isEnded() bool { return s.getStatus() == statusEnding || s.status == statusEnded }

func (s *txnState) isLiveIn(phase txnPhase) bool {
	return s.getStatus() == statusLive && s.phase == phase
}

// isRequestGranted reports whether the last request has its rows, although its reply may be pending.
func (s *txnState) isRequestGranted() bool {
	return s.getPhase() == phaseIdle || s.phase == phasePrepared
}

// hasProposedPrepare reports whether an abort must be written to the log.
func (s *txnState) hasProposedPrepare() bool {
	return s.getPhase() == phasePreparing || s.phase == phasePrepared
}

// hasProposedWrites reports whether only the commit protocol may end the locks. Any other
// release would let the next holder read a row before the writes are applied.
func (s *txnState) hasProposedWrites() bool {
	return s.phase == phaseCommitting || s.hasProposedPrepare()
}

// isRemovable reports whether the transaction has no locks, no fence and no reply to repeat.
func (s *txnState) isRemovable() bool { return s.status == statusEnded && !s.isFenced }

// canContinue reports whether txn, which may be nil, is idle and has every lock that it was granted under token.
func canContinue(txn *transaction, token uint64) bool {
	return txn != nil && txn.State.token == token && txn.State.isLiveIn(phaseIdle)
}

// canCommit is canContinue that also accepts a staged transaction.
func canCommit(txn *transaction, token uint64) bool {
	return canContinue(txn, token) || txn != nil && txn.State.token == token && txn.State.isLiveIn(phaseStaged)
}

// mayBeOpen reports whether nothing on this shard shows that the locks of txn have ended or are about to.
func mayBeOpen(txn *transaction) bool {
	state := &txn.State
	return state.getStatus() == statusLive && state.phase != phaseCertifying && state.phase != phaseFailed && !state.hasEndedAtCoordinator
}

func (s *txnState) assertTransition(name string, isValid bool) {
	if !isValid {
		s.panicOnTransition(name)
	}
}

// panicOnTransition is separate so that assertTransition is inlined.
func (s *txnState) panicOnTransition(name string) {
	panic(fmt.Sprintf("invalid transition %s: phase is %s, status is %s, isFenced is %t", name, s.phase, s.status, s.isFenced))
}

func (s *txnState) startRequest(number uint32) {
	s.assertTransition("startRequest", s.isLiveIn(phaseIdle) && number > s.request.number)
	s.request = lastRequest{number: number, rankFloor: s.request.rankFloor}
}

// startPreparedRead starts a request for rows that are already held.
func (s *txnState) startPreparedRead(number uint32) {
	s.assertTransition("startPreparedRead", s.isLiveIn(phasePrepared) && number >= s.request.number)
	s.request = lastRequest{number: number, rankFloor: s.request.rankFloor}
}

// grantKeys answers the last request without a wait.
func (s *txnState) grantKeys(count uint16) {
	s.assertTransition("grantKeys", s.isLiveIn(phaseIdle) || s.isLiveIn(phaseDeferred))
	s.phase = phaseIdle
	s.request.grantedCount = count
}

func (s *txnState) deferRequest() {
	s.assertTransition("deferRequest", s.isLiveIn(phaseIdle))
	s.phase = phaseDeferred
}

// startWait also restores the wait of a handed-over transaction.
func (s *txnState) startWait(details *waitDetails) {
	s.assertTransition("startWait", s.isLiveIn(phaseIdle))
	s.phase, s.waiting = phaseWaiting, details
}

func (s *txnState) finishWait() {
	s.assertTransition("finishWait", s.phase == phaseWaiting)
	s.phase, s.waiting = phaseIdle, nil
	s.request.grantedCount = 1
}

// dropWait ends the wait of an earlier owner.
func (s *txnState) dropWait() {
	s.assertTransition("dropWait", s.phase == phaseWaiting)
	s.phase, s.waiting = phaseIdle, nil
}

func (s *txnState) becomeVictim(certificate []byte) {
	s.assertTransition("becomeVictim", s.phase == phaseWaiting)
	s.phase, s.waiting = phaseCertifying, nil
	s.victim = &victimDetails{certificate: certificate}
}

func (s *txnState) failRequest(failure model.Outcome) {
	s.assertTransition("failRequest", s.phase != phaseFailed && s.phase != phaseStaged && !s.hasProposedWrites())
	s.phase, s.waiting = phaseFailed, nil
	s.request.failure = failure
}

func (s *txnState) stageCommit() {
	s.assertTransition("stageCommit", s.isLiveIn(phaseIdle))
	s.phase = phaseStaged
}

func (s *txnState) startCommit() {
	s.assertTransition("startCommit", s.isLiveIn(phaseIdle) || s.isLiveIn(phaseStaged))
	s.phase = phaseCommitting
}

func (s *txnState) startPrepare() {
	s.assertTransition("startPrepare", s.isLiveIn(phaseIdle))
	s.phase = phasePreparing
}

func (s *txnState) finishPrepare() {
	s.assertTransition("finishPrepare", s.isLiveIn(phasePreparing))
	s.phase = phasePrepared
}

// end is valid in every state and may be repeated, because several messages can each report the same end.
func (s *txnState) end() {
	if s.isReleased() {
		s.status = statusEnded
	} else {
		s.status = statusEnding
	}
}

func (s *txnState) releaseLocks() {
	canRelease := s.status == statusEnding || s.status == statusLive && !s.hasProposedWrites()
	s.assertTransition("releaseLocks", canRelease && s.phase != phaseWaiting)
	if s.isEnded() {
		s.status = statusEnded
	} else {
		s.status = statusReleased
	}
}

// addFence may replace the fence of an earlier wait.
func (s *txnState) addFence() {
	s.assertTransition("addFence", !s.isReleased())
	s.isFenced, s.wasVictimCandidate = true, true
}

func (s *txnState) liftFence() {
	s.assertTransition("liftFence", s.isFenced)
	s.isFenced = false
}
