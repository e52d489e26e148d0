package shard

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/base/prefetch"
	"github.com/edgechase/edgechase/internal/base/seededbug"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

const (
	// sweepsPerTimeout unanswered queries expire a coordinator. Counting sweeps instead
	// of time keeps a node that was itself paused from expiring its peers.
	sweepsPerTimeout = 4
	// expiredRetentionSweeps is how long a transaction whose locks were released is remembered for a silent coordinator.
	// Its repeated request must not be queued as a new one, because a late reply to the first may still arrive.
	expiredRetentionSweeps = 7200
)

// livenessSweeper periodically repairs what a failed coordinator or a lost message has left unfinished.
type livenessSweeper struct {
	env         *environment
	txns        *txnRegistry
	releaser    *lockReleaser
	primary     *commitPrimary
	participant *commitParticipant
	isServing   func() bool

	// silentSweeps counts the unanswered liveness queries to each coordinator.
	silentSweeps map[uint32]int
	// abortRequestTimes has the time of the first unanswered requestAbort to each coordinator.
	abortRequestTimes map[uint32]time.Duration
	rotation          queryRotation
}

// start chooses a random offset, so that the shards of a loop do not sweep together.
func (s *livenessSweeper) start() {
	s.scheduleSweep(time.Duration(1 + s.env.context.Random.Int64N(int64(s.getSweepInterval()))))
}

func (s *livenessSweeper) getSweepInterval() time.Duration {
	return s.env.cluster.Timers.Coordinator / sweepsPerTimeout
}

func (s *livenessSweeper) scheduleSweep(delay time.Duration) {
	s.env.context.Schedule(delay, func() {
		if !s.env.isCurrent {
			return
		}
		s.scheduleSweep(s.getSweepInterval())
		if s.isServing() {
			s.queryCoordinators()
			s.primary.repeatDecisions()
		}
	})
}

// queryCoordinators asks about every transaction that an earlier sweep has seen. This finds
// dead coordinators, and also locks whose release was lost. A silent coordinator is asked
// about only one transaction, and about the others in the sweep after its reply.
func (s *livenessSweeper) queryCoordinators() {
	byCoordinator, hasGrants := map[uint32][]model.TxnID{}, map[uint32]bool{}
	var expired []*transaction
	for index, txn := range s.txns.list {
		prefetch.LoadAhead(s.txns.list, index, 1)
		state, coordinator := &txn.State, getCoordinator(txn)
		if state.isEnded() {
			continue
		}
		// A new transaction may follow a heal, so queries from before its arrival do not expire it.
		isSilent := s.silentSweeps[coordinator] >= sweepsPerTimeout && state.sweepCount > 0
		if isSilent || seededbug.IsActive(seededbug.SlowTxnKilled) && state.sweepCount >= sweepsPerTimeout {
			expired = append(expired, txn)
		}
		if state.sweepCount > 0 && (!isSilent || len(byCoordinator[coordinator]) == 0) {
			byCoordinator[coordinator] = append(byCoordinator[coordinator], txn.ID)
			if len(txn.Grants) > 0 {
				hasGrants[coordinator] = true
			}
		}
		if state.sweepCount > 0 && state.phase == phasePrepared {
			s.participant.queryDecision(txn.ID, isSilent)
		}
		state.countSweep(isSilent)
	}
	for _, txn := range expired {
		s.expireTxn(txn, model.OutcomeLockLost)
	}
	silentSweeps := make(map[uint32]int, len(byCoordinator))
	coordinators := slices.Sorted(maps.Keys(byCoordinator))
	for _, coordinator := range s.rotation.selectCoordinators(coordinators, s.silentSweeps, hasGrants, maxQueriesPerSweep*s.env.context.LoopCount) {
		silentSweeps[coordinator] = s.silentSweeps[coordinator] + 1
		s.env.context.SendToCoordinator(coordinator,
			&wire.LivenessQuery{Coordinator: coordinator, Shard: s.env.shard, Txns: byCoordinator[coordinator]})
		if s.silentSweeps[coordinator] > 0 {
			s.sendPing(coordinator)
		}
	}
	s.silentSweeps = silentSweeps
	maps.DeleteFunc(s.abortRequestTimes, func(_ uint32, requestTime time.Duration) bool {
		return s.env.context.Now()-requestTime > s.env.cluster.Timers.Election+s.env.cluster.Timers.Coordinator
	})
}

// sendPing keeps a backlog on the main lane from expiring a coordinator that runs.
func (s *livenessSweeper) sendPing(coordinator uint32) {
	node, loopIndex := model.SplitCoordinatorID(coordinator)
	s.env.context.SendOnLane(node, wire.LaneControl, wire.Route(loopIndex), &wire.LivenessPing{Coordinator: coordinator, Shard: s.env.shard})
}

