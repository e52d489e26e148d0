package shard

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/shard/stored"
	"github.com/edgechase/edgechase/internal/storage/eventlog"
)

const (
	// maxHandoverBytes is the largest lock table that is moved, unless its leader must leave the node. A larger one stays until it shrinks.
	maxHandoverBytes   = 8 << 20
	minGrantImageBytes = 12
	// A leader that must leave moves twice that at once. The shard serves no call while a larger image
	// is on its way, which can take seconds. So it first waits maxShrinkWait, most of the default drain timeout.
	maxRequiredHandoverBytes = 2 * maxHandoverBytes
	maxShrinkWait            = 100 * time.Second
	// maxHandoverPartBytes bounds each Raft entry of a compressed image.
	maxHandoverPartBytes = 4 << 20
	// An image is encoded outside the event loop from minBackgroundImageBytes, and decoded there from minBackgroundFrameBytes after its compression.
	minBackgroundImageBytes, minBackgroundFrameBytes = 2 << 20, 256 << 10
	// transferTimeout is how long a leader that has given up its table waits before it reopens it.
	transferTimeout = time.Second
)

// handoverProgress is the state of a table's planned move.
type handoverProgress struct {
	// isDetectorClosed is set once the move has begun and no pin remains.
	isDetectorClosed bool
	isAvoided        bool // as of the last BeginHandover
	// shrinkDeadline, unless it is 0, is when a leader that must leave moves the table whatever its size.
	shrinkDeadline time.Duration
}

// BeginHandover implements replication.StateMachine. Messages are redirected from now on, and their
// senders repeat them when the table has reopened.
func (r *replica) BeginHandover(target model.NodeID, isAvoided bool) {
	t := r.table
	if t != nil {
		t.handover.isAvoided = isAvoided
		r.markDirty()
	}
	// The lease of a slow node may have lapsed. Its image needs none, because it counts only if it commits.
	if !r.hasLeasedTable() && (!isAvoided || t == nil || r.handoverTarget != 0) {
		return
	}
	if sizeBytes := t.measureImage(); sizeBytes > t.getMaxImageBytes() && !t.hasWaitedForShrinking() {
		r.context.Logger.Warn("leader move waits for the lock table to shrink",
			"shard", r.id, "bytes", sizeBytes, "max_bytes", t.getMaxImageBytes())
		return
	}
	if t.stager.getEntryCount() > 0 {
		t.stager.startHandover = func() { r.BeginHandover(target, isAvoided) }
		return
	}
	if r.handoverTarget = target; isAvoided {
		r.departure = &departure{}
	}
	t.detector.Close(func() {
		t.handover.isDetectorClosed = true
		r.markDirty()
	})
}

func (t *table) getMaxImageBytes() int {
	if t.replica.group.MustLeaveNode() {
		return maxRequiredHandoverBytes
	}
	return maxHandoverBytes
}

// hasWaitedForShrinking starts the wait of a leader that must leave its node, and reports whether that has ended.
func (t *table) hasWaitedForShrinking() bool {
	if !t.replica.group.MustLeaveNode() {
		t.handover.shrinkDeadline = 0
		return false
	}
	t.handover.shrinkDeadline = cmp.Or(t.handover.shrinkDeadline, t.env.context.Now()+maxShrinkWait)
	return t.env.context.Now() >= t.handover.shrinkDeadline
}

// measureImage returns the encoded size of the table in bytes, or a lower bound that exceeds getMaxImageBytes.
// Encoding an oversized table at each attempt could stall the loop until the leader loses its lease.
func (t *table) measureImage() (sizeBytes int) {
	maxBytes := t.getMaxImageBytes()
	if sizeBytes = t.measureGrants(maxBytes); sizeBytes > maxBytes {
		return sizeBytes
	}
	return len(t.makeImage().Encode())
}

