package shard

import (
	"fmt"
	"time"

	"github.com/edgechase/edgechase/deadlock"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/base/timers"
	"github.com/edgechase/edgechase/internal/engine/shard/stored"
	"github.com/edgechase/edgechase/internal/engine/wire"
	"github.com/edgechase/edgechase/internal/storage/eventlog"
)

// leasePollInterval is how often a table with grantable waiters checks for a renewed lease.
const leasePollInterval = 10 * time.Millisecond

// table is a leader's volatile state, from one stored.Open command to a handover or the end of the term.
// It passes messages and applied commands to its components.
type table struct {
	replica   *replica
	env       *environment
	epoch     uint64
	openTerm  uint64
	openIndex uint64
	// restoredAt is the Timestamp of the last record that restated the content with which the table opened.
	restoredAt model.Timestamp
	leaseTimer *timers.Timer
	handover   handoverProgress

	locks    *lockTable
	txns     *txnRegistry
	detector *deadlock.Detector

	proposer    *proposer
	lease       *leaseExtender
	commits     *commitSequence
	stager      *commitStager
	votes       *readVoter
	replier     *lockReplier
	waits       *waitManager
	acquirer    *lockAcquirer
	noWait      *noWaitChecker
	releaser    *lockReleaser
	primary     *commitPrimary
	participant *commitParticipant
	victims     *victimKeeper
	sweeper     *livenessSweeper
	restrictor  *restrictor
	claims      *claimKeeper
	intents     *intentKeeper
	restores    *restoreKeeper
	snapshots   *snapshotCutter
}

// newTable returns a table for the current term of r, which has only the locks of content.
func newTable(r *replica, openIndex uint64, content restoredLocks) *table {
	set, epoch, locks, txns := r.set, content.image.Epoch, content.locks, content.txns
	env := &environment{
		shard: r.id, context: r.context, cluster: r.cluster, router: set.options.Router,
		stats: &set.stats, buffers: r.buffers, recorder: r.recorder, markDirty: r.markDirty, isCurrent: true,
	}
	t := &table{replica: r, env: env, epoch: epoch, openTerm: r.term, openIndex: openIndex, locks: locks, txns: txns}
	t.detector = newDetector(t, set.scheduler)
	t.proposer = &proposer{env: env, group: r.group}
	t.lease = &leaseExtender{env: env, group: r.group, state: &r.state, proposer: t.proposer, proposed: r.state.leaseExtension}
	t.restrictor = &restrictor{set: &r.state.restrictions, proposer: t.proposer}
	reclaims := &reclaimPeriod{env: env, locks: locks}
	t.commits = newCommitSequence(&r.state)
	t.votes = &readVoter{env: env, epoch: epoch, state: &r.state, commits: t.commits, proposer: t.proposer, generations: map[model.TxnID]uint8{}}
	t.stager = &commitStager{env: env, txns: txns}
	tokens := &tokenLogger{epoch: epoch, ended: &r.state.endedTokens, proposer: t.proposer}
	early := &earlyReleaser{env: env, locks: locks, detector: t.detector, proposer: t.proposer, commits: t.commits, stager: t.stager, tokens: tokens}
	t.replier = &lockReplier{
		env: env, group: r.group, rows: r.rows, links: set.options.Links, commits: t.commits, stager: t.stager,
		conflicts: map[model.TxnID]*stored.Conflict{},
	}
	t.waits = &waitManager{env: env, locks: locks, txns: txns, detector: t.detector, replier: t.replier, reclaims: reclaims}
	queue := &commitQueue{table: t}
	t.restores = &restoreKeeper{txns: txns, state: &r.state, rows: r.rows, proposer: t.proposer, reclaims: reclaims, queue: queue}
	t.acquirer = &lockAcquirer{
		env: env, locks: locks, txns: txns, waits: t.waits, replier: t.replier, cpu: &set.cpu, isFull: t.isFull,
		reclaims: reclaims, restrictions: &r.state.restrictions, restores: t.restores, early: early,
	}
	t.noWait = &noWaitChecker{
		env: env, locks: locks, replier: t.replier, grantFreeKeys: t.acquirer.grantFreeKeys, isServing: r.isServing,
		byTxn: map[model.TxnID]*deferredRequest{},
	}
	t.acquirer.noWait = t.noWait
	t.releaser = &lockReleaser{
		env: env, locks: locks, txns: txns, detector: t.detector, waits: t.waits, largeReleases: &set.largeReleases,
		restrictor: t.restrictor, stager: t.stager, tokens: tokens,
	}
	t.primary = &commitPrimary{
		env: env, txns: txns, state: &r.state, proposer: t.proposer, releaser: t.releaser, findCommit: r.findCommit,
		early: early, reclaims: reclaims,
	}
	t.participant = &commitParticipant{
		env: env, locks: locks, txns: txns, state: &r.state, rows: r.rows, proposer: t.proposer, releaser: t.releaser,
		votes: t.votes, stager: t.stager, primary: t.primary, queue: queue, unappliedAborts: map[model.TxnID]model.Outcome{},
	}
	t.victims = &victimKeeper{
		env: env, txns: txns, waits: t.waits, replier: t.replier, proposer: t.proposer, releaser: t.releaser,
		participant: t.participant,
	}
	t.acquirer.hasAborted = func(id model.TxnID) bool {
		return t.victims.unreported.Get(id) || r.state.restrictions.byTxn.Get(id).abortedAt != 0
	}
	t.sweeper = &livenessSweeper{
		env: env, txns: txns, releaser: t.releaser, primary: t.primary, participant: t.participant, isServing: r.isServing,
		abortRequestTimes: map[uint32]time.Duration{},
	}
	t.primary.requestAbort = t.sweeper.requestAbort
	t.intents = &intentKeeper{
		env: env, state: &r.state, restrictor: t.restrictor, group: r.group,
		pending: map[model.TxnID]*pendingIntent{},
	}
	t.claims = &claimKeeper{
		env: env, txns: txns, detector: t.detector, waits: t.waits, period: reclaims, restrictor: t.restrictor, sendReply: r.sendClaimReply,
		votes: t.votes, releaser: t.releaser, refusals: &r.state.refusals, findCommit: r.findCommit, digests: &r.state.callDigests, tokens: tokens,
	}
	t.snapshots = &snapshotCutter{
		env: env, proposer: t.proposer, reclaims: reclaims, restores: t.restores, views: &r.views, flushTable: t.flush, restrictor: t.restrictor,
	}
	t.snapshots.holds = &holdKeeper{env: env, txns: txns, onAnswered: t.snapshots.handleAnsweredHold, deliverDeferred: r.deliverDeferred}
	t.claims.holds = t.snapshots.holds
	return t
}

