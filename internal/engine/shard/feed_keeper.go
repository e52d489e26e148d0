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
	// A renewal lasts 1/feedRenewalDivisor longer than the retention, so that only few reads need one.
	feedRenewalDivisor = 16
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
	// proposedExpiry is replicatedState.feedExpiry at the end of the proposed log.
	proposedExpiry model.Timestamp
	readerDeadline time.Duration
	// prepareOffsets has the prepares that the last tick found open. Each was last stated before that proposer.getNextOffset.
	prepareOffsets map[model.TxnID]int
}

// isFeedEnabled depends only on the applied log.
func (s *replicatedState) isFeedEnabled() bool { return s.clockBound < s.feedExpiry }

// noteFeedReader renews the feed and keeps its resolved timestamp advancing, if this replica leads.
func (r *replica) noteFeedReader() {
	if r.hasLeasedTable() {
		k := r.table.feed
		k.readerDeadline = r.context.Now() + feedReaderTimeout
		if k.proposedExpiry < r.context.NextTimestamp()+model.Timestamp(r.cluster.Limits.ChangeRetention) {
			k.proposeRenewal(model.TxnID{})
		}
	}
}

// start continues the feed of an earlier table. The age of its prepares is unknown, so the first tick restates them.
func (k *feedKeeper) start() {
	if k.proposedExpiry = k.state.feedExpiry; k.state.isFeedEnabled() {
		k.prepareOffsets = map[model.TxnID]int{}
		for txn := range k.state.prepared.Keys {
			k.prepareOffsets[txn] = -int(k.env.cluster.GetMinChangeLogBytes())
		}
		k.scheduleTick()
	}
}

func (k *feedKeeper) proposeRenewal(snapshot model.TxnID) {
	retention := k.env.cluster.Limits.ChangeRetention
	k.proposedExpiry = k.env.context.NextTimestamp() + model.Timestamp(retention+retention/feedRenewalDivisor)
	k.proposer.propose(stored.EnableFeed, snapshot, &stored.TimestampBody{Timestamp: k.proposedExpiry})
	k.scheduleTick()
}

// proposeCut gives the commands of a cut entries of their own, as package stored describes.
func (k *feedKeeper) proposeCut(snapshot model.TxnID, cut *stored.Cut) {
	k.proposer.proposeBatch()
	prepares := k.collectPrepares()
	if seededbug.IsActive(seededbug.RestateAppliedPrepares) {
		clear(prepares.changes)
	}
	k.proposeRenewal(snapshot)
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
	for _, txn := range txns {
		k.proposer.proposeLazily(stored.RestatePrepare, txn, k.env.buffers.decodePreparePrefix(prepares.findBody(txn)))
	}
}

func (k *feedKeeper) scheduleTick() {
	if !k.timer.IsPending() {
		// The ticks of all tables of an event loop coincide, so that their heartbeats share packets and syncs.
		k.timer = k.env.context.Schedule(feedInterval-k.env.context.Now()%feedInterval, k.runTick)
	}
}

func (k *feedKeeper) runTick() {
	if !k.env.isCurrent || k.state.clockBound >= k.proposedExpiry {
		k.prepareOffsets = nil
		return
	}
	if k.scheduleTick(); !k.canPropose() {
		return
	}
	prepares := k.collectPrepares()
	oldTxns := k.trackPrepares(prepares)
	k.restateDistantPrepares(prepares, oldTxns)
	hasReader := k.env.context.Now() < k.readerDeadline
	if hasReader && !seededbug.IsActive(seededbug.NoPromise) {
		k.sendPromiseQueries(prepares, oldTxns)
	}
	// Only an entry can show the expiry to the followers.
	now := k.env.context.NextTimestamp()
	if (hasReader || now >= k.proposedExpiry) && k.isLogIdle() && !seededbug.IsActive(seededbug.NoFeedHeartbeat) {
		k.proposer.propose(stored.AdvanceClock, model.TxnID{Sequence: uint64(now)}, nil)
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
