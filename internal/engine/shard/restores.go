package shard

import (
	"slices"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/shard/stored"
	"github.com/edgechase/edgechase/internal/engine/wire"
	"github.com/edgechase/edgechase/internal/storage"
)

// maxRestoreBacklogBytes of rows that are not yet applied and checkpointed make a leader refuse more.
const maxRestoreBacklogBytes = 8 << 20

// restoreKeeper loads rows without locks into a shard that serves no transaction.
type restoreKeeper struct {
	txns     *txnRegistry
	state    *replicatedState
	rows     storage.Rows
	proposer *proposer
	reclaims *reclaimPeriod
	// onApplied has one callback for each unapplied stored.Restore command, in order.
	onApplied []func()
	// isReserving is set while one of these may make the restore incomplete.
	isReserving bool
}

// isIncomplete also covers a proposed reservation, so that no transaction starts before it is applied.
func (k *restoreKeeper) isIncomplete() bool {
	return k.isReserving || k.state.restore.IsIncomplete()
}

func (k *restoreKeeper) handleRequest(from caller, request *wire.RestoreRequest) {
	current, sendReply := k.state.restore, func() { k.sendStateAndContent(from) }
	if len(request.Rows) > 0 {
		sendReply = func() { from.sendReply(wire.CallReply{Restore: k.state.restore}) }
	}
	isLoad := len(request.Rows) > 0 && request.State == current && current.Phase == model.RestoreLoading
	switch {
	case !isLoad && !current.CanAdvanceTo(request.State):
		sendReply()
	case request.State.Phase == model.RestoreReserved && slices.ContainsFunc(k.txns.list, mayBeOpen):
		from.sendStatus(wire.StatusInUse)
	case isLoad && k.proposer.unappliedBytes+k.rows.GetDirtyBytes() > maxRestoreBacklogBytes:
		from.sendStatus(wire.StatusOverloaded)
	default:
		if request.State.IsIncomplete() {
			k.isReserving = true
			k.reclaims.refuseClaims()
		}
		k.onApplied = append(k.onApplied, sendReply)
		k.proposer.propose(stored.Restore, model.TxnID{}, &stored.RestoreStep{State: request.State, Rows: request.Rows})
	}
}

func (k *restoreKeeper) finishCommand() {
	callback := k.onApplied[0]
	if k.onApplied = k.onApplied[1:]; len(k.onApplied) == 0 {
		k.isReserving = false
	}
	callback()
}

func (k *restoreKeeper) sendStateAndContent(from caller) {
	state, view := k.state.restore, k.rows.OpenRowView()
	defer view.Close()
	view.ReadRanges(makeKeyRanges(&wire.SnapshotRead{}), storage.PageLimit{RowCount: 1, ByteCount: 1}, func(page storage.RowPage, err error) {
		if err != nil {
			from.sendStatus(wire.StatusDamaged)
		} else {
			from.sendReply(wire.CallReply{Restore: state, HasMore: page.RowCount > 0})
		}
	})
}

func (r *replica) applyRestoreCommand(kind stored.Kind, body []byte) error {
	var step stored.RestoreStep
	if err := r.buffers.codec.Decode(body, &step); err != nil {
		return err
	}
	if kind == stored.SetRestoreState || r.state.restore.CanAdvanceTo(step.State) {
		r.state.restore = step.State
	}
	if r.state.restore == step.State && step.State.Phase == model.RestoreLoading {
		for key, value := range step.Rows.ListRows {
			r.rows.Write(key, model.Value{Data: value, Exists: true})
		}
	}
	return nil
}