// isFull reports whether the shard lacks the memory for a transaction that holds no lock.
func (t *table) isFull() bool {
	const maxLockedRows = 1 << 20
	return t.locks.GetLockCount() > maxLockedRows
}

func (t *table) deliver(from model.NodeID, envelope wire.Envelope) error {
	if t.tryDeferBehindBlockedClaim(deferredMessage{from, envelope}) {
		return nil
	}
	c, payload := &t.env.buffers.codec, envelope.Payload
	switch envelope.Kind {
	case wire.KindLockRequest:
		return wire.Handle(c, payload, &t.env.buffers.lockRequest, func(request *wire.LockRequest) {
			if request.Epoch != t.epoch {
				t.replica.set.redirect(from, envelope)
			} else if message := (deferredMessage{from, envelope}); !t.deferIfAbsent(request.Wait.Txn, message) && t.admitRepeatedCall(request, message) {
				t.acquirer.handleRequest(request)
			}
		})
	case wire.KindCommitRequest:
		return wire.Handle(c, payload, &t.env.buffers.commitRequest, func(request *wire.CommitRequest) {
			r, message := t.replica, deferredMessage{from, envelope}
			if !r.deferBehindClaim(request.Txn, message) && !t.deferIfAbsent(request.Txn, message) &&
				!r.deferUntilLoaded(&r.state.refusals.txns, request.Txn, message) {
				t.participant.handleCommitRequest(request, message)
			}
		})
	case wire.KindWithdrawal:
		return wire.Handle(c, payload, new(wire.Withdrawal), t.waits.handleWithdrawal)
	case wire.KindRelease:
		return wire.Handle(c, payload, &t.env.buffers.release, t.participant.handleRelease)
	case wire.KindLivenessPong:
		return wire.Handle(c, payload, new(wire.LivenessPong), t.sweeper.handlePong)
	case wire.KindAbandonNotice:
		return wire.Handle(c, payload, new(wire.AbandonNotice), t.sweeper.handleAbandonNotice)
	case wire.KindLivenessReply:
		return wire.Handle(c, payload, new(wire.LivenessReply), t.sweeper.handleReply)
	case wire.KindExpediteRequest:
		return wire.Handle(c, payload, new(wire.ExpediteRequest), t.waits.handleExpediteRequest)
	case wire.KindBlockerReply:
		return wire.Handle(c, payload, new(wire.BlockerReply), t.noWait.handleReply)
	case wire.KindRevocationRequest:
		return wire.Handle(c, payload, new(wire.RevocationRequest), t.claims.handleRevocationRequest)
	case wire.KindIntentAck:
		return wire.Handle(c, payload, new(wire.IntentAck), t.intents.handleAck)
	case wire.KindDecision:
		return wire.Handle(c, payload, new(wire.Decision), t.participant.handleDecision)
	case wire.KindDecisionAck:
		return wire.Handle(c, payload, new(wire.DecisionAck), t.primary.handleDecisionAck)
	case wire.KindDecisionQuery:
		return wire.Handle(c, payload, new(wire.DecisionQuery), t.primary.handleDecisionQuery)
	case wire.KindOutcomeQuery:
		return wire.Handle(c, payload, new(wire.OutcomeQuery), func(query *wire.OutcomeQuery) {
			t.primary.handleOutcomeQuery(*query, from, wire.Route(envelope.SourceLoop))
		})
	case wire.KindSnapshotControl:
		return wire.Handle(c, payload, new(wire.SnapshotControl), func(request *wire.SnapshotControl) {
			t.snapshots.handleControl(makeCaller(t.env.context, from, envelope, request.Call), request)
		})
	case wire.KindCommitHoldReply:
		return wire.Handle(c, payload, new(wire.CommitHoldReply), t.snapshots.holds.handleReply)
	case wire.KindRestoreRequest:
		return wire.Handle(c, payload, new(wire.RestoreRequest), func(request *wire.RestoreRequest) {
			t.restores.handleRequest(makeCaller(t.env.context, from, envelope, request.Call), request, deferredMessage{from, envelope})
		})
	case wire.KindShardDetection:
		return wire.Handle(c, payload, new(wire.ShardDetection), func(detection *wire.ShardDetection) {
			t.detector.HandleMessage(detection.Message)
			t.waits.handleProbe(detection.GetTxn())
		})
	default:
		return fmt.Errorf("unknown message kind %d", envelope.Kind)
	}
}

