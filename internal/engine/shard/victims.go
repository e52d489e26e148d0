package shard

import (
	"slices"
	"time"

	"github.com/edgechase/edgechase/deadlock"
	"github.com/edgechase/edgechase/internal/base/flatmap"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/shard/stored"
	"github.com/edgechase/edgechase/internal/storage/eventlog"
)

// victimKeeper carries out the detector's decisions: it fences, aborts, certifies and releases victims.
type victimKeeper struct {
	env         *environment
	txns        *txnRegistry
	waits       *waitManager
	replier     *lockReplier
	proposer    *proposer
	releaser    *lockReleaser
	participant *commitParticipant

	// fences has exactly the transactions with txnState.isFenced.
	fences flatmap.TxnMap[model.TxnID, fenceDetails]
	// onApplied has one callback for each unapplied stored.Fence and stored.Certify command, in order.
	onApplied []func()
	// unreported has this table's victims whose certificate or abort record is not yet durable.
	unreported flatmap.TxnMap[model.TxnID, bool]
}

type fenceDetails struct {
	since time.Duration
	// request and shards are those of the stored.FenceBody.
	request uint32
	shards  []model.ShardID
}

func (k *victimKeeper) finishCommand() {
	callback := k.onApplied[0]
	k.onApplied = k.onApplied[1:]
	callback()
}

func (k *victimKeeper) commitFence(victim model.WaitID, shards []model.ShardID, done func()) {
	txn := k.txns.find(victim.Txn)
	txn.State.addFence()
	k.trackFence(victim, shards, false)
	k.proposeFence(txn, done)
	k.proposer.expediteBatch()
}

func (k *victimKeeper) proposeFence(txn *transaction, done func()) {
	fence := k.fences.Get(txn.ID)
	k.onApplied = append(k.onApplied, done)
	k.proposer.propose(stored.Fence, txn.ID,
		setBody(&k.env.buffers.proposed.fence, stored.FenceBody{Request: fence.request, Shards: fence.shards, Grants: makeGrantImages(txn)}))
}

// returnLastGrants releases the last grants of the unpinned txn while isReturned accepts them. A late fence of an earlier
// wait may list them, and is replaced: a later leader would restore them beside the prepared locks of their next holders.
func (k *victimKeeper) returnLastGrants(txn *transaction, isReturned func(*lockRequest) bool) {
	var returnedNumber uint32
	returnLast := func() {
		last := txn.Grants[len(txn.Grants)-1]
		returnedNumber = last.Number
		k.env.recorder.append(eventlog.Record{Type: eventlog.Release, Txn: txn.ID, Subtype: eventlog.ReleaseReturned, Key: last.GetKey()})
		k.waits.locks.ReleaseLast(txn)
	}
	for len(txn.Grants) > 0 && isReturned(txn.Grants[len(txn.Grants)-1]) {
		returnLast()
	}
	for index := findUnneededGrant(txn, returnedNumber); index >= 0; index = findUnneededGrant(txn, returnedNumber) {
		txn.MoveLast(index)
		returnLast()
	}
	k.env.markDirty()
	if txn.State.isFenced {
		k.proposeFence(txn, func() {})
	}
}

func (k *victimKeeper) trackFence(victim model.WaitID, shards []model.ShardID, isCarried bool) {
	k.fences.Set(victim.Txn, fenceDetails{since: k.env.context.Now(), request: victim.Request, shards: shards})
	k.recordFence(victim.Txn, isCarried)
}

func (k *victimKeeper) recordFence(id model.TxnID, isCarried bool) {
	k.env.recorder.append(eventlog.Record{Type: eventlog.Fence, Carried: isCarried, Txn: id, Shards: k.fences.Get(id).shards})
}

