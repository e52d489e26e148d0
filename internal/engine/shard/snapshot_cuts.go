package shard

import (
	"maps"
	"slices"
	"time"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/base/seededbug"
	"github.com/edgechase/edgechase/internal/engine/shard/stored"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

// maxReservationDelay is the longest wait for a wire.StepReserve.
const maxReservationDelay = 2 * time.Second

// snapshotCutter opens snapshots on a leader. See package snapshot for the protocol.
type snapshotCutter struct {
	env        *environment
	holds      *holdKeeper
	proposer   *proposer
	reclaims   *reclaimPeriod
	restores   *restoreKeeper
	views      *snapshotViews
	restrictor *restrictor
	sums       *sumProposer
	feed       *feedKeeper
	replica    *replica
	// flushTable grants the free locks. Otherwise a sequence of holds could starve their waiters.
	flushTable func()

	// cuts has each snapshot from the end of its hold until its stored.SealSnapshot command is applied.
	cuts []*snapshotCut
	// closers has the callers of each wire.StepClose, until its stored.CloseSnapshot command is applied.
	closers map[wire.SnapshotID][]caller
	// reservedUntil is the end of the last interval that a wire.StepReserve got.
	reservedUntil time.Duration
}

type snapshotCut struct {
	id     wire.SnapshotID
	caller caller
	hold   model.Timestamp
	// owners has the included transactions that may still propose writes, with their owners at the cut.
	owners map[*transaction]model.Owner
	// includedTxns has the table entries of stored.Cut.IncludedTxns, also after they have ended.
	includedTxns                 []*transaction
	expiry                       time.Duration
	isCutApplied, isSealProposed bool
	// preparedBytes is the size of the prepares of includedTxns, whose writes the view copies when they commit.
	preparedBytes int
	// feedStart is filled while the commands are applied. Its ScanIndex stays 0 for a snapshot without a cursor.
	feedStart wire.FeedStart
}

func (c *snapshotCutter) handleControl(from caller, request *wire.SnapshotControl) {
	switch hold := c.holds.findHold(request.Snapshot); request.Step {
	case wire.StepProbe, wire.StepHold, wire.StepHoldAndCut:
		if status := c.checkOpening(request.Step); status != wire.StatusOK {
			from.sendStatus(status)
			return
		}
		c.flushTable()
		c.holds.startHold(from, request)
	case wire.StepCut:
		if hold != nil && hold.number == request.Hold {
			c.cutSnapshot(from, hold)
		} else {
			from.sendStatus(wire.StatusRetry)
		}
	case wire.StepRenew:
		c.proposer.proposeLazily(stored.RenewSnapshot, request.Snapshot, nil)
		from.sendStatus(wire.StatusOK)
	case wire.StepClose:
		if hold != nil {
			c.holds.endHold(hold)
			from.sendStatus(wire.StatusOK)
		} else {
			c.startClose(from, request.Snapshot)
		}
	case wire.StepReserve:
		c.reserveInterval(from, request.Duration)
	}
}

func (c *snapshotCutter) checkOpening(step wire.SnapshotStep) wire.CallStatus {
	switch {
	case c.restores.isIncomplete():
		return wire.StatusRestoring
	case len(c.views.byID)+len(c.cuts) >= maxOpenSnapshots && !c.evictAbandoned():
		return wire.StatusOverloaded
	case c.reclaims.reservations != nil: // A cut would cost the holders that are still returning their locks.
		return wire.StatusRetry
	case !c.holds.canStart(step):
		return wire.StatusRetry
	default:
		return wire.StatusOK
	}
}

func (c *snapshotCutter) evictAbandoned() (isEvicted bool) {
	id, isFound := c.views.findAbandoned()
	if isFound {
		c.views.closeView(id) // The next opening must not count it, and choose it again.
		c.closeSnapshot(id)
	}
	return isFound
}

func (c *snapshotCutter) reserveInterval(from caller, duration time.Duration) {
	delay := max(c.reservedUntil-c.env.context.Now(), 1)
	if delay > maxReservationDelay {
		from.sendStatus(wire.StatusOverloaded)
		return
	}
	c.reservedUntil = c.env.context.Now() + delay + duration
	c.env.context.Schedule(delay, func() { from.sendStatus(wire.StatusOK) })
}

func (c *snapshotCutter) handleAnsweredHold(hold *snapshotHold) {
	if hold.request.Step == wire.StepHoldAndCut {
		hold.request.Snapshot.Sequence = uint64(hold.number)
		c.cutSnapshot(hold.caller, hold)
		return
	}
	hold.caller.sendReply(wire.CallReply{Hold: hold.number})
	if hold.isProbe() {
		c.holds.endHold(hold)
	}
}

// cutSnapshot proposes the cut before it ends hold. So every earlier write in the log
// belongs to the snapshot, and of the later ones exactly those of the hold's ordered transactions.
func (c *snapshotCutter) cutSnapshot(from caller, hold *snapshotHold) {
	defer c.holds.endHold(hold)
	exceedsMemory := len(hold.orderedTxns) > 0 && c.countUnsealedBytes() >= maxUnsealedBytes || hold.request.WithCursor && !c.feed.canProposeCut()
	if !c.holds.isIntact(hold) || exceedsMemory {
		from.sendStatus(wire.StatusRetry)
		return
	}
	if !seededbug.IsActive(seededbug.ReclaimAfterCut) {
		c.reclaims.refuseClaims() // A holder of the previous epoch may be ordered, and nobody was asked about it.
	}
	body := &stored.Cut{Timeout: hold.request.Timeout}
	c.excludeResumes(hold)
	// A cursor needs the index of a cut that no leader change can lose.
	canOpenAtOnce := hold.request.Step == wire.StepHoldAndCut && !hold.request.WithCursor
	if canOpenAtOnce && len(hold.orderedTxns)+len(hold.resumingTxns) == 0 && !c.hasUnappliedWrites(hold.request.Prefix) {
		c.openAtOnce(from, hold, body)
		return
	}
	cut := &snapshotCut{
		id: hold.request.Snapshot, caller: from, hold: hold.number, includedTxns: hold.orderedTxns,
		owners: map[*transaction]model.Owner{}, expiry: c.env.context.Now() + body.Timeout,
	}
	for _, txn := range hold.orderedTxns {
		cut.owners[txn] = txn.State.owner
		cut.preparedBytes += len(c.replica.state.prepared.Get(txn.ID))
		body.IncludedTxns = append(body.IncludedTxns, txn.ID)
	}
	if c.cuts = append(c.cuts, cut); hold.request.WithCursor {
		c.feed.proposeCut(cut.id, body)
	} else {
		c.proposer.propose(stored.CutSnapshot, cut.id, body)
	}
}

// maxUnsealedBytes bounds the copies of the snapshots that wait for the same prepares, as when the primary of those is down.
const maxUnsealedBytes = 64 << 20

func (c *snapshotCutter) countUnsealedBytes() (byteCount int) {
	for _, cut := range c.cuts {
		byteCount += cut.preparedBytes
	}
	return byteCount
}

// hasUnappliedWrites counts any sum, and a commit whose locks were released early, because their keys are not known here. It also counts
// a prepare that is not ordered: its decision could put rows into a checkpoint from which a replica then applies the cut.
func (c *snapshotCutter) hasUnappliedWrites(prefix string) bool {
	return len(c.sums.proposed) > 0 || slices.ContainsFunc(c.holds.txns.list, func(txn *transaction) bool {
		return txn.State.getStatus() == statusLive && txn.State.hasProposedWrites() && (len(txn.Grants) == 0 || holdsPrefixForWriting(txn, prefix))
	})
}

// openAtOnce saves the Raft round if no row of the snapshot can change before its cut is applied. The followers get their views later.
func (c *snapshotCutter) openAtOnce(from caller, hold *snapshotHold, body *stored.Cut) {
	id := hold.request.Snapshot
	c.views.openView(id, body)
	c.views.sealView(id)
	c.views.byID[id].isAheadOfLog = true
	c.proposer.proposeLazily(stored.CutSnapshot, id, body)
	c.proposer.proposeLazily(stored.SealSnapshot, id, nil)
	c.proposer.runWhenConfirmed(func() { from.sendReply(wire.CallReply{Hold: hold.number}) })
}

// sealCuts runs in each flush, and so after every end of a transaction.
func (c *snapshotCutter) sealCuts() {
	for _, cut := range slices.Backward(c.cuts) {
		// A coordinator does not tell a transaction that it has lost from one that has committed. If that is resumed,
		// it gets its order point only later.
		hasFailed := c.env.context.Now() > cut.expiry || !cut.isSealProposed && slices.ContainsFunc(cut.includedTxns, c.hasLaterEntry)
		maps.DeleteFunc(cut.owners, func(txn *transaction, owner model.Owner) bool {
			hasFailed = hasFailed || txn.State.owner != owner
			return txn.State.getStatus() != statusLive || txn.State.phase == phaseCommitting
		})
		if hasFailed {
			cut.caller.sendStatus(wire.StatusRetry)
			c.closeSnapshot(cut.id)
		} else if len(cut.owners) == 0 && !cut.isSealProposed {
			cut.isSealProposed = true
			c.proposer.propose(stored.SealSnapshot, cut.id, nil)
		}
	}
}

// hasLaterEntry reports whether the ID of txn has entered the table again, as when a resume repeats steps whose condition
// had failed. That run is ordered after the snapshot, but an unsealed view would add its writes, because it knows only IDs.
func (c *snapshotCutter) hasLaterEntry(txn *transaction) bool {
	current := c.holds.txns.find(txn.ID)
	return current != nil && current != txn
}

func (c *snapshotCutter) finishCommand(kind stored.Kind, id wire.SnapshotID) {
	if index := slices.IndexFunc(c.cuts, func(cut *snapshotCut) bool { return cut.id == id }); index >= 0 {
		switch cut, r := c.cuts[index], c.replica; kind {
		case stored.EnableFeed:
			cut.feedStart.ScanIndex = r.appliedIndex
		case stored.CutSnapshot:
			cut.isCutApplied, cut.feedStart.CutIndex, cut.feedStart.CutBound = true, r.appliedIndex, r.entryBound
		default:
			cut.feedStart.LossTerm, cut.feedStart.SealBound = r.state.generation.loss, r.entryBound
			cut.caller.sendReply(wire.CallReply{Hold: cut.hold, FeedStart: cut.feedStart})
			c.cuts = slices.Delete(c.cuts, index, index+1)
		}
	}
	if kind == stored.CutSnapshot && len(c.holds.deferred) > 0 {
		c.env.context.Schedule(1, c.holds.resumeDelivery) // The rest of this entry must be applied first.
	}
}

// startClose replies only after the command is applied, so that from repeats a close that a leader change has lost.
func (c *snapshotCutter) startClose(from caller, id wire.SnapshotID) {
	if c.closers == nil {
		c.closers = map[wire.SnapshotID][]caller{}
	}
	c.closers[id] = append(c.closers[id], from)
	c.closeSnapshot(id)
}

func (c *snapshotCutter) finishClose(id wire.SnapshotID) {
	for _, closer := range c.closers[id] {
		closer.sendStatus(wire.StatusOK)
	}
	delete(c.closers, id)
}

func (c *snapshotCutter) closeSnapshot(id wire.SnapshotID) {
	c.cuts = slices.DeleteFunc(c.cuts, func(cut *snapshotCut) bool { return cut.id == id })
	c.proposer.propose(stored.CloseSnapshot, id, nil)
}
