package shard

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/base/prefetch"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

// routineAuditSweeps is the period of an audit without a cause. It limits the harm of a loss that nothing has reported.
const routineAuditSweeps = 240

// txnAuditor finds the transactions that their coordinator has ended without a release that has arrived.
//
// It asks about all of a coordinator's transactions when the table opens, after a possible loss of messages, and after a restart
// of the coordinator. It asks about one after its wire.EndNotice, and after a claim or a deferred request, whose sender may have ended it meanwhile.
type txnAuditor struct {
	env         *environment
	txns        *txnRegistry
	releaser    *lockReleaser
	participant *commitParticipant

	// suspects are asked about in the next sweep, if they are still in the table.
	suspects []model.TxnID
	// abortRequestTimes has the time of the first unanswered requestAbort to each coordinator.
	abortRequestTimes map[uint32]time.Duration
}

// requestAudits covers the coordinators on the nodes that isSelected accepts.
func (a *txnAuditor) requestAudits(isSelected func(model.NodeID) bool) {
	for coordinator := range a.txns.owners.Keys {
		if node, _ := model.SplitCoordinatorID(coordinator); isSelected(node) {
			a.txns.owners.Get(coordinator).requestAudit()
		}
	}
}

// start audits the transactions of a table that has just opened, in its first sweep. The previous table may have missed their releases.
func (a *txnAuditor) start() {
	a.requestAudits(selectAllNodes)
	for coordinator := range a.txns.owners.Keys {
		a.txns.owners.Get(coordinator).sweepCount = 1
	}
}

func selectAllNodes(model.NodeID) bool { return true }

func selectAllShards(model.ShardID) bool { return true }

func (a *txnAuditor) addSuspect(txn *transaction) { a.suspects = append(a.suspects, txn.ID) }

func (a *txnAuditor) handleEndNotice(notice *wire.EndNotice) {
	if txn := a.txns.find(notice.Txn); txn != nil && getCoordinator(txn) == notice.Coordinator {
		a.addSuspect(txn)
	}
}

// sendQueries audits only the coordinators in pinged, whose number is bounded.
func (a *txnAuditor) sendQueries(pinged map[uint32]bool) {
	if (a.txns.sweepNumber+uint32(a.env.shard))%routineAuditSweeps == 0 && a.txns.sweepNumber >= routineAuditSweeps {
		a.requestAudits(selectAllNodes)
		a.participant.primary.repeatDecisions(selectAllShards)
		a.repeatDecisionQueries(selectAllShards)
	}
	audited, queried := map[uint32]bool{}, map[uint32][]model.TxnID{}
	for coordinator := range a.txns.owners.Keys {
		if owner := a.txns.owners.Get(coordinator); owner.needsAudit && !owner.hasPendingAudit && pinged[coordinator] {
			audited[coordinator], queried[coordinator], owner.needsAudit, owner.hasPendingAudit = true, nil, false, true
		}
	}
	for index := 0; index < len(a.txns.list) && len(audited) > 0; index++ {
		prefetch.LoadAhead(a.txns.list, index, 1)
		if txn := a.txns.list[index]; audited[getCoordinator(txn)] && !txn.State.isEnded() {
			queried[getCoordinator(txn)] = append(queried[getCoordinator(txn)], txn.ID)
		}
	}
	slices.SortFunc(a.suspects, model.TxnID.Compare)
	for _, id := range slices.Compact(a.suspects) {
		if txn := a.txns.find(id); txn != nil && !txn.State.isEnded() && !audited[getCoordinator(txn)] {
			queried[getCoordinator(txn)] = append(queried[getCoordinator(txn)], id)
		}
	}
	a.suspects = nil
	for _, coordinator := range slices.Sorted(maps.Keys(queried)) {
		a.env.context.SendToCoordinator(coordinator, &wire.LivenessQuery{Coordinator: coordinator, Shard: a.env.shard, Txns: queried[coordinator]})
	}
	maps.DeleteFunc(a.abortRequestTimes, func(_ uint32, requestTime time.Duration) bool {
		return a.env.context.Now()-requestTime > a.env.cluster.Timers.Election+a.env.cluster.Timers.Coordinator
	})
}

