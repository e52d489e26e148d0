package shard

import (
	"maps"
	"slices"
	"time"

	"github.com/edgechase/edgechase/internal/base/model"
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

func (t *table) getSweepInterval() time.Duration {
	return t.Cluster.Timers.Coordinator / sweepsPerTimeout
}

func (t *table) scheduleSweep(delay time.Duration) {
	t.Context.Schedule(delay, func() {
		if !t.isCurrent() {
			return
		}
		t.scheduleSweep(t.getSweepInterval())
		if t.isServing() {
			t.queryCoordinators()
			t.repeatDecisions()
		}
	})
}

// queryCoordinators asks about every transaction that an earlier sweep has seen. This finds
// dead coordinators, and also locks whose release was lost. A silent coordinator is asked
// about only one transaction, and about the others in the sweep after its reply.
func (t *table) queryCoordinators() {
	byCoordinator := map[uint32][]model.TxnID{}
	var expired []*transaction
	for _, txn := range t.txnList {
		state, coordinator := &txn.State, txn.ID.Coordinator
		if state.isEnded {
			continue
		}
		// A new transaction may follow a heal, so queries from before its arrival do not expire it.
		isSilent := t.silentSweeps[coordinator] >= sweepsPerTimeout && state.sweepCount > 0
		if isSilent || seededbug.IsActive(seededbug.SlowTxnKilled) && state.sweepCount >= sweepsPerTimeout {
			expired = append(expired, txn)
		}
		if state.sweepCount > 0 && (!isSilent || len(byCoordinator[coordinator]) == 0) {
			byCoordinator[coordinator] = append(byCoordinator[coordinator], txn.ID)
		}
		if state.sweepCount > 0 && state.phase == phasePrepared {
			primary := t.decodeBody(t.state.prepared[txn.ID]).Shards[0]
			t.Router.Send(primary, &wire.DecisionQuery{Txn: txn.ID, Shard: t.id})
		}
		state.countSweep(isSilent)
	}
	for _, txn := range expired {
		t.expireTxn(txn)
	}
	silentSweeps := make(map[uint32]int, len(byCoordinator))
	for _, coordinator := range slices.Sorted(maps.Keys(byCoordinator)) {
		silentSweeps[coordinator] = t.silentSweeps[coordinator] + 1
		t.Context.SendToCoordinator(coordinator, &wire.LivenessQuery{Shard: t.id, Txns: byCoordinator[coordinator]})
	}
	t.silentSweeps = silentSweeps
}

// countSweep lets sweepCount exceed sweepsPerTimeout only while the coordinator is silent,
// so that the age of a transaction does not count toward expiredRetentionSweeps.
func (s *txnState) countSweep(isSilent bool) {
	s.sweepCount = min(s.sweepCount+1, expiredRetentionSweeps)
	if !isSilent {
		s.sweepCount = min(s.sweepCount, sweepsPerTimeout)
	}
}

func (t *table) expireTxn(txn *transaction) {
	switch state := &txn.State; {
	case state.phase >= phaseCommitting:
	case state.sweepCount >= expiredRetentionSweeps:
		t.endTxn(txn, model.OutcomeLockLost)
	case state.getCertificate() != nil:
		t.releaseWhenUnpinned(txn, model.OutcomeDeadlock)
	default:
		t.releaseWhenUnpinned(txn, model.OutcomeLockLost)
	}
}

func (t *table) handleLivenessReply(reply *wire.LivenessReply) {
	delete(t.silentSweeps, reply.Coordinator)
	for _, id := range reply.Ended {
		if txn := t.txns[id]; txn != nil {
			t.endUnprepared(txn, model.OutcomeLockLost)
		}
	}
}

func (t *table) repeatDecisions() {
	for _, txn := range sortTxnIDs(t.unacknowledged) {
		pending := t.unacknowledged[txn]
		if pending.isSwept {
			t.sendDecision(txn)
		}
		pending.isSwept = true
	}
}
