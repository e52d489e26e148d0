package shard

import (
	"slices"
	"time"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/base/seededbug"
	"github.com/edgechase/edgechase/internal/base/timers"
	"github.com/edgechase/edgechase/internal/engine/shard/stored"
)

const (
	// feedInterval is the period of heartbeats and of promise queries. The resolved timestamp lags by up to twice that.
	feedInterval = 500 * time.Millisecond
	// feedReaderTimeout is how long heartbeats and promise queries continue after the last read.
	feedReaderTimeout = 5 * time.Second
	// Without reads, the leader logs the remaining time once per feedCountdownInterval, so that leader changes do not restart it.
	feedCountdownInterval = time.Minute
	// A reader scans the log from its oldest open prepare. The prepares are restated once that distance exceeds both minRestatementDistance
	// and restatementFactor times their size, and at the latest at 1/retainedWindowDivisor of the retained bytes.
	minRestatementDistance = 1 << 20
	restatementFactor      = 16
	retainedWindowDivisor  = 4
)

// feedKeeper writes the commands from which a reader of the log computes changes and resolved timestamps. See journal/change-feed.md.
// It does nothing unless the shard's feed is enabled.
type feedKeeper struct {
	env      *environment
	state    *replicatedState
	proposer *proposer
	votes    *readVoter
	// canPropose is false during a handover, and without a lease.
	canPropose func() bool

	timer *timers.Timer
	// proposedRemaining is that of the last proposed stored.EnableFeed. The feed ends at expiry, unless a read postpones that.
	proposedRemaining      time.Duration
	expiry, readerDeadline time.Duration
	// prepareOffsets has the prepares that the last tick found open. Each was last stated before that proposer.getNextOffset.
	prepareOffsets map[model.TxnID]int
	// restatementEnd is the proposer.getNextOffset after the last restatement of over minRestatementDistance bytes.
	restatementEnd int
}

// isFeedEnabled depends only on the applied log.
func (s *replicatedState) isFeedEnabled() bool { return s.feed.Remaining > 0 }

// noteFeedReader renews the feed and keeps its resolved timestamp advancing, if this replica leads.
func (r *replica) noteFeedReader() {
	if r.hasLeasedTable() {
		k, retention := r.table.feed, r.cluster.Limits.ChangeRetention
		k.readerDeadline, k.expiry = r.context.Now()+feedReaderTimeout, r.context.Now()+retention
		if k.proposedRemaining != retention {
			k.proposeRemaining(model.TxnID{}, retention)
		}
	}
}

// start continues the feed of an earlier table. The age of its prepares is unknown, so the first tick restates them.
func (k *feedKeeper) start() {
	if k.proposedRemaining = k.state.feed.Remaining; k.state.isFeedEnabled() {
		k.expiry = k.env.context.Now() + min(k.proposedRemaining, k.env.cluster.Limits.ChangeRetention)
		k.prepareOffsets = map[model.TxnID]int{}
		for txn := range k.state.prepared.Keys {
			k.prepareOffsets[txn] = -int(k.env.cluster.GetMinChangeLogBytes())
		}
		k.scheduleTick()
	}
}

// proposeRemaining gives the command the ID of snapshot, if it begins a cut.
func (k *feedKeeper) proposeRemaining(snapshot model.TxnID, remaining time.Duration) {
	k.proposedRemaining, k.expiry = remaining, k.env.context.Now()+remaining
	k.proposer.propose(stored.EnableFeed, snapshot, &stored.FeedBody{Remaining: remaining})
	k.scheduleTick()
}

// proposeCut gives the commands of a cut entries of their own, as package stored describes. It does not restate
// the prepares that cut includes, which end before its seal. While their primary is down, each attempt to open would log them again.
func (k *feedKeeper) proposeCut(snapshot model.TxnID, cut *stored.Cut) {
	k.proposer.proposeBatch()
	prepares := k.collectPrepares()
	if seededbug.IsActive(seededbug.RestateAppliedPrepares) {
		clear(prepares.changes)
	}
	for _, txn := range cut.IncludedTxns {
		prepares.changes[txn] = nil
	}
	k.proposeRemaining(snapshot, k.env.cluster.Limits.ChangeRetention)
	if !seededbug.IsActive(seededbug.NoRestatement) {
		k.restatePrepares(prepares, prepares.listTxns())
	}
	k.proposer.propose(stored.CutSnapshot, snapshot, cut)
	k.proposer.proposeBatch()
}

