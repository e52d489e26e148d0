package shard

import (
	"bytes"
	"math"
	"slices"
	"time"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/base/seededbug"
	"github.com/edgechase/edgechase/internal/base/timers"
	"github.com/edgechase/edgechase/internal/engine/loop"
	"github.com/edgechase/edgechase/internal/engine/shard/stored"
	"github.com/edgechase/edgechase/internal/engine/wire"
	"github.com/edgechase/edgechase/internal/storage"
)

// maxOpenSnapshots bounds the row views of one replica.
const maxOpenSnapshots = 256

// snapshotViews has a replica's rows for each open snapshot. Every replica builds the same view from the log, and
// none saves it. So a snapshot lasts as long as one replica that applied its commands keeps running.
type snapshotViews struct {
	context *loop.Context
	rows    storage.Rows
	byID    map[wire.SnapshotID]*snapshotView
	// unsealed has the views between their stored.CutSnapshot and stored.SealSnapshot commands.
	unsealed []*snapshotView
}

type snapshotView struct {
	rows storage.RowView
	// scans are ordered from the oldest.
	scans []*unorderedScan
	// includedTxns precede the snapshot, but may write after its cut.
	includedTxns map[model.TxnID]bool
	// incrementedValues has, until the seal, the view's value of each row that has been incremented since the cut.
	incrementedValues map[string]int64
	isSealed          bool
	timeout           time.Duration
	expiryTimer       *timers.Timer
	openedAt          time.Duration
	// isConfirmed is set by a renewal, or by a read on this replica.
	isConfirmed bool
	// isAheadOfLog is set while the leader has sealed the view, but has not applied its stored.SealSnapshot command.
	isAheadOfLog bool
}

func (v *snapshotViews) openView(id wire.SnapshotID, cut *stored.Cut) {
	if v.byID == nil {
		v.byID = map[wire.SnapshotID]*snapshotView{}
	} else if v.byID[id] != nil {
		return // The leader has opened it at once.
	}
	view := &snapshotView{rows: v.rows.OpenRowView(), includedTxns: map[model.TxnID]bool{}, timeout: cut.Timeout, openedAt: v.context.Now()}
	for _, txn := range cut.IncludedTxns {
		view.includedTxns[txn] = true
	}
	v.byID[id], v.unsealed = view, append(v.unsealed, view)
	v.restartTimeout(id, view)
}

// observeCommit adds the writes of txn to the views that include it.
func (v *snapshotViews) observeCommit(txn model.TxnID, writes []stored.Write) {
	for _, view := range v.unsealed {
		isIncluded := view.includedTxns[txn] && !seededbug.IsActive(seededbug.TornSnapshot)
		for index := range writes {
			switch write := &writes[index]; {
			case !write.HasValue():
			case write.IsIncrement:
				view.addIncrement(write, isIncluded)
			case isIncluded:
				view.rows.Write(write.Key, write.Value)
			}
		}
	}
}

func (v *snapshotViews) sealView(id wire.SnapshotID) {
	if view := v.byID[id]; view != nil {
		view.isSealed, view.isAheadOfLog, view.includedTxns, view.incrementedValues = true, false, nil, nil
		v.unsealed = slices.DeleteFunc(v.unsealed, func(other *snapshotView) bool { return other == view })
	}
}

func (v *snapshotViews) renewView(id wire.SnapshotID) {
	if view := v.byID[id]; view != nil {
		view.isConfirmed = true
		v.restartTimeout(id, view)
	}
}

func (v *snapshotViews) restartTimeout(id wire.SnapshotID, view *snapshotView) {
	view.expiryTimer.Stop()
	view.expiryTimer = v.context.Schedule(view.timeout, func() { v.closeView(id) })
}

// findAbandoned returns the oldest snapshot that has missed model.SnapshotConfirmationTimeout.
func (v *snapshotViews) findAbandoned() (id wire.SnapshotID, isFound bool) {
	for _, id := range sortTxnIDs(v.byID) {
		if view := v.byID[id]; view.isSealed && !view.isConfirmed && v.context.Now()-view.openedAt > model.SnapshotConfirmationTimeout {
			return id, true
		}
	}
	return id, false
}