// measureGrants returns a lower bound on the size of the image. It stops counting beyond maxBytes.
func (t *table) measureGrants(maxBytes int) (sizeBytes int) {
	if minBytes := t.locks.GetLockCount() * minGrantImageBytes; minBytes > maxBytes {
		return minBytes
	}
	for _, txn := range t.txns.shareAll() {
		for _, grant := range txn.Grants {
			if sizeBytes += max(minGrantImageBytes, len(grant.GetKey())); sizeBytes > maxBytes {
				return sizeBytes
			}
		}
	}
	return sizeBytes
}

// continueHandover proposes the table's image once nothing else is in progress. It depends
// on the local disk only through the abort records of unreported deadlocks.
func (t *table) continueHandover() {
	t.proposer.expediteUnappliedEntries()
	isWaitingForDisk := t.victims.unreported.Len() > 0 && !t.handover.isAvoided
	if t.proposer.unappliedBytes > 0 || t.releaser.queuedCount > 0 || isWaitingForDisk {
		return
	}
	t.invalidateLostReaders()
	r, image := t.replica, t.makeImage()
	t.close(eventlog.Record{Subtype: eventlog.TableCloseHandedOver})
	t.replica.detachTable()
	if entry := t.proposer.appendEndedTokens(nil); len(entry) > 0 {
		t.replica.group.Propose(entry)
	}
	var entries [][]byte
	clockBound, isLarge := r.context.NextTimestamp(), t.measureGrants(minBackgroundImageBytes) > minBackgroundImageBytes
	r.runInTerm(isLarge, func() { entries = encodeHandoverEntries(image, clockBound) }, func() {
		for _, entry := range entries {
			r.group.Propose(entry)
		}
		if len(entries[0]) <= maxBatchBytes { // A larger one keeps the pacing of its fragments.
			r.group.ExpediteProposals()
		}
		if t.handover.isAvoided { // The target commits the image sooner than this node could.
			r.group.TransferLeadership(r.handoverTarget)
		}
	})
}

func encodeHandoverEntries(image *stored.TableImage, clockBound model.Timestamp) (entries [][]byte) {
	body, encoder := stored.MakeHandoverBody(image), new(buffers)
	for ; len(body.Image) > maxHandoverPartBytes; body.Image = body.Image[maxHandoverPartBytes:] {
		entries = append(entries, encoder.encodeEntry(clockBound, stored.KeepHandoverPart, new(stored.EncodedBody(body.Image[:maxHandoverPartBytes]))))
	}
	return append(entries, encoder.encodeEntry(clockBound, stored.Handover, body))
}

// receiveTable opens the table whose image is parts followed by that of body. Until then the leader redirects messages, and proposes nothing.
func (r *replica) receiveTable(body *stored.HandoverBody, parts [][]byte) {
	var content restoredLocks
	shard, openIndex := r.id, r.appliedIndex
	r.runInTerm(len(parts) > 0 || len(body.Image) > minBackgroundFrameBytes, func() {
		body.Image = slices.Concat(append(parts, body.Image)...)
		image, err := stored.ParseHandoverBody(body)
		if err != nil {
			panic(fmt.Errorf("shard %d, entry %d: %w", shard, openIndex, err))
		}
		content = restoreLocks(image)
	}, func() {
		r.set.stats.Handovers++
		r.openRestoredTable(openIndex, content)
		r.announceLeader()
	})
}

// runInTerm runs work, outside the event loop if isLong, and then done unless the leader's term has ended.
func (r *replica) runInTerm(isLong bool, work, done func()) {
	if !isLong {
		work()
		done()
		return
	}
	term := r.term
	r.context.RunInBackground(work, func() {
		if r.term == term {
			done()
		}
	})
}

// invalidateLostReaders replaces the tokens of those who have read a lost staged commit, because an image has no predecessors (P5).
func (t *table) invalidateLostReaders() {
	for _, txn := range t.txns.shareAll() {
		if txn.State.predecessors.contains((*stagedCommit).isLost) {
			t.txns.lastToken++
			txn.State.token = t.txns.lastToken
		}
	}
}

func (r *replica) handleHandoverApplied() {
	if r.handoverTarget != 0 {
		r.group.TransferLeadership(r.handoverTarget)
		r.handoverTarget = 0
		r.openTimer = r.context.Schedule(transferTimeout, r.proposeOpen)
	}
}
