package shard

import (
	"slices"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/base/seededbug"
	"github.com/edgechase/edgechase/internal/engine/credit"
	"github.com/edgechase/edgechase/internal/engine/shard/stored"
	"github.com/edgechase/edgechase/internal/engine/wire"
	"github.com/edgechase/edgechase/internal/storage"
)

// maxChosenRestoreRun is the highest run that a caller may skip to. The higher ones remain for the restores after it.
const maxChosenRestoreRun = 1 << 63

// restoreKeeper loads rows without locks into a shard that serves no transaction.
type restoreKeeper struct {
	txns     *txnRegistry
	state    *replicatedState
	rows     storage.Rows
	proposer *proposer
	reclaims *reclaimPeriod
	queue    *commitQueue
	// onApplied has one callback for each unapplied stored.Restore command, in order.
	onApplied []func()
	// isReserving is set while one of these may make the restore incomplete.
	isReserving bool
}

// isIncomplete also covers a proposed reservation, so that no transaction starts before it is applied.
func (k *restoreKeeper) isIncomplete() bool {
	return k.isReserving || k.state.restore.IsIncomplete()
}

func (k *restoreKeeper) handleRequest(from caller, request *wire.RestoreRequest, message deferredMessage) {
	current := k.state.restore
	sendState := func() { k.sendState(from, false) }
	switch {
	case len(request.Rows) == 0:
		k.handleTransition(from, request.State, request.HistoryKey)
	case request.State != current || current.Phase != model.RestoreLoading:
		sendState()
	case k.queue.tryReserve(message):
		k.proposeStep(&stored.RestoreStep{State: current, Rows: request.Rows}, sendState)
	default:
		k.queueRows(from, message)
	}
}

func (k *restoreKeeper) sendState(from caller, hasRows bool) {
	from.sendReply(wire.CallReply{Restore: k.state.restore, HasRows: hasRows, HistoryKey: k.proposer.group.GetHistoryKey()})
}

// queueRows drops rows that may not be applied before their caller's timeout. It sends them again, so the queue would otherwise grow without bound.
func (k *restoreKeeper) queueRows(from caller, message deferredMessage) {
	env := k.proposer.env
	expiry := env.context.Now() + env.cluster.Timers.Unavailable/2
	k.queue.addMessage(credit.Work{}, message, func() bool {
		isExpired := env.context.Now() > expiry
		if isExpired {
			from.sendStatus(wire.StatusOverloaded)
		}
		return !isExpired
	})
}

// handleTransition lets a serving shard enter a restore only if it has no row, and no transaction that could write one.
// It takes no step if historyKey is outdated, or 0 after a recovery, because the shard may then lack rows that it has acknowledged.
func (k *restoreKeeper) handleTransition(from caller, next model.RestoreState, historyKey uint64) {
	env, current := k.proposer.env, k.state.restore
	grantCount, wasInUse := env.recorder.grantCount, k.isInUse()
	// The previous release could cancel a shard after its run had begun to load. The decision is never repaired:
	// there, the request has been overtaken by a cancellation that other shards may already follow.
	isRepairable := env.shard != model.RestoreDecisionShard || seededbug.IsActive(seededbug.LoadCanceledRestore)
	isRepair := isRepairable && next.Phase == model.RestoreLoading && current == next.WithPhase(model.RestoreCanceled)
	isEntering := isRepair || next.Phase == model.RestoreReserved
	// The cancellation of a run that lost a race must not hide the winner's result from its other callers.
	isOverwriting := env.shard == model.RestoreDecisionShard && current.Phase == model.RestoreEnded
	isExhaustingRuns := env.shard == model.RestoreDecisionShard && next.Run > max(maxChosenRestoreRun, current.Run+1)
	isUndone := next.Phase == model.RestoreEnded && historyKey != k.proposer.group.GetHistoryKey() && (historyKey != 0 || k.proposer.group.GetGeneration() != 0)
	k.checkRows(from, func(hasRows bool) {
		switch {
		case !env.isCurrent:
			from.sendStatus(wire.StatusRetry)
		case k.state.restore != current:
			k.handleTransition(from, next, historyKey)
		case isUndone, isExhaustingRuns, !isRepair && !current.CanAdvanceTo(next), (isEntering || isOverwriting) && hasRows:
			k.sendState(from, hasRows)
		case len(k.onApplied) > 0: // The checks hold only for the state that the step will follow.
			k.runAfterLastStep(func() { k.handleTransition(from, next, historyKey) })
		case isEntering && (wasInUse || k.isInUse() || env.recorder.grantCount != grantCount):
			from.sendStatus(wire.StatusInUse)
		default:
			if isRepair {
				k.proposer.propose(stored.SetRestoreState, model.TxnID{}, &stored.RestoreStep{State: next})
			}
			k.proposeStep(&stored.RestoreStep{State: next}, func() { k.sendState(from, hasRows) })
		}
	})
}