func (v *snapshotViews) closeView(id wire.SnapshotID) {
	if view := v.byID[id]; view != nil {
		v.sealView(id)
		view.expiryTimer.Stop()
		for len(view.scans) > 0 {
			view.closeScan(view.scans[0])
		}
		view.rows.Close()
		delete(v.byID, id)
	}
}

// closeUnsealed runs when a new leader opens its table. Only the leader that cut a snapshot can seal it.
func (v *snapshotViews) closeUnsealed() {
	for _, id := range sortTxnIDs(v.byID) {
		if !v.byID[id].isSealed {
			v.closeView(id)
		}
	}
}

func (v *snapshotViews) closeAll() {
	for _, id := range sortTxnIDs(v.byID) {
		v.closeView(id)
	}
}

// handleRead needs no lease, because a sealed view never changes. isLeading requires an open table.
func (v *snapshotViews) handleRead(from caller, request *wire.SnapshotRead, appliedIndex uint64, isLeading bool) {
	view := v.byID[request.Snapshot]
	isCurrent := isLeading && (view == nil || !view.isAheadOfLog)
	sendRefusal := func(status wire.CallStatus) {
		from.sendReply(wire.CallReply{Status: status, AppliedIndex: appliedIndex, IsCurrent: isCurrent})
	}
	if view == nil || !view.isSealed {
		sendRefusal(wire.StatusMissing)
		return
	}
	view.isConfirmed = true
	limit := storage.PageLimit{RowCount: request.MaxRows, ByteCount: request.MaxBytes, MaxPageBytes: request.MaxPageBytes}
	if request.IsUnordered {
		v.readUnordered(view, from, request, limit)
		return
	}
	startTime := v.context.Now()
	view.rows.ReadRanges(makeKeyRanges(request), limit, func(page storage.RowPage, err error) {
		if err != nil {
			sendRefusal(wire.StatusDamaged)
		} else {
			from.sendReply(wire.CallReply{
				Rows: page.Rows, HasMore: page.HasMore, NextKey: page.NextKey, NextRowBytes: page.NextRowBytes, ReadDuration: v.context.Now() - startTime,
			})
		}
	})
}

// makeKeyRanges returns ranges that do not alias request.
func makeKeyRanges(request *wire.SnapshotRead) (ranges []storage.KeyRange) {
	for _, key := range request.Keys {
		successor := slices.Concat(key, []byte{0})
		ranges = append(ranges, storage.KeyRange{Start: successor[:len(key)], End: successor})
	}
	if ranges != nil {
		return ranges
	}
	start := slices.MaxFunc([][]byte{slices.Clone(request.Prefix), slices.Concat(request.StartAfter, []byte{0})}, bytes.Compare)
	if len(request.EndBefore) > 0 {
		return []storage.KeyRange{{Start: start, End: slices.Clone(request.EndBefore)}}
	}
	// The end is longer than any key, so it follows all that have the prefix.
	padding := bytes.Repeat([]byte{math.MaxUint8}, max(model.MaxKeyBytes-len(request.Prefix), 0)+1)
	return []storage.KeyRange{{Start: start, End: slices.Concat(request.Prefix, padding)}}
}

func (r *replica) applySnapshotCommand(kind stored.Kind, id wire.SnapshotID, body []byte) error {
	switch kind {
	case stored.CutSnapshot:
		var cut stored.Cut
		if err := r.buffers.codec.Decode(body, &cut); err != nil {
			return err
		}
		r.views.openView(id, &cut)
	case stored.SealSnapshot:
		r.views.sealView(id)
	case stored.RenewSnapshot:
		r.views.renewView(id)
	default:
		r.views.closeView(id)
		if r.table != nil {
			r.table.snapshots.finishClose(id)
		}
	}
	return nil
}

// deliverSnapshotRead accepts a nil r.
func (s *Set) deliverSnapshotRead(r *replica, from model.NodeID, envelope wire.Envelope) error {
	return wire.Handle(&s.buffers.codec, envelope.Payload, new(wire.SnapshotRead), func(request *wire.SnapshotRead) {
		if sender := makeCaller(s.options.Context, from, envelope, request.Call); r == nil {
			sender.sendReply(wire.CallReply{Status: wire.StatusMissing, AppliedIndex: math.MaxUint64}) // There is nothing to wait for.
		} else {
			r.views.handleRead(sender, request, r.appliedIndex, r.table != nil)
		}
	})
}