// requestAbort asks the owner of txn to abort it. It reports whether that has answered no such request for an election timeout.
// After that time, the held requests of txn are delivered again.
func (a *txnAuditor) requestAbort(txn *transaction) (isOwnerSilent bool) {
	coordinator, now := getCoordinator(txn), a.env.context.Now()
	a.env.context.SendToCoordinator(coordinator,
		&wire.LivenessQuery{Coordinator: coordinator, Shard: a.env.shard, Txns: []model.TxnID{txn.ID}, RequestsAbort: true})
	a.abortRequestTimes[coordinator] = cmp.Or(a.abortRequestTimes[coordinator], now)
	if !txn.State.hasAbortTimer {
		txn.State.hasAbortTimer = true
		a.env.context.Schedule(a.env.cluster.Timers.Election, func() {
			txn.State.hasAbortTimer = false
			a.txns.held.retryRequests(txn.ID)
		})
	}
	return now-a.abortRequestTimes[coordinator] >= a.env.cluster.Timers.Election
}

func (a *txnAuditor) handleReply(reply *wire.LivenessReply) {
	a.txns.watermarks.observeSerial(reply.Coordinator, reply.Serial)
	if owner := a.txns.owners.Get(reply.Coordinator); owner != nil {
		owner.hasPendingAudit = false
	}
	if !reply.MayBeResumed { // Otherwise the coordinator still counts as silent.
		delete(a.abortRequestTimes, reply.Coordinator)
	}
	for _, id := range reply.Ended {
		if txn := a.txns.find(id); txn != nil && getCoordinator(txn) == reply.Coordinator {
			a.endOrphan(txn, reply)
		}
	}
}

// endOrphan handles a transaction that the sender of reply does not run. Unless that is prepared, it is a suspect until it has ended.
func (a *txnAuditor) endOrphan(txn *transaction, reply *wire.LivenessReply) {
	switch {
	case reply.MayBeResumed && !txn.State.isFenced && txn.State.isLiveIn(phasePrepared): // A victim that has prepared on only one shard has no fence (P3).
		a.env.router.Send(txn.State.primary, &wire.VictimQuery{DecisionQuery: wire.DecisionQuery{Txn: txn.ID, Shard: a.env.shard}})
	case reply.MayBeResumed && !txn.State.isFenced: // A fenced one may be a victim whose release was lost (P3).
		a.dropOrphanedWait(txn)
	case txn.State.isLiveIn(phasePrepared):
		a.participant.queryDecision(txn)
		return
	case txn.State.hasProposedWrites(), txn.State.hasDeferredCommit && txn.State.phase == phaseStaged:
	case reply.IsFromSuccessor || txn.State.owner.Generation > 0: // The reply may precede a resume on the same coordinator.
		a.releaser.revokeTxn(txn, func() {})
	default:
		a.releaser.endWhenRevoked(txn, model.OutcomeLockLost)
	}
	a.addSuspect(txn)
}

// dropOrphanedWait ends the wait, if any, of a coordinator that no longer forwards probes. A cycle through it would last until the locks expire (P3).
// A resume queues its request again, at the same position.
func (a *txnAuditor) dropOrphanedWait(txn *transaction) {
	if txn.State.isLiveIn(phaseWaiting) && !a.releaser.detector.IsPinned(txn.ID) {
		a.releaser.waits.dropReplacedWait(txn)
	}
}

// repeatDecisionQueries follows a possible loss of the queries to the primaries that isSelected accepts, or of their answers.
// The next sweep asks only if the coordinator is still silent, or has ended the transaction.
func (a *txnAuditor) repeatDecisionQueries(isSelected func(model.ShardID) bool) {
	a.participant.queriedTxns = slices.DeleteFunc(a.participant.queriedTxns, func(txn *transaction) bool {
		if !isAwaitingDecision(txn) || !isSelected(txn.State.primary) {
			return !isAwaitingDecision(txn)
		}
		txn.State.hasDecisionQuery, a.txns.owners.Get(getCoordinator(txn)).needsExpiry = false, true
		a.addSuspect(txn)
		return true
	})
}
