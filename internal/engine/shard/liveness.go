package shard

import (
	"maps"
	"slices"
	"time"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/base/prefetch"
	"github.com/edgechase/edgechase/internal/base/seededbug"
	"github.com/edgechase/edgechase/internal/engine/liveness"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

// A sweep costs time and messages for each coordinator, but not for each transaction. It visits the transactions of a table only after
// an event: the expiry of their coordinator, or a cause for an audit. See journal/periodic-work.md.

const (
	// expiredRetentionSweeps is how long a transaction whose locks were released is remembered for a silent coordinator.
	// Its repeated request must not be queued as a new one, because a late reply to the first may still arrive.
	expiredRetentionSweeps = 7200
	// maxHolderSamples bounds the transactions of a table that listHolders visits.
	maxHolderSamples = 1024
)

func (s *Set) getSweepInterval() time.Duration {
	return s.options.Cluster.Timers.Coordinator / liveness.SweepsPerTimeout
}

// startSweeps chooses a random offset, so that the loops of a cluster do not sweep together.
func (s *Set) startSweeps() {
	if s.sweepTimer == nil {
		s.scheduleSweep(time.Duration(1 + s.options.Context.Random.Int64N(int64(s.getSweepInterval()))))
	}
}

func (s *Set) scheduleSweep(delay time.Duration) {
	s.sweepTimer = s.options.Context.Schedule(delay, func() {
		s.scheduleSweep(s.getSweepInterval())
		s.sweepTables()
	})
}

func (s *Set) sweepTables() {
	var tables []*table
	shards := map[uint32]model.ShardID{}
	for t := range s.listTables {
		if t.replica.isServing() {
			tables = append(tables, t)
			t.sweeper.startSweep(shards)
		}
	}
	pinged := s.coordinators.SendPings(shards, func() map[uint32]bool { return listHolders(tables) })
	for _, t := range tables {
		t.auditor.sendQueries(pinged)
	}
}

// listHolders returns coordinators that have a lock in tables.
func listHolders(tables []*table) map[uint32]bool {
	holders := map[uint32]bool{}
	for _, t := range tables {
		for _, txn := range t.txns.list[:min(len(t.txns.list), maxHolderSamples)] {
			if len(txn.Grants) > 0 {
				holders[getCoordinator(txn)] = true
			}
		}
	}
	return holders
}

func (s *Set) handlePong(pong *wire.LivenessPong) {
	if !pong.IsFromSuccessor {
		s.coordinators.MarkAnswered(pong.Coordinator)
		return
	}
	for t := range s.listTables {
		if owner := t.txns.owners.Get(pong.Coordinator); owner != nil {
			owner.requestAudit()
		}
	}
}

// ownerRecord is what a table knows of one coordinator.
type ownerRecord struct {
	txnCount int32
	// sweepCount is the number of sweeps since txnCount was last 0.
	sweepCount int32
	// needsExpiry is set unless expireTxns has dealt with all its transactions.
	needsExpiry bool
	// needsAudit has the txnAuditor ask about all its transactions, once hasPendingAudit is false.
	needsAudit, hasPendingAudit bool
}

// requestAudit follows an event in which the reply to a pending audit may have been lost too.
func (o *ownerRecord) requestAudit() { o.needsAudit, o.hasPendingAudit = true, false }

// setOwner requires that txn is not counted for any coordinator.
func (r *txnRegistry) setOwner(txn *transaction, owner model.Owner) {
	coordinator := owner.GetCoordinator(txn.ID)
	record := r.owners.Get(coordinator)
	if record == nil {
		record = new(ownerRecord)
		r.owners.Set(coordinator, record)
	}
	record.txnCount++
	record.needsExpiry = true
	txn.State.owner, txn.State.arrivalSweep, txn.State.hasDecisionQuery = owner, r.sweepNumber, false
}

func (r *txnRegistry) removeFromOwner(txn *transaction) {
	record := r.owners.Get(getCoordinator(txn))
	if record.txnCount--; record.txnCount == 0 {
		record.sweepCount = 0
	}
}

// livenessSweeper ends the transactions of a table whose coordinator is silent, or whose client has left them.
type livenessSweeper struct {
	env          *environment
	txns         *txnRegistry
	releaser     *lockReleaser
	participant  *commitParticipant
	coordinators *liveness.Monitor
	// awaitedResumes has the time until which each transaction whose resume waits for its primary does not expire.
	awaitedResumes map[model.TxnID]time.Duration
}

// updateAwaitedResume handles wire.ActionReserve and wire.ActionUnreserve. The primary is often on the silent
// coordinator's node, so its answer can take longer than Timers.Coordinator. The resume fails after Timers.Unavailable.
func (s *livenessSweeper) updateAwaitedResume(claim *wire.Claim) {
	if claim.Action == wire.ActionUnreserve {
		delete(s.awaitedResumes, claim.Txn)
	} else if _, isAwaited := s.awaitedResumes[claim.Txn]; !isAwaited && s.txns.find(claim.Txn) != nil {
		s.awaitedResumes[claim.Txn] = s.env.context.Now() + s.env.cluster.Timers.Unavailable
	}
}

// startSweep expires the silent coordinators, and adds to shards those that need a ping. A short transaction causes none.
func (s *livenessSweeper) startSweep(shards map[uint32]model.ShardID) {
	maps.DeleteFunc(s.awaitedResumes, func(_ model.TxnID, expiry time.Duration) bool { return s.env.context.Now() >= expiry })
	expired := map[uint32]*ownerRecord{}
	for _, coordinator := range slices.Collect(s.txns.owners.Keys) {
		owner := s.txns.owners.Get(coordinator)
		if owner.txnCount == 0 {
			s.txns.owners.Delete(coordinator)
			continue
		}
		// The pings of other tables, from before this one had the coordinator, do not count.
		silentSweeps := min(s.coordinators.GetSilentSweeps(coordinator), int(owner.sweepCount)-1)
		if seededbug.IsActive(seededbug.SlowTxnKilled) {
			silentSweeps, owner.needsExpiry = liveness.SweepsPerTimeout, true
		}
		if silentSweeps >= liveness.SweepsPerTimeout && (owner.needsExpiry || silentSweeps >= expiredRetentionSweeps) {
			expired[coordinator], owner.needsExpiry = owner, false
		}
		if owner.sweepCount++; owner.sweepCount > 1 {
			shards[coordinator] = s.env.shard
		}
	}
	if len(expired) > 0 {
		s.expireTxns(expired)
	}
	s.txns.sweepNumber++
}

// expireTxns sets needsExpiry again for each transaction that a later sweep must visit.
func (s *livenessSweeper) expireTxns(owners map[uint32]*ownerRecord) {
	minAge := seededbug.SelectValue[uint32](seededbug.SlowTxnKilled, 1, liveness.SweepsPerTimeout)
	var expired []*transaction
	for index, txn := range s.txns.shareAll() {
		prefetch.LoadAhead(s.txns.list, index, 1)
		switch owner := owners[getCoordinator(txn)]; {
		case owner == nil || txn.State.isEnded():
		case s.txns.sweepNumber-txn.State.arrivalSweep < minAge: // It may follow a heal, so the pings from before its arrival do not count.
			owner.needsExpiry = true
		case s.awaitedResumes[txn.ID] != 0:
			owner.needsExpiry = true
		case txn.State.isLiveIn(phasePrepared):
			s.participant.queryDecision(txn)
		default:
			owner.needsExpiry = owner.needsExpiry || !txn.State.isReleased()
			expired = append(expired, txn)
		}
	}
	for _, txn := range expired {
		silentSweeps := min(s.coordinators.GetSilentSweeps(getCoordinator(txn)), int(s.txns.sweepNumber-txn.State.arrivalSweep))
		if silentSweeps >= expiredRetentionSweeps && !txn.State.hasProposedWrites() {
			s.releaser.revokeTxn(txn, func() {})
		} else {
			s.expireTxn(txn, model.OutcomeLockLost)
		}
	}
}

// handleAbandonNotice expires the transaction early. It cannot remove it, because its coordinator may still run.
// For the same reason it ignores a staged commit, whose readers would end without a fault (P9).
func (s *livenessSweeper) handleAbandonNotice(notice *wire.AbandonNotice) {
	switch txn := s.txns.find(notice.Txn); {
	case txn == nil || txn.State.isEnded() || txn.State.isLiveIn(phaseStaged):
	case txn.State.isLiveIn(phasePrepared):
		s.participant.queryDecision(txn)
	default:
		s.expireTxn(txn, model.OutcomeCanceled)
	}
}

func (s *livenessSweeper) expireTxn(txn *transaction, outcome model.Outcome) {
	if !txn.State.hasProposedWrites() {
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
