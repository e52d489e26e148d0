package snapshot

import (
	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/engine/wire"
)

// Restore passes done the reply of shard to request, which it retains until then. Rows are sent only once.
//
// It enforces the order of package restoreplan for any caller: a step that is out of order only reads the shard's state.
// No check can become false before its step arrives, unless the step's shard then refuses it.
func (d *Driver) Restore(shard model.ShardID, request wire.RestoreRequest, done func(*wire.CallReply)) {
	next := request.State
	finishCheck := func(status wire.CallStatus, isAllowed bool) {
		switch {
		case status != wire.StatusOK:
			done(&wire.CallReply{Status: status})
		case isAllowed:
			d.sendRestoreRequest(shard, request, done)
		default:
			d.sendRestoreRequest(shard, wire.RestoreRequest{}, done)
		}
	}
	switch {
	case len(request.Rows) > 0, next.Phase == model.RestoreNone: // Neither changes the state.
		d.sendRestoreRequest(shard, request, done)
	case shard != model.RestoreDecisionShard && next.Phase == model.RestoreEnded:
		d.checkLoading(next, finishCheck)
	case shard != model.RestoreDecisionShard:
		d.checkDecision(next, finishCheck)
	case next.Phase == model.RestoreLoading:
		d.checkReservations(next, finishCheck)
	case next.Phase == model.RestoreEnded:
		d.checkOtherShards(func(reply *wire.CallReply) bool { return reply.Restore == next }, finishCheck)
	default:
		d.sendRestoreRequest(shard, request, done)
	}
}

// checkReservations tells done whether model.RestoreDecisionShard may advance to loading. Another shard
// that has begun to load proves an earlier decision to load, which a recovery has undone.
func (d *Driver) checkReservations(loading model.RestoreState, done func(status wire.CallStatus, isAllowed bool)) {
	wasDecided := false
	d.checkOtherShards(func(reply *wire.CallReply) bool {
		wasDecided = wasDecided || reply.Restore.HasBegunToLoad(loading)
		return reply.Restore == loading.WithPhase(model.RestoreReserved) && !reply.HasRows
	}, func(status wire.CallStatus, isAllowed bool) { done(status, isAllowed || wasDecided) })
}

// checkDecision tells done whether another shard may advance to next. It first proposes a cancellation
// as the decision, because no shard may serve again while its run can still begin to load.
// After the decision to load, a shard that a recovery has set back may repeat each step.
func (d *Driver) checkDecision(next model.RestoreState, done func(status wire.CallStatus, isAllowed bool)) {
	var request wire.RestoreRequest
	if next.Phase == model.RestoreCanceled {
		request.State = next
	}
	d.sendRestoreRequest(model.RestoreDecisionShard, request, func(reply *wire.CallReply) {
		done(reply.Status, reply.Restore == next || next.Phase != model.RestoreCanceled && reply.Restore.HasBegunToLoad(next))
	})
}

// checkLoading tells done whether all shards have begun to load, so that one may advance to ended.
// Only a recovery makes that false again, so it is remembered: otherwise the steps of a restore would read each shard once per shard.
func (d *Driver) checkLoading(ended model.RestoreState, done func(status wire.CallStatus, isAllowed bool)) {
	loading := ended.WithPhase(model.RestoreLoading)
	d.checkDecision(ended, func(status wire.CallStatus, isAllowed bool) {
		if !isAllowed || d.loadingRestore == loading {
			done(status, isAllowed)
			return
		}
		hasBegunToLoad := func(reply *wire.CallReply) bool { return reply.Restore.HasBegunToLoad(ended) }
		d.checkOtherShards(hasBegunToLoad, func(status wire.CallStatus, isAllowed bool) {
			if isAllowed {
				d.loadingRestore = loading
			}
			done(status, isAllowed)
		})
	})
}

// checkOtherShards tells done whether the state of each shard but model.RestoreDecisionShard meets condition.
func (d *Driver) checkOtherShards(condition func(*wire.CallReply) bool, done func(status wire.CallStatus, isAllowed bool)) {
	remainingCount, status, isAllowed := d.cluster.ShardCount-1, wire.StatusOK, true
	if remainingCount == 0 {
		done(status, isAllowed)
	}
	for shard := model.RestoreDecisionShard + 1; int(shard) < d.cluster.ShardCount; shard++ {
		d.sendRestoreRequest(shard, wire.RestoreRequest{}, func(reply *wire.CallReply) {
			if reply.Status != wire.StatusOK {
				status = reply.Status
			}
			isAllowed = condition(reply) && isAllowed
			if remainingCount--; remainingCount == 0 {
				done(status, isAllowed)
			}
		})
	}
}

func (d *Driver) sendRestoreRequest(shard model.ShardID, request wire.RestoreRequest, done func(*wire.CallReply)) {
	request.Call = d.context.NextTimestamp()
	d.callLeader(leaderCall{
		id: request.Call, shard: shard, request: &request, timeout: d.cluster.Timers.Unavailable,
		isRepeatable: len(request.Rows) == 0, rowBytes: len(request.Rows),
	}, done)
}
