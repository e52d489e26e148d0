package shard

import (
	"time"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/shard/stored"
)

// newTable returns a table for the current term of r, which has only the locks of content.
func newTable(r *replica, openIndex uint64, content restoredLocks) *table {
	set, epoch, locks, txns := r.set, content.image.Epoch, content.locks, content.txns
	env := &environment{
		shard: r.id, context: r.context, cluster: r.cluster, router: set.options.Router,
		stats: &set.stats, waitHistory: &set.waitHistory, buffers: r.buffers, recorder: r.recorder, markDirty: r.markDirty, isCurrent: true,
	}
	t := &table{replica: r, env: env, epoch: epoch, openTerm: r.term, openIndex: openIndex, locks: locks, txns: txns}
	locks.Pool, txns.pool = &r.buffers.lockPool, &r.buffers.lockPool
	t.detector = newDetector(t, set.scheduler)
	t.proposer = &proposer{env: env, group: r.group}
	t.lease = &leaseExtender{env: env, group: r.group, state: &r.state, proposer: t.proposer, proposed: r.state.leaseExtension}
	t.lease.reportExtension()
	t.restrictor = &restrictor{set: &r.state.restrictions, proposer: t.proposer}
	reclaims := &reclaimPeriod{env: env, locks: locks, accounts: content.accounts, held: &txns.held}
	t.commits = newCommitSequence(&r.state)
	t.votes = &readVoter{env: env, epoch: epoch, state: &r.state, commits: t.commits, proposer: t.proposer, generations: map[model.TxnID]uint8{}}
	t.stager = &commitStager{env: env, txns: txns}
	tokens := &tokenLogger{epoch: epoch, ended: &r.state.endedTokens, proposer: t.proposer}
	early := &earlyReleaser{env: env, locks: locks, detector: t.detector, proposer: t.proposer, commits: t.commits, stager: t.stager, tokens: tokens, lease: t.lease}
	t.replier = &lockReplier{
		env: env, group: r.group, rows: r.rows, links: set.options.Links, commits: t.commits, stager: t.stager,
		conflicts: map[model.TxnID]*stored.Conflict{},
	}
	t.replier.runDelegation = t.runDelegation
	t.increments = &incrementKeeper{env: env, locks: locks, accounts: content.accounts, replier: t.replier}
	locks.PlanTurn = t.increments.planTurn
	t.sums = &sumProposer{increments: t.increments, deliverDeferred: r.deliverDeferred}
	t.replier.increments, t.replier.sums, early.sums = t.increments, t.sums, t.sums
	t.waits = &waitManager{env: env, locks: locks, txns: txns, detector: t.detector, replier: t.replier, reclaims: reclaims}
	t.prefixes = &prefixLocker{env: env, locks: locks, txns: txns, waits: t.waits}
	t.selector = &rowSelector{env: env, locks: locks, prefixes: t.prefixes, replier: t.replier, reclaims: reclaims}
	reclaims.prefixes, t.replier.selector = t.prefixes, t.selector
	queue := &commitQueue{table: t}
	t.restores = &restoreKeeper{txns: txns, state: &r.state, rows: r.rows, proposer: t.proposer, reclaims: reclaims, queue: queue}
	t.acquirer = &lockAcquirer{
		env: env, locks: locks, txns: txns, waits: t.waits, replier: t.replier, cpu: &set.cpu, isFull: t.isFull,
		reclaims: reclaims, restrictions: &r.state.restrictions, restores: t.restores, early: early, prefixes: t.prefixes,
	}
	t.noWait = &noWaitChecker{
		env: env, locks: locks, replier: t.replier, prefixes: t.prefixes, grantFreeKeys: t.acquirer.retryKeys, isServing: r.isServing,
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
	t.acquirer.victims, t.increments.victims, t.participant.sums = t.victims, t.victims, t.sums
	t.acquirer.hasAborted = func(id model.TxnID) bool {
		return t.victims.unreported.Get(id) || r.state.restrictions.byTxn.Get(id).abortedAt != 0
	}
	t.sweeper = &livenessSweeper{
		env: env, txns: txns, releaser: t.releaser, participant: t.participant, coordinators: set.coordinators, awaitedResumes: map[model.TxnID]time.Duration{},
	}
	t.auditor = &txnAuditor{env: env, txns: txns, releaser: t.releaser, participant: t.participant, abortRequestTimes: map[uint32]time.Duration{}}
	t.primary.requestAbort, txns.held.markDirty = t.auditor.requestAbort, r.markDirty
	t.intents = &intentKeeper{
		env: env, state: &r.state, restrictor: t.restrictor, group: r.group,
		pending: map[model.TxnID]*pendingIntent{},
	}
	t.claims = &claimKeeper{
		env: env, txns: txns, detector: t.detector, waits: t.waits, period: reclaims, restrictor: t.restrictor, sendReply: r.sendClaimReply,
		votes: t.votes, releaser: t.releaser, refusals: &r.state.refusals, findCommit: r.findCommit, digests: &r.state.callDigests, tokens: tokens,
		auditor: t.auditor, sweeper: t.sweeper, loadForRequest: r.loadForRequest, increments: t.increments,
	}
	t.feed = &feedKeeper{env: env, state: &r.state, proposer: t.proposer, votes: t.votes, canPropose: r.hasLeasedTable}
	t.snapshots = &snapshotCutter{
		env: env, proposer: t.proposer, reclaims: reclaims, restores: t.restores, views: &r.views, flushTable: t.flush, restrictor: t.restrictor,
		sums: t.sums, feed: t.feed, replica: r,
	}
	t.snapshots.holds = &holdKeeper{env: env, txns: txns, onAnswered: t.snapshots.handleAnsweredHold, deliverDeferred: r.deliverDeferred}
	t.claims.holds = t.snapshots.holds
	return t
}