// finishCommand continues the work that waited for a command to be applied.
func (t *table) finishCommand(kind stored.Kind, txn model.TxnID) {
	switch kind {
	case stored.Commit:
		t.primary.finishCommit(txn)
	case stored.Prepare:
		t.participant.finishPrepare(txn)
	case stored.CommitPrepared:
		t.participant.finishCommitPrepared(txn)
	case stored.Fence, stored.Certify:
		t.victims.finishCommand()
	case stored.SetLeaseExtension:
		t.lease.finishCommand()
	case stored.SetWitnesses:
		t.intents.proposed = nil
	case stored.AbortPrepared:
		t.participant.finishAbortPrepared(txn)
	case stored.Revoke, stored.SetOwner, stored.Cancel, stored.Refuse, stored.RefuseEarlierOwners:
		t.restrictor.finishCommand()
	case stored.CutSnapshot, stored.SealSnapshot:
		t.snapshots.finishCommand(kind, txn)
	case stored.Restore:
		t.restores.finishCommand()
	default:
	}
}

// flush grants the locks that have become free and proposes buffered commands.
func (t *table) flush() {
	t.continueStagedCommits()
	if len(t.claims.blocked.txns) > 0 && t.snapshots.holds.blockingHold == nil && t.replica.isServing() {
		t.retryBlockedClaims()
	}
	switch {
	case !t.locks.HasGrantableWaiters() && !t.noWait.hasRequests() && len(t.claims.blocked.txns) == 0:
	case t.snapshots.holds.blockingHold != nil:
	case t.replica.isServing():
		t.waits.grantWaiters()
		t.noWait.retryRequests()
	case !t.leaseTimer.IsPending():
		t.leaseTimer = t.env.context.Schedule(leasePollInterval, t.env.markDirty)
	}
	t.snapshots.sealCuts()
	if t.handover.isDetectorClosed {
		t.continueHandover()
	} else if !t.isBatchingCommits() {
		t.proposer.flush()
	}
}

// isBatchingCommits delays the next entry of a hot row until an earlier one is applied. The row passes on once per
// flush, and an entry for each commit would cost more than the commit itself. See journal/early-release.md.
func (t *table) isBatchingCommits() bool {
	const maxUnappliedEntries = 4
	return len(t.proposer.unappliedEntries) >= maxUnappliedEntries && !t.commits.isApplied(t.commits.lastReleased)
}

// close records the end of the table, with the cause in record. Coordinators repeat its waits to the next one.
func (t *table) close(record eventlog.Record) {
	record.Type, record.Term, record.Epoch, record.Voters = eventlog.TableClose, t.openTerm, t.epoch, t.replica.group.GetReplicaNodes()
	t.env.recorder.append(record)
	for _, txn := range t.txns.list {
		if txn.Wait != nil {
			txn.State.waiting.timer.Stop()
		}
	}
}