// liftFence takes effect before it is replicated. A successor that still sees the fence asks the shards again.
func (k *victimKeeper) liftFence(id model.TxnID) {
	txn := k.txns.find(id)
	txn.State.liftFence()
	k.fences.Delete(id)
	k.env.recorder.append(eventlog.Record{Type: eventlog.Unfence, Txn: id})
	k.proposer.proposeLazily(stored.LiftFence, id, nil)
	if txn.State.isReleased() {
		k.releaser.freeRows(txn)
		k.txns.removeIfDone(txn)
	}
}

func (k *victimKeeper) abort(certificate *model.Certificate, heldShards []model.ShardID) {
	cycle := make([]model.WaitID, len(certificate.Edges))
	for index := range cycle {
		cycle[index] = certificate.Edges[index].Waiter
	}
	decidedAt := k.env.recorder.append(eventlog.Record{
		Type: eventlog.Abort, Txn: cycle[0].Txn, Request: cycle[0].Request,
		Attempt: certificate.Attempt, Duration: certificate.PinnedFor, Cycle: cycle, Shards: heldShards,
	})
	certificate.ID = model.CertificateID{Shard: k.env.shard, DecidedAt: decidedAt}
	certificate.WallTime = k.env.context.GetClusterTime()
	k.proposeEvidence(certificate)
	txn := k.txns.find(cycle[0].Txn)
	k.waits.dequeue(txn)
	txn.State.becomeVictim(slices.Clone(k.env.buffers.evidence.encodeValue(certificate)))
	k.env.stats.DeadlockAborts++
	k.reportWhenDurable(txn, decidedAt)
}

// reportWhenDurable replicates the certificate of victim and syncs its abort record, and then reports the deadlock.
func (k *victimKeeper) reportWhenDurable(victim *transaction, decidedAt model.Timestamp) {
	k.unreported.Set(victim.ID, true)
	pendingWrites := 2
	finishWrite := func() {
		pendingWrites--
		if pendingWrites == 0 {
			k.unreported.Delete(victim.ID)
			k.txns.held.retryRequests(victim.ID)
			k.replier.failRequest(victim, model.OutcomeDeadlock)
			k.env.markDirty()
		}
	}
	k.onApplied = append(k.onApplied, finishWrite)
	k.proposer.propose(stored.Certify, victim.ID,
		setBody(&k.env.buffers.proposed.certify, stored.CertifyBody{Certificate: victim.State.getCertificate()}))
	k.env.recorder.sink.Sync(decidedAt, finishWrite)
}

// adoptUnreportedVictim handles a victim that was handed over before its abort record was durable. The
// previous leader reports the deadlock once it is. If that leader or its disk has failed, the locks count as lost.
// An ended victim needs the reply too, because a lookup or a cancel ends it without its coordinator.
func (k *victimKeeper) adoptUnreportedVictim(victim *transaction) {
	victim.Share()
	k.env.context.Schedule(k.env.cluster.Timers.DiskStall, func() {
		if k.env.isCurrent && victim.State.phase == phaseCertifying {
			k.replier.failRequest(victim, model.OutcomeLockLost)
		}
	})
}

func (k *victimKeeper) releaseVictim(release deadlock.VictimRelease) {
	victim := k.txns.find(release.Victim)
	if !holdsLocks(victim) || victim.State.phase == phaseCommitting {
		return
	}
	if wait := k.txns.findWait(release.Survivor); wait != nil {
		victim.State.victim = &victimDetails{certificate: victim.State.getCertificate(), cycleClosedAt: release.ClosedAt}
		if k.env.cluster.Detector.SurvivorFirst {
			k.waits.promote(wait)
		}
	}
	if victim.State.hasProposedPrepare() { // A pipelined call prepares before its last wait.
		k.participant.abortPreparedVictim(victim)
		return
	}
	k.releaser.restrictor.revokeLazily(victim) // It cannot commit, but its claim could displace that of the next holder.
	k.releaser.releaseWhenUnpinned(victim, model.OutcomeDeadlock)
}

// holdsLocks accepts a nil txn.
func holdsLocks(txn *transaction) bool {
	return txn != nil && len(txn.Grants) > 0 && !txn.State.isReleased()
}
