package shard

import (
	"time"

	"github.com/edgechase/edgechase/deadlock"
	"github.com/edgechase/edgechase/internal/base/codec"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/wire"
	"github.com/edgechase/edgechase/internal/storage/eventlog"
)

// detectorHost implements deadlock.Host on a table.
type detectorHost struct{ *table }

func (h detectorHost) Now() time.Duration { return h.Context.Now() }

func (h detectorHost) GetLeaseExpiry() time.Duration {
	if !h.isCurrent() {
		return 0
	}
	return h.group.GetLeaseExpiry()
}

func (h detectorHost) Schedule(delay time.Duration, callback func()) {
	h.Context.Schedule(delay, callback)
}

func (h detectorHost) SendToShard(shard model.ShardID, message deadlock.Message) {
	h.stats.Detection.Count(message, h.Router.Send(shard, &wire.ShardDetection{Message: message}))
}

func (h detectorHost) SendToCoordinator(message deadlock.Message) {
	size := h.Context.SendToCoordinator(message.GetTxn().Coordinator, &wire.CoordinatorDetection{Message: message})
	h.stats.Detection.Count(message, size)
}

func (h detectorHost) AppendHolders(holders []model.TxnID, key string) []model.TxnID {
	for _, grant := range h.locks.GetHolders(key) {
		if !grant.Txn.State.isReleased {
			holders = append(holders, grant.Txn.ID)
		}
	}
	return holders
}

func (h detectorHost) HoldsLocks(id model.TxnID) bool {
	txn := h.txns[id]
	return txn != nil && len(txn.Grants) > 0 && !txn.State.isReleased
}

func (t *table) findWait(id model.WaitID) *lockRequest {
	if txn := t.txns[id.Txn]; txn != nil && txn.Wait != nil && txn.Wait.Number == id.Request {
		return txn.Wait
	}
	return nil
}

func (h detectorHost) DescribeEdge(waiter model.WaitID, holder model.TxnID) (model.CertificateEdge, bool) {
	wait := h.findWait(waiter)
	if wait == nil || !h.HoldsLocks(holder) {
		return model.CertificateEdge{}, false
	}
	grant := wait.FindBlockingGrant(h.txns[holder])
	if grant == nil {
		return model.CertificateEdge{}, false
	}
	description, _ := h.detector.GetWait(waiter.Txn)
	return model.CertificateEdge{
		Waiter: waiter, Label: wait.Txn.State.waiting.label, Priority: description.Priority, Age: description.Age,
		Shard: h.id, Epoch: h.epoch, Node: h.Context.Node, Key: wait.GetKey(),
		WaitMode: wait.Mode, WaitedAt: wait.Since,
		GrantRequest: grant.Number, GrantMode: grant.Mode, GrantedAt: grant.Since,
	}, true
}

func (h detectorHost) GrantOutOfOrder(waiter model.WaitID) {
	if grant := h.locks.GrantIfCompatible(h.findWait(waiter)); grant != nil {
		h.stats.OutOfOrderGrants++
		h.finishWait(grant)
	}
}

func (h detectorHost) CommitFence(victim model.WaitID, shards []model.ShardID, done func()) {
	txn := h.txns[victim.Txn]
	txn.State.isFenced = true
	h.fences[txn.ID] = fenceDetails{since: h.Context.Now(), shards: shards}
	h.recordFence(txn.ID, false)
	h.onApplied = append(h.onApplied, done)
	h.propose(commandFence, txn.ID, &commandBody{Number: uint64(victim.Request), Shards: shards, Grants: makeGrantImages(txn)})
}

// LiftFence takes effect before it is replicated. A successor that still sees the fence asks the shards again.
func (h detectorHost) LiftFence(id model.TxnID) {
	txn := h.txns[id]
	txn.State.isFenced = false
	delete(h.fences, id)
	h.appendEvent(eventlog.Record{Type: eventlog.Unfence, Txn: id})
	h.proposeLazily(commandLiftFence, id, nil)
	if txn.State.isReleased {
		h.freeRows(txn)
		h.removeTxnIfDone(txn)
	}
}

func (h detectorHost) Abort(certificate *model.Certificate, heldShards []model.ShardID) {
	cycle := make([]model.WaitID, len(certificate.Edges))
	for index := range cycle {
		cycle[index] = certificate.Edges[index].Waiter
	}
	decidedAt := h.appendEvent(eventlog.Record{
		Type: eventlog.Abort, Txn: cycle[0].Txn, Request: cycle[0].Request,
		Attempt: certificate.Attempt, Duration: certificate.PinnedFor, Cycle: cycle, Shards: heldShards,
	})
	certificate.ID = model.CertificateID{Shard: h.id, DecidedAt: decidedAt}
	certificate.WallTime = h.Context.WallTime()
	txn := h.txns[cycle[0].Txn]
	h.removeWait(txn)
	txn.State.phase = phaseCertifying
	txn.State.victim = &victimDetails{certificate: codec.Marshal(certificate)}
	h.stats.DeadlockAborts++

	h.unreportedDeadlocks++
	pendingWrites := 2
	finishWrite := func() {
		pendingWrites--
		if pendingWrites == 0 {
			h.unreportedDeadlocks--
			h.failRequest(txn, model.OutcomeDeadlock)
			h.markDirty()
		}
	}
	h.onApplied = append(h.onApplied, finishWrite)
	h.propose(commandCertify, txn.ID, &commandBody{Data: txn.State.victim.certificate})
	h.Events.Sync(decidedAt, finishWrite)
}

func (h detectorHost) ReleaseVictim(release deadlock.VictimRelease) {
	if !h.HoldsLocks(release.Victim) {
		return
	}
	victim := h.txns[release.Victim]
	if wait := h.findWait(release.Survivor); wait != nil {
		victim.State.victim = &victimDetails{certificate: victim.State.getCertificate(), cycleClosedAt: release.ClosedAt}
		if h.Cluster.Detector.SurvivorFirst && h.locks.Promote(wait) {
			h.appendEvent(eventlog.Record{Type: eventlog.Promote, Txn: wait.Txn.ID, Request: wait.Number})
		}
	}
	h.releaseWhenUnpinned(victim, model.OutcomeDeadlock)
}

// SyncRecords also covers the records that restated the table, which a carried wait or grant predates.
func (h detectorHost) SyncRecords(through model.Timestamp, done func()) {
	h.Events.Sync(max(through, h.restoredAt), done)
}

func (h detectorHost) RecordPin(attempt model.AttemptID, waiter model.WaitID, holder model.TxnID, duration time.Duration) {
	h.appendEvent(eventlog.Record{
		Type: eventlog.Pin, Attempt: attempt, Txn: waiter.Txn, Request: waiter.Request, Holder: holder, Duration: duration,
	})
}

func (h detectorHost) RecordUnpin(attempt model.AttemptID, elapsed time.Duration, isExpired bool) {
	if isExpired {
		h.stats.ExpiredPins++
	}
	h.appendEvent(eventlog.Record{Type: eventlog.Unpin, Attempt: attempt, Duration: elapsed, Expired: isExpired})
}