// collectPrepares returns a result that stays valid while only the commands of this type are proposed.
func (k *feedKeeper) collectPrepares() proposedPrepares {
	return collectProposedPrepares(k.state.prepared, append(slices.Clip(k.proposer.unappliedEntries), slices.Clone(k.proposer.batch)))
}

func (k *feedKeeper) restatePrepares(prepares proposedPrepares, txns []model.TxnID) {
	startOffset := k.proposer.getNextOffset()
	for _, txn := range txns {
		k.proposer.proposeLazily(stored.RestatePrepare, txn, k.env.buffers.decodePreparePrefix(prepares.findBody(txn)))
	}
	if endOffset := k.proposer.getNextOffset(); endOffset-startOffset > minRestatementDistance {
		k.restatementEnd = endOffset
	}
}

// canProposeCut is false until a large restatement has been applied. Restatements take no credit, so nothing else bounds their memory.
func (k *feedKeeper) canProposeCut() bool { return k.proposer.appliedBytes >= k.restatementEnd }

func (k *feedKeeper) scheduleTick() {
	if !k.timer.IsPending() {
		// The ticks of all tables of an event loop coincide, so that their heartbeats share packets and syncs.
		k.timer = k.env.context.Schedule(feedInterval-k.env.context.Now()%feedInterval, k.runTick)
	}
}

func (k *feedKeeper) runTick() {
	if !k.env.isCurrent || k.proposedRemaining == 0 {
		k.prepareOffsets = nil
		return
	}
	if k.scheduleTick(); !k.canPropose() {
		return
	}
	if remaining := max(k.expiry-k.env.context.Now(), 0); remaining == 0 || k.proposedRemaining-remaining >= feedCountdownInterval {
		k.proposeRemaining(model.TxnID{}, remaining)
	}
	prepares := k.collectPrepares()
	oldTxns := k.trackPrepares(prepares)
	k.restateDistantPrepares(prepares, oldTxns)
	if k.env.context.Now() >= k.readerDeadline {
		return
	}
	if !seededbug.IsActive(seededbug.NoPromise) {
		k.sendPromiseQueries(prepares, oldTxns)
	}
	if k.isLogIdle() && !seededbug.IsActive(seededbug.NoFeedHeartbeat) {
		k.proposer.propose(stored.AdvanceClock, model.TxnID{Sequence: uint64(k.env.context.NextTimestamp())}, nil)
	}
}

// isLogIdle reports whether the applied clock bound is old, and no later one is proposed.
func (k *feedKeeper) isLogIdle() bool {
	return len(k.proposer.unappliedEntries) == 0 && k.env.context.Now()-k.proposer.progressTime > feedInterval/2
}

// trackPrepares returns the sorted IDs of the prepares that were already open at the previous tick.
func (k *feedKeeper) trackPrepares(prepares proposedPrepares) (oldTxns []model.TxnID) {
	offsets := map[model.TxnID]int{}
	for _, txn := range prepares.listTxns() {
		offset, isOld := k.prepareOffsets[txn]
		if isOld {
			oldTxns = append(oldTxns, txn)
		} else {
			offset = k.proposer.getNextOffset()
		}
		offsets[txn] = offset
	}
	k.prepareOffsets = offsets
	return oldTxns
}

func (k *feedKeeper) restateDistantPrepares(prepares proposedPrepares, txns []model.TxnID) {
	distance, byteCount := 0, 0
	for _, txn := range txns {
		distance, byteCount = max(distance, k.proposer.getNextOffset()-k.prepareOffsets[txn]), byteCount+len(prepares.findBody(txn))
	}
	if distance > min(max(minRestatementDistance, restatementFactor*byteCount), int(k.env.cluster.GetMinChangeLogBytes())/retainedWindowDivisor) {
		k.restatePrepares(prepares, txns)
		for _, txn := range txns {
			k.prepareOffsets[txn] = k.proposer.getNextOffset()
		}
	}
}