func (s *livenessSweeper) handlePong(pong *wire.LivenessPong) {
	delete(s.silentSweeps, pong.Coordinator)
}

// requestAbort asks the owner of txn to abort it. It reports whether that has answered no such request for an election timeout.
func (s *livenessSweeper) requestAbort(txn *transaction) (isOwnerSilent bool) {
	coordinator, now := getCoordinator(txn), s.env.context.Now()
	s.env.context.SendToCoordinator(coordinator,
		&wire.LivenessQuery{Coordinator: coordinator, Shard: s.env.shard, Txns: []model.TxnID{txn.ID}, RequestsAbort: true})
	s.abortRequestTimes[coordinator] = cmp.Or(s.abortRequestTimes[coordinator], now)
	return now-s.abortRequestTimes[coordinator] >= s.env.cluster.Timers.Election
}

// countSweep lets sweepCount exceed sweepsPerTimeout only while the coordinator is silent,
// so that the age of a transaction does not count toward expiredRetentionSweeps.
func (s *txnState) countSweep(isSilent bool) {
	s.sweepCount = min(s.sweepCount+1, expiredRetentionSweeps)
	if !isSilent {
		s.sweepCount = min(s.sweepCount, sweepsPerTimeout)
	}
}

// handleAbandonNotice expires the transaction early. It cannot remove it, because its coordinator may still run.
// For the same reason it ignores a staged commit, whose readers would end without a fault (P9).
func (s *livenessSweeper) handleAbandonNotice(notice *wire.AbandonNotice) {
	switch txn := s.txns.find(notice.Txn); {
	case txn == nil || txn.State.isEnded() || txn.State.isLiveIn(phaseStaged):
	case txn.State.isLiveIn(phasePrepared):
		s.participant.queryDecision(txn.ID, true)
	default:
		s.expireTxn(txn, model.OutcomeCanceled)
	}
}

func (s *livenessSweeper) expireTxn(txn *transaction, outcome model.Outcome) {
	switch state := &txn.State; {
	case state.hasProposedWrites():
	case state.sweepCount >= expiredRetentionSweeps:
		s.releaser.revokeTxn(txn, func() {})
	default:
		s.releaser.restrictor.runWhenRevoked(txn, func() { s.releaseExpiredTxn(txn, outcome) })
	}
}

func (s *livenessSweeper) releaseExpiredTxn(txn *transaction, outcome model.Outcome) {
	switch state := &txn.State; {
	case state.hasProposedWrites():
	case state.isLiveIn(phaseStaged) && outcome == model.OutcomeCanceled: // It was staged after its AbandonNotice.
	case s.releaser.detector.IsPinned(txn.ID): // It stays live, and may propose its writes before the pin ends.
		s.releaser.detector.RunWhenUnpinned(txn.ID, func() { s.releaseExpiredTxn(txn, outcome) })
	case state.getCertificate() != nil:
		s.releaser.releaseWhenUnpinned(txn, model.OutcomeDeadlock)
	default:
		s.releaser.releaseWhenUnpinned(txn, outcome)
	}
}

func (s *livenessSweeper) handleReply(reply *wire.LivenessReply) {
	s.txns.watermarks.observeSerial(reply.Coordinator, reply.Serial)
	if !reply.MayBeResumed { // Otherwise the coordinator still counts as silent.
		delete(s.silentSweeps, reply.Coordinator)
		delete(s.abortRequestTimes, reply.Coordinator)
	}
	for _, id := range reply.Ended {
		switch txn := s.txns.find(id); {
		case txn == nil || getCoordinator(txn) != reply.Coordinator:
		case reply.MayBeResumed && !txn.State.isFenced: // A fenced one may be a victim whose release was lost (P3).
			s.dropOrphanedWait(txn)
		case txn.State.isLiveIn(phasePrepared):
			s.participant.queryDecision(id, true)
		case txn.State.hasProposedWrites(), txn.State.hasDeferredCommit && txn.State.phase == phaseStaged:
		case reply.IsFromSuccessor || txn.State.owner.Generation > 0: // The reply may precede a resume on the same coordinator.
			s.releaser.revokeTxn(txn, func() {})
		default:
			s.releaser.endWhenRevoked(txn, model.OutcomeLockLost)
		}
	}
}

// dropOrphanedWait ends the wait, if any, of a coordinator that no longer forwards probes. A cycle through it would last until the locks expire (P3).
// A resume queues its request again, at the same position.
func (s *livenessSweeper) dropOrphanedWait(txn *transaction) {
	if txn.State.isLiveIn(phaseWaiting) && !s.releaser.detector.IsPinned(txn.ID) {
		s.releaser.waits.dropReplacedWait(txn)
	}
}
