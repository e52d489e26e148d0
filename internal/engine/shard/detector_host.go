package shard

import (
	"time"

	"github.com/edgechase/edgechase/deadlock"
	"github.com/edgechase/edgechase/internal/base/config"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/wire"
	"github.com/edgechase/edgechase/internal/storage/eventlog"
)

func newDetector(t *table, scheduler *deadlock.Scheduler) *deadlock.Detector {
	env := t.env
	options := deadlock.Options{
		Shard:          env.shard,
		Random:         env.context.Random,
		PinDuration:    env.cluster.Timers.Pin,
		MaxPinDuration: env.cluster.Timers.Pin + env.cluster.Timers.GetMaxLeaseExtension(),
		MaxClockDrift:  config.MaxClockDrift,
		LaunchDelay:    env.cluster.Detector.LaunchDelay,
		RepairInterval: env.cluster.Detector.RepairInterval,
		Scheduler:      scheduler,
		ObserveProbe:   env.context.ObserveProbe,
	}
	if env.cluster.Detector.Ranks == config.RanksRandom {
		options.Ranks = deadlock.RankRandomly
	}
	detector, err := deadlock.NewDetector(detectorHost{t}, options)
	if err != nil {
		panic(err) // The configuration's validation is stricter.
	}
	return detector
}

// detectorHost implements deadlock.Host on a table.
type detectorHost struct{ table *table }

func (h detectorHost) Now() time.Duration { return h.table.env.context.Now() }

func (h detectorHost) GetLeaseExpiry() time.Duration {
	if !h.table.env.isCurrent {
		return 0
	}
	return h.table.lease.getExpiry()
}

// ExtendLease implements deadlock.LeaseExtender.
func (h detectorHost) ExtendLease(pinDuration time.Duration, done func()) {
	h.table.lease.extendForPin(pinDuration, done)
}

// GetNode implements deadlock.Locator.
func (h detectorHost) GetNode(shard model.ShardID) model.NodeID {
	return h.table.env.router.GetLeader(shard)
}

func (h detectorHost) Schedule(delay time.Duration, callback func()) {
	h.table.env.context.Schedule(delay, callback)
}

func (h detectorHost) SendToShard(shard model.ShardID, message deadlock.Message) {
	env := h.table.env
	env.buffers.sentDetection.Message = message
	env.stats.Detection.Count(message, env.router.Send(shard, &env.buffers.sentDetection))
	if message.IsUnpin() && env.router.GetEpoch(shard) == 0 {
		// The router has queued it until a leader serves, but the handover of the last leader may be waiting for it.
		env.context.Send(env.router.GetLeader(shard), wire.Route(shard), &env.buffers.sentDetection)
	}
}

func (h detectorHost) SendToCoordinator(message deadlock.Message) {
	env := h.table.env
	size := env.context.SendToCoordinator(h.findCoordinator(message.GetTxn()), &wire.CoordinatorDetection{Message: message})
	env.stats.Detection.Count(message, size)
}

func (h detectorHost) findCoordinator(id model.TxnID) uint32 {
	if txn := h.table.txns.find(id); txn != nil && !txn.State.isEnded() {
		return getCoordinator(txn)
	}
	return h.table.replica.state.restrictions.byTxn.Get(id).owner.GetCoordinator(id)
}

// CommitIntent implements deadlock.IntentKeeper.
func (h detectorHost) CommitIntent(victim model.TxnID, done func()) {
	wait, _ := h.table.detector.GetWait(victim)
	h.table.intents.commitIntent(h.table.txns.find(victim), wait.HeldShards, done)
}

func (h detectorHost) AppendHolders(holders []model.TxnID, key string) []model.TxnID {
	for _, grant := range h.table.locks.GetHolders(key) {
		if !grant.Txn.State.isReleased() {
			holders = append(holders, grant.Txn.ID)
		}
	}
	return holders
}

func (h detectorHost) AppendHeldKeys(keys []string, id model.TxnID) []string {
	if txn := h.table.txns.find(id); holdsLocks(txn) {
		for _, grant := range txn.Grants {
			keys = append(keys, grant.GetKey())
		}
	}
	return keys
}

func (h detectorHost) HoldsLocks(id model.TxnID) bool { return holdsLocks(h.table.txns.find(id)) }

func (h detectorHost) DescribeEdge(waiter model.WaitID, holder model.TxnID) (model.CertificateEdge, bool) {
	t := h.table
	wait, holderTxn := t.txns.findWait(waiter), t.txns.find(holder)
	if wait == nil || !holdsLocks(holderTxn) {
		return model.CertificateEdge{}, false
	}
	grant := wait.FindBlockingGrant(holderTxn)
	if grant == nil {
		return model.CertificateEdge{}, false
	}
	description, _ := t.detector.GetWait(waiter.Txn)
	return model.CertificateEdge{
		Waiter: waiter, Label: wait.Txn.State.label, Class: wait.Txn.State.className, Priority: description.Priority, Age: description.Age,
		Shard: t.env.shard, Epoch: t.epoch, Node: t.env.context.Node, Key: wait.GetKey(),
		WaitMode: wait.Mode, WaitedAt: wait.Since,
		GrantRequest: grant.Number, GrantMode: grant.Mode, GrantedAt: grant.Since,
	}, true
}

func (h detectorHost) GrantOutOfOrder(waiter model.WaitID) {
	h.table.waits.grantOutOfOrder(h.table.txns.findWait(waiter))
}

func (h detectorHost) CommitFence(victim model.WaitID, shards []model.ShardID, done func()) {
	h.table.victims.commitFence(victim, shards, done)
}

func (h detectorHost) LiftFence(id model.TxnID) { h.table.victims.liftFence(id) }

func (h detectorHost) Abort(certificate *model.Certificate, heldShards []model.ShardID) {
	h.table.victims.abort(certificate, heldShards)
}

func (h detectorHost) ReleaseVictim(release deadlock.VictimRelease) {
	h.table.victims.releaseVictim(release)
}

// SyncRecords also covers the records that restated the table, which a carried wait or grant predates.
func (h detectorHost) SyncRecords(through model.Timestamp, done func()) {
	h.table.env.recorder.sink.Sync(max(through, h.table.restoredAt), done)
}

func (h detectorHost) RecordPin(attempt model.AttemptID, waiter model.WaitID, holder model.TxnID, duration time.Duration) {
	h.table.lease.observePin(duration)
	h.table.env.recorder.append(eventlog.Record{
		Type: eventlog.Pin, Attempt: attempt, Txn: waiter.Txn, Request: waiter.Request, Holder: holder, Duration: duration,
	})
}

func (h detectorHost) RecordUnpin(attempt model.AttemptID, elapsed time.Duration, isExpired bool) {
	if isExpired {
		h.table.env.stats.ExpiredPins++
	}
	h.table.env.recorder.append(eventlog.Record{Type: eventlog.Unpin, Attempt: attempt, Duration: elapsed, Expired: isExpired})
}
