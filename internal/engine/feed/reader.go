// Package feed derives the committed changes from the Raft logs of shards. See docs/changes.md and spec/feed_cursors.pml.
//
// A Reader is a pure function from one shard's entries and a position to changes, the next position and a resolved timestamp.
// A Source runs Readers on a replica, and a Stream collects their pages on the node of the consumer.
// A cursor is the positions of all shards, and no other state is needed to continue.
package feed

import (
	"cmp"
	"errors"
	"fmt"
	"strconv"

	"github.com/edgechase/edgechase/internal/base/codec"
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/base/seededbug"
	"github.com/edgechase/edgechase/internal/engine/shard/stored"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

// ErrRestored means that a restore has loaded rows, which are not changes.
var ErrRestored = errors.New("a restore has loaded rows")

// ErrDiverged means that the start position is that of another log, as after a rollback of all replicas.
var ErrDiverged = errors.New("the log has other entries before the position")

// errPageFull and errRewound end the visit of an entry's commands.
var errPageFull, errRewound = errors.New("the page is full"), errors.New("the scan starts again")

// Reader turns one shard's applied entries into changes.
type Reader struct {
	selection wire.FeedSelection
	// Nothing before start is returned. next is the position of the scan, without ScanDistance.
	start, next wire.FeedPosition
	prepares    map[model.TxnID]openPrepare
	bodies      prepareBodies
	// clockBound is the highest bound of the entries before next.
	clockBound model.Timestamp
	// fingerprintIndex is that of the entry from which next.Fingerprint was taken.
	fingerprintIndex uint64
	// cut is nil once the seal of the cursor's snapshot has been read.
	cut *snapshotCut
	// WorkCount counts the entries, commands and writes that have been read.
	WorkCount int

	codec    codec.Codec
	encoder  changeEncoder
	commit   stored.CommitBody
	prepared stored.PrepareBodyPrefix
	decision stored.CommitPreparedBody
}

// openPrepare is a prepared transaction whose end has not been read.
type openPrepare struct {
	// commandID is that of the last command with body.
	commandID
	body []byte
	// floor is below the commit timestamp.
	floor model.Timestamp
}

// snapshotCut describes the entries from the cut of a cursor's snapshot to its seal. They are read twice, because an increment
// that the snapshot excludes can precede an included one. Its sum then lacks a delta that the consumer already has.
type snapshotCut struct {
	id wire.SnapshotID
	// includedTxns is nil before the stored.CutSnapshot command.
	includedTxns map[model.TxnID]bool
	// laterDeltas has, by key, the sum of the included increments that the second scan has yet to read.
	laterDeltas map[string]int64
	isFirstScan bool
}

// newReader returns a Reader of the changes from start on. It requires start.ScanDistance < start.Index. The caller must finally call releasePrepares.
func (b prepareBodies) newReader(selection wire.FeedSelection, start wire.FeedPosition) *Reader {
	r := &Reader{selection: selection, start: start, prepares: map[model.TxnID]openPrepare{}, bodies: b}
	if start.IsBeforeSeal {
		r.cut = &snapshotCut{laterDeltas: map[string]int64{}, isFirstScan: true}
	}
	r.startScan()
	return r
}

func (r *Reader) startScan() {
	r.next = wire.FeedPosition{Index: r.start.Index - r.start.ScanDistance, LossTerm: r.start.LossTerm}
	r.clockBound, r.fingerprintIndex = 0, r.next.Index
	r.releasePrepares()
}

func (r *Reader) releasePrepares() {
	for txn := range r.prepares {
		r.endPrepare(txn)
	}
}

// GetNextIndex returns the index of the entry that ReadEntry needs.
func (r *Reader) GetNextIndex() uint64 { return r.next.Index }

func (r *Reader) isBeforeStart() bool {
	next, start := &r.next, &r.start
	return r.cut != nil && r.cut.isFirstScan || next.Index <= start.Index &&
		cmp.Or(cmp.Compare(next.Index, start.Index), cmp.Compare(next.CommandCount, start.CommandCount), cmp.Compare(next.WriteCount, start.WriteCount)) < 0
}

func isInsideEntry(position *wire.FeedPosition) bool {
	return position.CommandCount > 0 || position.WriteCount > 0
}

// hasDiverged takes the fingerprint that this log has at r.start.
func (r *Reader) hasDiverged(fingerprint uint32) bool {
	return fingerprint != r.start.Fingerprint && !seededbug.IsActive(seededbug.SkipMissingEntries)
}

// GetPosition returns the position after the changes so far. They include all up to the resolved timestamp, which is 0 if unknown.
func (r *Reader) GetPosition() (position wire.FeedPosition, resolved model.Timestamp) {
	if r.isBeforeStart() {
		return r.start, 0
	}
	if position = r.next; r.cut != nil {
		position.ScanDistance, position.IsBeforeSeal = position.Index-(r.start.Index-r.start.ScanDistance), !seededbug.IsActive(seededbug.RestartAfterCut)
		return position, 0
	}
	position.ScanDistance, resolved = position.Index-r.fingerprintIndex, r.clockBound
	for _, prepare := range r.prepares {
		position.ScanDistance, resolved = max(position.ScanDistance, position.Index-prepare.index), min(resolved, prepare.floor)
	}
	position.ScanDistance = seededbug.SelectValue(seededbug.SingleIndex, position.ScanDistance, position.Index-r.fingerprintIndex)
	return position, seededbug.SelectValue(seededbug.ResolvePastPrepare, resolved, r.clockBound)
}

// ReadEntry adds the changes of the entry at GetNextIndex to page, until that is full. It does not retain data, which is empty for an entry without commands.
func (r *Reader) ReadEntry(data []byte, page *Page) error {
	bound, commandCount := stored.FindClockBound(data), uint32(0)
	if r.WorkCount++; r.next.Index == r.start.Index && isInsideEntry(&r.start) && r.hasDiverged(uint32(bound)) {
		return ErrDiverged
	}
	err := stored.VisitCommands(data, func(kind stored.Kind, txn model.TxnID, body []byte) (err error) {
		if commandCount++; commandCount > r.next.CommandCount {
			if err = r.readCommand(kind, txn, body, bound, page); err == nil {
				r.next.CommandCount, r.next.WriteCount, r.WorkCount = commandCount, 0, r.WorkCount+1
			}
		}
		return err
	})
	if bound != 0 && isInsideEntry(&r.next) {
		r.next.Fingerprint, r.fingerprintIndex = uint32(bound), r.next.Index
	}
	switch {
	case err == nil:
		r.next.Index, r.next.CommandCount, r.clockBound = r.next.Index+1, 0, max(r.clockBound, bound)
		if r.next.Index == r.start.Index && !isInsideEntry(&r.start) && r.hasDiverged(r.next.Fingerprint) {
			return ErrDiverged
		}
	case errors.Is(err, errRewound):
		r.startScan()
	case !errors.Is(err, errPageFull):
		return fmt.Errorf("entry %d: %w", r.next.Index, err)
	}
	return nil
}

func (r *Reader) readCommand(kind stored.Kind, txn model.TxnID, body []byte, bound model.Timestamp, page *Page) error {
	switch kind { //nolint:exhaustive // No other command changes a row or a prepare.
	case stored.Commit:
		if err := r.codec.Decode(body, &r.commit); err != nil {
			return err
		}
		return r.readWrites(txn, r.commit.Writes, bound, r.next.CommandCount+1, page)
	case stored.Prepare:
		r.recordPrepare(txn, body, bound)
	case stored.RestatePrepare:
		r.recordPrepare(txn, body, 0)
	case stored.RaisePrepare:
		return r.raisePrepare(txn, body)
	case stored.CommitPrepared:
		return r.readCommitPrepared(txn, body, page)
	case stored.AbortPrepared:
		if seededbug.IsActive(seededbug.SendAbortedPrepare) && r.codec.Decode(r.prepares[txn].body, &r.prepared) == nil {
			_ = r.readWrites(txn, r.prepared.Writes, bound, 0, page)
		}
		r.endPrepare(txn)
	case stored.CutSnapshot:
		return r.readCut(txn, body)
	case stored.SealSnapshot:
		return r.readSeal(txn)
	case stored.Open:
		if r.cut != nil && r.cut.includedTxns != nil { // Only the epoch of a cut seals it, and the cursor was returned after that seal.
			return ErrDiverged
		}
	case stored.Restore:
		var step stored.RestoreStep
		if err := r.codec.Decode(body, &step); err != nil || len(step.Rows) > 0 {
			return cmp.Or(err, ErrRestored)
		}
	}
	return nil
}

// recordPrepare keeps the floor of a prepare that is already known.
func (r *Reader) recordPrepare(txn model.TxnID, body []byte, floor model.Timestamp) {
	if known, exists := r.prepares[txn]; exists {
		floor = known.floor
		r.bodies.release(known.commandID, known.body)
	}
	id := commandID{r.next.Index, r.next.CommandCount}
	r.prepares[txn] = openPrepare{id, r.bodies.acquire(id, body), floor}
}

func (r *Reader) raisePrepare(txn model.TxnID, body []byte) error {
	var promise stored.TimestampBody
	err := r.codec.Decode(body, &promise)
	if prepare, exists := r.prepares[txn]; exists && err == nil {
		prepare.floor = max(prepare.floor, promise.Timestamp)
		r.prepares[txn] = prepare
	}
	return err
}

func (r *Reader) endPrepare(txn model.TxnID) {
	if prepare, exists := r.prepares[txn]; exists {
		r.bodies.release(prepare.commandID, prepare.body)
		delete(r.prepares, txn)
	}
}

func (r *Reader) readCommitPrepared(txn model.TxnID, body []byte, page *Page) error {
	err := r.codec.Decode(body, &r.decision)
	switch prepare, exists := r.prepares[txn]; {
	case exists:
		err = cmp.Or(err, r.codec.Decode(prepare.body, &r.prepared))
	case r.cut != nil && r.cut.includedTxns[txn]: // The cut has not restated it, because only its sums matter.
		r.prepared.Writes = r.prepared.Writes[:0]
	case r.next.Index < r.start.Index || r.next.Index == r.start.Index && r.next.CommandCount < r.start.CommandCount:
		return nil // The scan starts after the prepares whose changes have all been sent.
	default:
		err = fmt.Errorf("the prepare of transaction %s precedes the scan", txn)
	}
	if err != nil {
		return err
	}
	r.prepared.Writes = append(r.prepared.Writes, r.decision.Sums...)
	if err := r.readWrites(txn, r.prepared.Writes, r.decision.Timestamp, 0, page); err != nil {
		return err
	}
	r.endPrepare(txn)
	return nil
}

func (r *Reader) readWrites(txn model.TxnID, writes []stored.Write, timestamp model.Timestamp, sequence uint32, page *Page) error {
	if r.cut != nil && r.cut.includedTxns[txn] && !seededbug.IsActive(seededbug.ReplayIncluded) {
		r.cut.recordIncluded(writes)
		return nil
	}
	for hasStarted := false; int(r.next.WriteCount) < len(writes); r.next.WriteCount++ {
		write := &writes[r.next.WriteCount]
		if r.WorkCount++; !write.HasValue() || !r.isSelected(write.Key) || r.isBeforeStart() {
			continue
		}
		if timestamp == 0 {
			return fmt.Errorf("transaction %s has no commit timestamp", txn)
		}
		if !hasStarted {
			hasStarted = true
			r.encoder.startCommit(txn, timestamp, sequence)
		}
		if r.cut != nil && write.IsIncrement && !seededbug.IsActive(seededbug.UncorrectedSum) {
			r.cut.correctSum(write)
		}
		if !r.encoder.appendChange(page, write) {
			return errPageFull
		}
	}
	return nil
}

func (r *Reader) isSelected(key []byte) bool {
	if model.IsRequestRecordKey(key) {
		return r.selection.IncludeRequestRecords
	}
	prefix := r.selection.Prefix
	return len(key) >= len(prefix) && string(key[:len(prefix)]) == prefix
}

// readCut takes the first cut of the scan as that of the cursor. No commit precedes it.
func (r *Reader) readCut(id wire.SnapshotID, body []byte) error {
	if r.cut == nil || r.cut.includedTxns != nil {
		return nil
	}
	var cut stored.Cut
	err := r.codec.Decode(body, &cut)
	r.cut.id, r.cut.includedTxns = id, map[model.TxnID]bool{}
	for _, txn := range cut.IncludedTxns {
		r.cut.includedTxns[txn] = true
	}
	return err
}

func (r *Reader) readSeal(id wire.SnapshotID) error {
	switch {
	case r.cut == nil || r.cut.includedTxns == nil || r.cut.id != id:
	case r.cut.isFirstScan:
		r.cut.isFirstScan, r.cut.includedTxns = false, nil
		return errRewound
	default:
		r.cut = nil
	}
	return nil
}

func (c *snapshotCut) recordIncluded(writes []stored.Write) {
	for index := range writes {
		switch write := &writes[index]; {
		case !write.IsIncrement || !write.HasValue():
		case c.isFirstScan:
			c.laterDeltas[string(write.Key)] += write.Delta
		default:
			c.laterDeltas[string(write.Key)] -= write.Delta
		}
	}
}

func (c *snapshotCut) correctSum(write *stored.Write) {
	if delta := c.laterDeltas[string(write.Key)]; delta != 0 {
		sum, _ := strconv.ParseInt(string(write.Value.Data), 10, 64) // The leader has formatted it.
		write.Value.Data = strconv.AppendInt(nil, sum+delta, 10)
	}
}