func (k *restoreKeeper) isInUse() bool {
	return slices.ContainsFunc(k.txns.list, func(txn *transaction) bool {
		return mayBeOpen(txn) || txn.State.getStatus() == statusLive && txn.State.hasProposedWrites()
	})
}

func (k *restoreKeeper) proposeStep(step *stored.RestoreStep, onApplied func()) {
	if step.State.IsIncomplete() {
		k.isReserving = true
		k.reclaims.refuseClaims()
	} else if step.State.Phase == model.RestoreEnded {
		step.OutcomeFloor = k.proposer.env.context.NextTimestamp()
	}
	k.onApplied = append(k.onApplied, onApplied)
	k.proposer.propose(stored.Restore, model.TxnID{}, step)
}

func (k *restoreKeeper) runAfterLastStep(callback func()) {
	lastIndex := len(k.onApplied) - 1
	previous := k.onApplied[lastIndex]
	k.onApplied[lastIndex] = func() {
		previous()
		callback()
	}
}

func (k *restoreKeeper) finishCommand() {
	callback := k.onApplied[0]
	if k.onApplied = k.onApplied[1:]; len(k.onApplied) == 0 {
		k.isReserving = false
	}
	callback()
}

// checkRows answers from instead of calling done if the rows are damaged.
func (k *restoreKeeper) checkRows(from caller, done func(hasRows bool)) {
	view := k.rows.OpenRowView()
	defer view.Close()
	view.ReadRanges(makeKeyRanges(&wire.SnapshotRead{EndBefore: []byte(model.EndOfStoredKeys)}), storage.PageLimit{RowCount: 1, ByteCount: 1}, func(page storage.RowPage, err error) {
		if err != nil {
			from.sendStatus(wire.StatusDamaged)
		} else {
			done(page.RowCount > 0)
		}
	})
}

// mayLackCommit reports whether txn may have committed without a record here: in the source of a restore, or in another history.
func (s *replicatedState) mayLackCommit(txn model.TxnID) bool {
	return s.restore.IsIncomplete() || txn.Sequence < uint64(s.outcomeFloor)
}

func (r *replica) applyRestoreCommand(kind stored.Kind, body []byte) error {
	var step stored.RestoreStep
	if err := r.buffers.codec.Decode(body, &step); err != nil {
		return err
	}
	if kind == stored.SetRestoreState || r.state.restore.CanAdvanceTo(step.State) {
		r.state.restore = step.State
		if step.OutcomeFloor == 0 && step.State.Phase == model.RestoreEnded { // The previous release stored none. Any later time is safe.
			step.OutcomeFloor = max(r.context.NextTimestamp(), model.Timestamp(r.context.WallTime()))
		}
		r.state.outcomeFloor = max(r.state.outcomeFloor, step.OutcomeFloor)
	}
	if r.state.restore == step.State && step.State.Phase == model.RestoreLoading {
		for key, value := range step.Rows.ListRows {
			r.rows.Write(key, model.Value{Data: value, Exists: true})
		}
	}
	return nil
}
